#include "coordinator/search/summaries.h"

#include "coordinator/search/canvass.h"
#include "coordinator/search/cells.h"
#include "coordinator/search/stranded.h"
#include "coordinator/workspace/draft.h"

namespace varde {
namespace {

constexpr size_t kSweepsAtOnce = 64;

Task<Result<Traits>> gather_traits(const Context& context, Question question, bool with_remnants,
                                   Instant deadline) {
  const auto ask_hosts = with_remnants ? canvass_anyway : canvass;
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

Task<Result<std::vector<CollectionSummary>>> Summaries::of(std::vector<CollectionId> collections) {
  const Instant deadline = context_.deadline() + time_for_shards(context_, kWholeMap);
  Question question{.topic = Question::Topic::totals, .area = kWholeMap};
  std::ranges::copy_if(collections, std::back_inserter(question.collections), [&](CollectionId collection) {
    return context_.env.now() >= kept_[collection].first;
  });
  Canvassed answer;
  if (!question.collections.empty()) answer = co_await canvass(context_, question);
  const auto complete = [&](CollectionId collection) -> Task<Status> {
    const auto replies =
        CO_TRY(co_await sweep(context_, {kWholeMap}, SummaryRequest{0, collection}, deadline, answer.rest));
    Totals totals = answer.totals[collection];
    for (const SummaryRequest::Reply& reply : replies) totals.merge({reply.features, reply.bounds});
    // The more shards it takes to ask, the longer the answer has to do.
    kept_[collection] = {context_.env.now() + Duration(1ms) * replies.size(),
                         {.features = totals.features,
                          .extent = totals.bounds ? std::optional(from_grid(*totals.bounds)) : std::nullopt}};
    co_return Done{};
  };
  for (std::span<const CollectionId> left = question.collections; !left.empty();) {
    if (left.size() < question.collections.size()) co_await give_way(context_.env);
    std::vector<Task<Status>> wave;
    for (; !left.empty() && wave.size() < kSweepsAtOnce; left = left.subspan(1))
      wave.push_back(complete(left.front()));
    for (const Status& completed : co_await all(context_.env, std::move(wave))) CO_TRY(completed);
  }
  std::vector<CollectionSummary> summaries;
  summaries.reserve(collections.size());
  for (const CollectionId collection : collections) summaries.push_back(kept_[collection].second);
  co_return summaries;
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
