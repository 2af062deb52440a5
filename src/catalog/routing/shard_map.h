#pragma once

#include "catalog/routing/shard_info.h"

namespace varde {

// The newest claim heard for each key. Claims may arrive in any order and any number of times, and the
// result is the same. A claim that newer ones cover in part stays in force for the rest of its keys.
// Only the readers that a new shard inherits depend on the order.
class ShardMap {
 public:
  struct Cell {
    KeyRange keys;
    ShardInfo shard;
    // False while only some of the shards that took this one's keys have been heard of.
    [[nodiscard]] bool whole() const { return keys == shard.keys; }
  };
  // By the end of their keys. They cover every key; where nothing is known, the epoch is zero.
  using Cells = std::map<Key, Cell>;

  static constexpr bool kLeftOutOfEncoding = true;  // An image of the catalogue ends with shards() instead.

  ShardMap() { cells_.emplace(kEndKey, Cell{}); }
  explicit ShardMap(Cells cells) : cells_(std::move(cells)) {}  // Those of another map.

  [[nodiscard]] const Cell& at(Key key) const {
    return cells_.upper_bound(std::min(key, kEndKey - 1))->second;
  }
  [[nodiscard]] const Cells& cells() const { return cells_; }
  // Each known shard once, in key order.
  [[nodiscard]] std::vector<ShardInfo> shards() const;

  [[nodiscard]] bool is_news(const ShardInfo& claim) const;
  // Returns whether anything changed.
  bool learn(const ShardInfo& claim);
  // Rises whenever who is to read some shard may have changed.
  [[nodiscard]] uint64_t changes_of_readers() const { return changes_of_readers_; }

 private:
  void cut_at(Key key);

  Cells cells_;
  uint64_t changes_of_readers_ = 0;
};

}  // namespace varde
