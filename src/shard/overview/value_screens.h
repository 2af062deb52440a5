// Tells which of a host's shards may have a value of an indexed field, without a visit to each. It shares the
// Bloom filters of their indexes.
//
// Invariant: a shard's filters have every value that it had when it was last touched.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "shard/overview/holdings.h"
#include "store/index/indexes.h"

namespace varde {

class ValueScreens {
 public:
  explicit ValueScreens(const Holdings& holdings) : holdings_(holdings) {}

  // The shards that may have what is sought, and those that it has yet to learn of. Nothing unless a few
  // whole values are sought.
  std::optional<std::vector<GroupId>> candidates(CollectionId collection, const Sought& sought, Instant now);
  void learn(GroupId shard, CollectionId collection, const Indexes& indexes);  // May throw Damaged.

  void touch(GroupId shard);  // It is new, or may have changed.
  void remove(GroupId shard);
  void drop_unused(Instant now);  // They would keep the filters of dropped indexes in memory.

 private:
  struct Screen {
    boost::unordered_flat_map<GroupId, ValueFilters> known;
    std::set<GroupId> unknown;
    Instant used;
  };

  const Holdings& holdings_;
  std::map<std::pair<CollectionId, IndexFields>, Screen> screens_;
};

}  // namespace varde
