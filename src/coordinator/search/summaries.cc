#include "coordinator/search/summaries.h"

#include "coordinator/search/canvass.h"
#include "coordinator/search/cells.h"
#include "coordinator/search/stranded.h"
#include "coordinator/workspace/draft.h"

namespace varde {
namespace {

constexpr size_t kSweepsAtOnce = 64;
constexpr Duration kRenewedAfter = 10s, kRecalledFor = 30s;

Task<Result<Traits>> gather_traits(const Context& context, Question question, bool with_remnants,
                                   Instant deadline) {
  const auto ask_hosts = with_remnants ? canvass_anyway : canvass;
  // Among many hosts some shard is nearly always changing hands, and a second round costs more than lists.
  question.lists = context.router.hosts().are_many(context.catalog.hosts().size());
  Canvassed answer = co_await ask_hosts(context, question);
  while (answer.is_surveying && context.env.now() < deadline) answer = co_await ask_hosts(context, question);
  if (with_remnants)
    co_await add_remnants(context, question, co_await take_stranded(context, answer), answer, deadline);
  const auto replies =
      CO_TRY(co_await sweep(context, {kEverywhere}, question.survey_of(0), deadline, answer.rest));
  for (const SurveyRequest::Reply& reply : replies) answer.add(reply.traits);
  if (answer.has_too_many_traits) co_return too_many_fields();
  co_return std::move(answer.traits);
}

}  // namespace

struct WholeTotals {
  static constexpr Verb kVerbOfTree = 126;
  struct Reply {
    bool heard = false;
    void merge(Reply other) { heard |= other.heard; }
  };
  std::map<CollectionId, Totals> totals;
  bool brief = true;
};

Summaries::Summaries(const Context& context) : context_(context) {
  context.router.hosts().serve<WholeTotals>([this](const WholeTotals& whole) -> Task<WholeTotals::Reply> {
    const Instant now = context_.env.now();
    std::erase_if(recalled_, [&](const auto& each) { return each.second.at + kRecalledFor < now; });
    for (const auto& [collection, totals] : whole.totals) recalled_[collection] = {now, totals};
    co_return {true};
  });
}

Task<Result<std::vector<CollectionSummary>>> Summaries::of(std::vector<CollectionId> collections) {
  std::vector<CollectionId> due = collections;
  std::erase_if(due, [&](CollectionId collection) { return context_.env.now() < kept_[collection].first; });
  if (!due.empty() && recalls(due, kRecalledFor)) {
    co_await ask_most(std::move(due));
  } else if (!due.empty()) {
    CO_TRY(co_await ask_all(std::move(due)));
  }
  std::vector<CollectionSummary> summaries;
  summaries.reserve(collections.size());
  for (const CollectionId collection : collections) summaries.push_back(kept_[collection].second);
  co_return summaries;
}

Task<Status> Summaries::ask_all(std::vector<CollectionId> collections) {
  const Instant deadline = context_.deadline() + time_for_shards(context_, kWholeMap);
  Canvassed answer = co_await canvass(
      context_, {.topic = Question::Topic::totals, .collections = collections, .area = kWholeMap});
  const auto complete = [&](CollectionId collection) -> Task<Status> {
    const auto replies =
        CO_TRY(co_await sweep(context_, {kWholeMap}, SummaryRequest{0, collection}, deadline, answer.rest));
    Totals& totals = answer.totals[collection];
    for (const SummaryRequest::Reply& reply : replies) totals.merge({reply.features, reply.bounds});
    // The more shards it takes to ask, the longer the answer has to do.
    keep(collection, totals, Duration(1ms) * replies.size());
    co_return Done{};
  };
  for (std::span<const CollectionId> left = collections; !left.empty();) {
    if (left.size() < collections.size()) co_await give_way(context_.env);
    std::vector<Task<Status>> wave;
    for (; !left.empty() && wave.size() < kSweepsAtOnce; left = left.subspan(1))
      wave.push_back(complete(left.front()));
    for (const Status& completed : co_await all(context_.env, std::move(wave))) CO_TRY(completed);
  }
  if (context_.router.hosts().are_many(context_.catalog.hosts().size()) &&
      !context_.catalog.view().restoring())
    spreading_.spawn(spread(std::move(answer.totals)));
  co_return Done{};
}

Task<> Summaries::ask_most(std::vector<CollectionId> collections) {
  const Question question{
      .topic = Question::Topic::totals, .collections = collections, .area = kWholeMap, .brief = true};
  std::map<CollectionId, Totals> earlier;
  for (const CollectionId collection : collections) earlier[collection] = recalled_.at(collection).totals;
  Canvassed heard = (co_await context_.router.hosts().ask(question, context_.catalog.hosts())).merged;
  const bool is_whole = heard.coverage.is_whole();
  for (const CollectionId collection : collections) {
    Totals& totals = heard.totals[collection];
    if (const Totals& before = earlier[collection]; !is_whole)
      totals.merge({before.features - std::min(before.features, totals.features), before.bounds});
    keep(collection, totals, 0s);
  }
  if (recalls(collections, kRenewedAfter)) co_return;
  if (is_whole) {
    spreading_.spawn(spread(std::move(heard.totals)));
  } else if (renewing_.size() == 0) {
    renewing_.spawn(renew(std::move(collections)));
  }
}

Task<> Summaries::renew(std::vector<CollectionId> collections) {
  std::ignore = co_await ask_all(std::move(collections));
}

Task<> Summaries::spread(std::map<CollectionId, Totals> totals) {
  co_await context_.router.hosts().ask(WholeTotals{std::move(totals)}, context_.catalog.hosts());
}

void Summaries::keep(CollectionId collection, const Totals& totals, Duration lifetime) {
  kept_[collection] = {context_.env.now() + lifetime,
                       {.features = totals.features,
                        .extent = totals.bounds ? std::optional(from_grid(*totals.bounds)) : std::nullopt}};
}

bool Summaries::recalls(std::span<const CollectionId> collections, Duration age) const {
  return std::ranges::all_of(collections, [&](CollectionId collection) {
    const auto found = recalled_.find(collection);
    return found != recalled_.end() && context_.env.now() < found->second.at + age;
  });
}

Task<Result<Traits>> survey_collection(const Context& context, Session& session, WorkspaceId workspace,
                                       CollectionId collection, bool with_remnants) {
  Reader reader(context, context.deadline() - session.spent + time_for_shards(context, kEverywhere));
  Question question{.topic = Question::Topic::traits, .collections = {collection}};
  if (workspace == kLiveMap) {
    Result<Timestamp> fresh = Error{Errc::unavailable};
    if (is_worth_a_canvass(context, kEverywhere))
      fresh = co_await context.host_clocks.fresh_time(reader.deadline());
    question.confirm = !fresh;
    question.at = context.clock.now();
    co_return co_await gather_traits(context, question, with_remnants, reader.deadline());
  }
  for (bool may_start_over = true;; may_start_over = false) {
    const Draft draft =
        CO_TRY(co_await Draft::read_open(reader, session, workspace, {ReadTime::Mode::fresh}));
    question.at = draft.at();
    question.overlay = draft.view().overlay;
    Result<Traits> traits = co_await gather_traits(context, question, with_remnants, reader.deadline());
    // It may just have left its base.
    if (!traits.is(Errc::history_gone) || !may_start_over) co_return std::move(traits);
  }
}

}  // namespace varde
