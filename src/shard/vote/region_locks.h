#pragma once

#include <deque>

#include "shard/protocol/messages.h"

namespace varde {

// What a read covered: one row, or an area of one layer.
struct Region {
  Layer layer;
  GridBox area;
  std::optional<FeatureId> id;

  static Region of(const RowKey& row) { return {row.layer, box_of(row.id.home), row.id}; }
  static Region of(const Query& query) {
    return {{kLiveMap, Layer::Kind::features, query.collection}, Predicate::area_of(query), query.id};
  }
  static Region of(Layer layer, const Predicate& read) { return {layer, read.area(), read.query().id}; }
};

// What a write covers: its row, and the boxes of its old and new images.
struct Touch {
  RowKey row;
  std::optional<GridBox> before, after;
  Timestamp version{};  // Of the old image, or kNever.

  [[nodiscard]] bool hits(const Region& region) const {
    if (region.layer != row.layer) return false;
    if (region.id) return region.id == row.id;
    return (before && before->touches(region.area)) || (after && after->touches(region.area));
  }
};

// Remembers which regions were read and when, so that no write commits beneath a reader. Locks belong
// to geometry, so nothing that happens to an R-tree can uncover them, and they block nobody.
//
// Invariant: after record(region, t), latest(touches) >= t if any of the touches hits the region.
// Eviction raises a floor: it may cost a retry, never serializability.
//
// A commit at the present is above every lock anyway. Only one that must go into the past looks here, and
// then only at the last few milliseconds, so a queue serves better than a tree.
class RegionLocks {
 public:
  void record(const Region& region, Timestamp at);
  void raise_floor(Timestamp to) { floor_ = std::max(floor_, to); }
  // The newest lock that the touches hit, or `at_least` if that is later.
  [[nodiscard]] Timestamp latest(std::span<const Touch> touches, Timestamp at_least) const;
  // Folds the locks up to a time into the floor.
  void expire(Timestamp up_to);

 private:
  struct Lock {
    Region region;
    Timestamp at;
    Timestamp newest_so_far;  // Of this lock and all before it.
  };
  void evict();

  std::deque<Lock> locks_;
  Timestamp floor_{};
};

}  // namespace varde
