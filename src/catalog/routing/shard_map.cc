#include "catalog/routing/shard_map.h"

#include <set>

namespace varde {
namespace {

bool has_newer_members(const ShardInfo& claim, const ShardInfo& known) {
  return claim.members_version > known.members_version || (known.replicas.empty() && !claim.replicas.empty());
}

// Terms are compared only within a membership: a leader that the group has left behind can raise its term for
// ever. A term without a leader says nothing useful, since the last leader is still the best host to ask.
bool has_newer_leader(const ShardInfo& claim, const ShardInfo& known) {
  if (claim.members_version != known.members_version) return claim.members_version > known.members_version;
  return claim.leader != kNoHost && (claim.term > known.term || known.leader == kNoHost);
}

bool improves(const ShardInfo& claim, const ShardInfo& known) {
  return claim.epoch > known.epoch ||
         (claim.id == known.id && (has_newer_members(claim, known) || has_newer_leader(claim, known) ||
                                   claim.readers_version > known.readers_version));
}

// `base`, with whatever `other` knows better about the same group.
ShardInfo combined(ShardInfo base, const ShardInfo& other) {
  if (base.id != other.id) return base;
  if (has_newer_leader(other, base)) {
    base.term = other.term;
    base.leader = other.leader;
  }
  if (has_newer_members(other, base)) {
    base.members_version = other.members_version;
    base.replicas = other.replicas;
  }
  if (other.readers_version > base.readers_version) {
    base.readers_version = other.readers_version;
    base.readers = other.readers;
  }
  return base;
}

}  // namespace

std::vector<ShardInfo> ShardMap::shards() const {
  std::vector<ShardInfo> shards;
  shards.reserve(cells_.size());
  std::set<std::pair<GroupId, uint64_t>> partial;
  for (const auto& [end, cell] : cells_) {
    if (cell.shard.epoch == 0) continue;
    if (cell.whole() || partial.emplace(cell.shard.id, cell.shard.epoch).second) shards.push_back(cell.shard);
  }
  return shards;
}

bool ShardMap::is_news(const ShardInfo& claim) const {
  if (claim.epoch == 0 || claim.keys.begin >= claim.keys.end) return false;
  for (auto it = cells_.upper_bound(claim.keys.begin);
       it != cells_.end() && it->second.keys.begin < claim.keys.end; ++it) {
    if (improves(claim, it->second.shard)) return true;
  }
  return false;
}

bool ShardMap::learn(const ShardInfo& claim) {
  if (!is_news(claim)) return false;
  cut_at(claim.keys.begin);
  cut_at(claim.keys.end);
  const auto last = cells_.upper_bound(claim.keys.end);
  const auto first = cells_.upper_bound(claim.keys.begin);
  ShardInfo best = claim;
  for (auto it = first; it != last; ++it) best = combined(std::move(best), it->second.shard);
  const ShardInfo& before = first->second.shard;
  if (best.readers_version == 0 && best.readers.empty()) best.readers = before.readers;
  if (best.readers_version != 0 && (best.readers_version != before.readers_version || best.id != before.id ||
                                    best.members_version != before.members_version))
    ++changes_of_readers_;
  for (auto it = first; it != last; ++it) {
    ShardInfo& known = it->second.shard;
    known = best.epoch > known.epoch ? best : combined(std::move(known), best);
  }
  // Join the neighbours that now hold one claim, or that were cut for nothing.
  for (auto it = first == cells_.begin() ? first : std::prev(first); it != last;) {
    const auto next = std::next(it);
    if (next != cells_.end() && next->second.shard.id == it->second.shard.id &&
        next->second.shard.epoch == it->second.shard.epoch) {
      next->second.keys.begin = it->second.keys.begin;
      next->second.shard = combined(std::move(next->second.shard), it->second.shard);
      cells_.erase(it);
    }
    it = next;
  }
  return true;
}

void ShardMap::cut_at(Key key) {
  const auto it = cells_.upper_bound(key);
  if (it == cells_.end() || it->second.keys.begin == key) return;
  cells_.emplace_hint(it, key, Cell{{it->second.keys.begin, key}, it->second.shard});
  it->second.keys.begin = key;
}

}  // namespace varde
