// Asks hosts instead of shards, to learn which few shards a wide request has to visit.
#pragma once

#include "coordinator/context.h"
#include "shard/protocol/canvass.h"

namespace varde {

// Whether the area has more shards, from that key on, than the cluster has hosts.
bool is_worth_a_canvass(const Context& context, const GridBox& area, Key from = 0);

// Canvassed::rest is sorted and disjoint. It has every key that no host has answered for, so this cannot
// fail. That is all of them where the area has too few shards for a canvass to pay.
Task<Canvassed> canvass(const Context& context, Question question);

// Also where asking each shard would be cheaper, since only this shows which hosts are silent.
Task<Canvassed> canvass_anyway(const Context& context, Question question);
inline Canvassed nobody_canvassed() { return {.rest = {KeyRange{}}}; }

// sweep(), without the shards in which nothing has changed.
Task<Result<std::vector<ChangesRequest::Reply>>> sweep_changes(const Context& context,
                                                               std::vector<GridBox> areas,
                                                               ChangesRequest request, Instant deadline);

// The keys whose shards may have a commit from `first` to `last`. If it `settles`, the others will get none.
Task<std::vector<KeyRange>> keys_with_commits(const Context& context, Timestamp first, Timestamp last,
                                              bool settles);

std::vector<KeyRange> joined(std::vector<KeyRange> ranges);  // The same keys, sorted and disjoint.

// The first key of the area, from `from` on, that is in one of the sorted ranges.
std::optional<Key> next_key_in(const GridBox& area, std::span<const KeyRange> ranges, Key from);

}  // namespace varde
