#include "coordinator/workspace/review.h"

#include <ranges>

#include "base/rules.h"
#include "coordinator/search/cells.h"
#include "coordinator/search/changed_shards.h"
#include "shard/protocol/overlay.h"

namespace varde {
namespace {

constexpr Duration kFinding = 200ns;
constexpr size_t kFindingsInAPart = 4096, kBytesPerFinding = 160;

using Clashes = std::map<FeatureKey, bool>;

std::optional<Feature> base_of(const Lookup& lookup) {
  return lookup.base ? std::optional(lookup.base->feature()) : std::nullopt;
}

// A change that a shard saw only as a stub is judged on the whole feature.
Task<Status> settle_doubts(Reader& reader, const Definitions& definitions,
                           const std::vector<ReviewRequest::Reply>& replies, Timestamp since, Timestamp up_to,
                           Clashes& clashes) {
  std::map<FeatureKey, std::vector<Query>> doubts;
  for (const ReviewRequest::Reply& reply : replies) {
    for (const Doubt& doubt : reply.doubts) {
      if (definitions.is_deleted(doubt.collection)) continue;
      std::ranges::copy(doubt.reads, std::back_inserter(doubts[{doubt.collection, doubt.id}]));
    }
  }
  std::vector<FeatureKey> keys;
  std::ranges::copy(std::views::keys(doubts), std::back_inserter(keys));
  const auto settle = [&](size_t first, size_t count) -> Task<Result<bool>> {
    const auto batch = std::span(keys).subspan(first, count);
    const Reader::Lookups before = CO_TRY(co_await reader.look_up(batch, {ReadTime::exactly(since)}));
    const Reader::Lookups after = CO_TRY(co_await reader.look_up(batch, {ReadTime::exactly(up_to)}));
    Evaluator evaluator(reader.env());
    for (size_t i = 0; i < count; ++i) {
      const std::optional<Feature> was = base_of(before.found[i]), is = base_of(after.found[i]);
      if (was && is && is_unchanged(*was, *is)) continue;
      for (const Query& query : doubts.at(batch[i])) {
        const Predicate read = CO_TRY(co_await reader.compile(query));
        bool affected = false;
        CO_TRY(co_await reader.settle(evaluator, [&] { affected = evaluator.affects(read, was, is); }));
        if (affected) clashes[batch[i]] = true;
      }
    }
    co_return true;
  };
  co_return co_await reader.in_batches(keys.size(), settle);
}

bool alters_a_search(Evaluator& evaluator, const std::shared_ptr<const QuerySet>& searches,
                     CollectionId collection, const Lookup& mine, const Lookup& theirs) {
  const auto alters = [&](Feature seen, Feature merged) {
    return !evaluator.affected(searches, searches->candidates(collection, seen, merged), seen, merged)
                .empty();
  };
  auto edit = decode_trusted<Edit>(mine.edit->feature().payload());
  const Feature base = mine.base->feature(), live = theirs.base->feature();
  if (edit.forgotten) {
    const GridBox area = edit.forgotten->merged(base.box()).merged(live.box());
    if (searches->reads_any_in(collection, area, changed_fields(base, live))) return true;
  }
  return any_merged_state(std::move(edit), mine.image->feature(), base, live, alters);
}

// The workspace's searches saw an edited feature with its own fields laid over the base, perhaps in
// another place. A change to the remaining fields clashes if it would have altered what they saw.
Task<Status> check_merges(const Context& context, Reader& reader, const Draft& draft, Timestamp up_to,
                          Clashes& clashes) {
  std::vector<FeatureKey> merges;
  for (const auto& [key, clash] : clashes) {
    if (!clash) merges.push_back(key);
  }
  if (merges.empty() || !enforced("merged-reads")) co_return Done{};

  std::map<RowKey, Query> reads = CO_TRY(co_await draft.reads(context, reader.deadline()));
  std::vector<Query> queries;
  for (auto& [note, query] : reads) {
    if (!query.id) queries.push_back(std::move(query));
  }
  if (queries.empty()) co_return Done{};
  const std::shared_ptr<const QuerySet> searches = CO_TRY(co_await reader.index(std::move(queries)));
  const auto check = [&](size_t first, size_t count) -> Task<Result<bool>> {
    const auto batch = std::span(merges).subspan(first, count);
    const Reader::Lookups mine = CO_TRY(co_await reader.look_up(batch, draft.view()));
    const Reader::Lookups theirs = CO_TRY(co_await reader.look_up(batch, {ReadTime::exactly(up_to)}));
    Evaluator evaluator(context.env);
    for (size_t i = 0; i < count; ++i) {
      const Lookup &own = mine.found[i], &live = theirs.found[i];
      if (!own.base || !own.image || !own.edit || !live.base)
        co_return Error{Errc::history_gone, "that upTo is too old: list the conflicts again"};
      CO_TRY(co_await reader.settle(evaluator, [&] {
        clashes[batch[i]] = alters_a_search(evaluator, searches, batch[i].collection, own, live);
      }));
    }
    co_return true;
  };
  co_return co_await reader.in_batches(merges.size(), check);
}

using Replies = std::vector<ReviewRequest::Reply>;

// Asks the shards for their reviews, each part by part.
class ShardReviews {
 public:
  explicit ShardReviews(Reader& reader) : reader_(reader), context_(reader.context()) {}

  Task<Result<Replies>> ask_all(const WorkspaceRecord& record, ReviewRequest request) {
    std::vector<Task<Result<Replies>>> sweeps;
    sweeps.push_back(ask_in(record.extent, request, kAllKeys));
    for (const auto& [row, search] : record.wide_reads) {
      request.search = search;
      if (!context_.catalog.view().definitions.is_deleted(search.collection))
        sweeps.push_back(ask_for_wide_read(request));
    }
    Replies replies;
    for (Result<Replies>& swept : co_await all(context_.env, std::move(sweeps)))
      std::ranges::move(CO_TRY(std::move(swept)), std::back_inserter(replies));
    std::ranges::move(earlier_parts_, std::back_inserter(replies));
    co_return replies;
  }

 private:
  Task<Result<Replies>> ask_for_wide_read(ReviewRequest request) {
    const Query& search = *request.search;
    const std::vector<KeyRange> changed =
        co_await keys_changed_under(context_, search, request.since, request.up_to);
    co_return co_await ask_in({Predicate::area_of(search)}, request, changed);
  }

  Task<Result<Replies>> ask_in(std::vector<GridBox> areas, ReviewRequest request,
                               std::span<const KeyRange> only) {
    return sweep_with(context_, std::move(areas), std::move(request), only,
                      [this](const ReviewRequest& one) { return ask_one(one); });
  }

  // Gives the last part. If the shard has split or merged meanwhile, it begins again, so the parts since then
  // speak for all the keys that it has now.
  Task<Result<ReviewRequest::Reply>> ask_one(ReviewRequest request) {
    while (true) {
      Result<ReviewRequest::Reply> part = co_await context_.router.call(request, reader_.deadline());
      if (!part && !failure_) failure_ = part.error();
      if (!part || !part->next) co_return std::move(part);
      if (failure_) co_return *failure_;
      request.from = part->next;
      earlier_parts_.push_back(*std::move(part));
      reader_.note_progress();
    }
  }

  Reader& reader_;
  const Context& context_;
  Replies earlier_parts_;
  std::optional<Error> failure_;
};

}  // namespace

Task<Result<Findings>> review_changes(const Context& context, const Draft& draft, Timestamp since,
                                      Timestamp up_to, Leeway leeway, const Session& session,
                                      bool while_wanted) {
  ReviewRequest request{0,     draft.id(), draft.at(),
                        since, up_to,      draft.record.older_edits && since == draft.record.about.base};
  request.in_parts = true;
  Reader reader(context, leeway, while_wanted ? &session : nullptr);
  // Its length depends on the workspace, and the router does not time a leader on this host.
  ShardReviews reviews(reader);
  const auto replies = CO_TRY(co_await reader.while_wanted(reviews.ask_all(draft.record, request)));
  size_t found = 0;
  for (const ReviewRequest::Reply& reply : replies) found += reply.findings.size() + reply.doubts.size();
  CO_TRY(co_await session.hold(Session::Need::kept, kBytesPerFinding * found, reader.deadline()));
  Clashes clashes;
  Meter meter(context.env);
  size_t handled = 0;
  const auto count = [&](Duration cost) {
    charge(cost);
    if (++handled % kFindingsInAPart == 0) reader.note_progress();
  };
  for (const ReviewRequest::Reply& reply : replies) {
    for (const Finding& finding : reply.findings) {
      if (meter.spent()) co_await meter.refill();
      count(kFinding);
      if (!context.catalog.view().definitions.is_deleted(finding.collection))
        clashes[key_of(finding)] |= finding.clash;
    }
  }
  CO_TRY(co_await settle_doubts(reader, context.catalog.view().definitions, replies, since, up_to, clashes));
  CO_TRY(co_await check_merges(context, reader, draft, up_to, clashes));
  for (const FeatureKey& key : draft.record.stale_pieces) {
    if (meter.spent()) co_await meter.refill();
    count(kFinding);
    if (!context.catalog.view().definitions.is_deleted(key.collection)) clashes[key] = true;
  }

  Findings findings;
  findings.reserve(clashes.size());
  for (; !clashes.empty(); clashes.erase(clashes.begin())) {
    if (meter.spent()) co_await meter.refill();
    count(kFinding / 2);
    const auto& [key, clash] = *clashes.begin();
    findings.push_back({key.collection, key.id, clash});
  }
  co_return findings;
}

std::vector<FeatureKey> keys_of(std::span<const Finding> findings) {
  std::vector<FeatureKey> keys;
  keys.reserve(findings.size());
  for (const Finding& finding : findings) keys.push_back(key_of(finding));
  return keys;
}

}  // namespace varde
