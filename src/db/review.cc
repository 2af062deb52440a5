#include "db/review.h"

#include <ranges>

#include "base/rules.h"
#include "db/cells.h"
#include "shard/overlay.h"

namespace varde {
namespace {

using Clashes = std::map<FeatureKey, bool>;

std::optional<Feature> base_of(const Lookup& lookup) {
  return lookup.base ? std::optional(lookup.base->feature()) : std::nullopt;
}

// A change that a shard saw only as a stub is judged on the whole feature.
Task<Status> settle_doubts(Reader& reader, const std::vector<ReviewRequest::Reply>& replies, Timestamp since,
                           Timestamp up_to, Clashes& clashes) {
  std::map<FeatureKey, std::vector<Query>> doubts;
  for (const ReviewRequest::Reply& reply : replies) {
    for (const Doubt& doubt : reply.doubts) {
      std::ranges::copy(doubt.reads, std::back_inserter(doubts[{doubt.collection, doubt.id}]));
    }
  }
  std::vector<FeatureKey> keys;
  std::ranges::copy(std::views::keys(doubts), std::back_inserter(keys));
  const auto settle = [&](size_t first, size_t count) -> Task<Result<bool>> {
    const auto batch = std::span(keys).subspan(first, count);
    const Reader::Lookups before = CO_TRY(co_await reader.look_up(batch, {ReadTime::exactly(since)}));
    const Reader::Lookups after = CO_TRY(co_await reader.look_up(batch, {ReadTime::exactly(up_to)}));
    for (size_t i = 0; i < count; ++i) {
      for (const Query& read : doubts.at(batch[i])) {
        if (Predicate::compile(read)->affected_by(base_of(before.found[i]), base_of(after.found[i])))
          clashes[batch[i]] = true;
      }
    }
    co_return true;
  };
  co_return co_await reader.in_batches(keys.size(), settle);
}

Result<bool> alters_a_search(std::span<const Predicate> searches, CollectionId collection, const Lookup& mine,
                             const Lookup& theirs) {
  if (!mine.base || !mine.image || !mine.edit || !theirs.base)
    return Error{Errc::history_gone, "that upTo is too old: list the conflicts again"};
  const auto alters = [&](Feature seen, Feature merged) {
    const GridBox near = seen.box().merged(merged.box());
    return std::ranges::any_of(searches, [&](const Predicate& search) {
      return search.query().collection == collection && search.area().touches(near) &&
             search.affected_by(seen, merged);
    });
  };
  return any_merged_state(decode_trusted<Edit>(mine.edit->feature().payload()), mine.image->feature(),
                          mine.base->feature(), theirs.base->feature(), alters);
}

// The workspace's searches saw an edited feature with its own fields laid over the base, perhaps in
// another place. A change to the remaining fields clashes if it would have altered what they saw.
Task<Status> check_merges(const Context& context, Reader& reader, const Draft& draft, Timestamp up_to,
                          Instant deadline, Clashes& clashes) {
  std::vector<FeatureKey> merges;
  for (const auto& [key, clash] : clashes) {
    if (!clash) merges.push_back(key);
  }
  if (merges.empty() || !enforced("merged-reads")) co_return Done{};

  const std::map<RowKey, Query> reads = CO_TRY(co_await draft.reads(context, deadline));
  std::vector<Predicate> searches;
  for (const auto& [note, query] : reads) {
    if (!query.id) searches.push_back(*Predicate::compile(query));
  }
  if (searches.empty()) co_return Done{};
  const auto check = [&](size_t first, size_t count) -> Task<Result<bool>> {
    const auto batch = std::span(merges).subspan(first, count);
    const Reader::Lookups mine = CO_TRY(co_await reader.look_up(batch, draft.view()));
    const Reader::Lookups theirs = CO_TRY(co_await reader.look_up(batch, {ReadTime::exactly(up_to)}));
    for (size_t i = 0; i < count; ++i)
      clashes[batch[i]] =
          CO_TRY(alters_a_search(searches, batch[i].collection, mine.found[i], theirs.found[i]));
    co_return true;
  };
  co_return co_await reader.in_batches(merges.size(), check);
}

}  // namespace

Task<Result<Findings>> review_changes(const Context& context, const Draft& draft, Timestamp since,
                                      Timestamp up_to, Instant deadline) {
  const ReviewRequest request{0, draft.id(), draft.at(), since, up_to};
  const auto replies = CO_TRY(co_await sweep(context, draft.record.extent, request, deadline));
  Clashes clashes;
  for (const ReviewRequest::Reply& reply : replies) {
    for (const Finding& finding : reply.findings) clashes[key_of(finding)] |= finding.clash;
  }
  Reader reader(context, deadline);
  CO_TRY(co_await settle_doubts(reader, replies, since, up_to, clashes));
  CO_TRY(co_await check_merges(context, reader, draft, up_to, deadline, clashes));

  Findings findings;
  findings.reserve(clashes.size());
  for (const auto& [key, clash] : clashes) findings.push_back({key.collection, key.id, clash});
  co_return findings;
}

std::vector<FeatureKey> keys_of(std::span<const Finding> findings) {
  std::vector<FeatureKey> keys;
  keys.reserve(findings.size());
  for (const Finding& finding : findings) keys.push_back(key_of(finding));
  return keys;
}

}  // namespace varde
