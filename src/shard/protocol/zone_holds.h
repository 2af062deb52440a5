// A long commit that is checked against its neighbours must start over whenever one of them changes before
// its vote. After some such setbacks it has their writers wait for a moment. That only delays them, so a
// leader keeps these holds in memory, and may lose them.
#pragma once

#include "base/rpc/rpc.h"
#include "shard/protocol/kept.h"

namespace varde {

// A zero lease releases it, and so does the holder's commit.
struct ZoneHoldRequest {
  static constexpr Verb kVerb = 101;
  struct Reply {
    Key end = 0;
  };
  Key key = 0;
  uint64_t holder = 0;
  Timestamp taken{};  // Of two holders, the older goes first.
  Duration lease{};
  std::map<CollectionId, std::vector<GridBox>> zones;
};

class ZoneHolds {
 public:
  void set(const ZoneHoldRequest& request, Timestamp now);
  bool release(uint64_t holder) { return holds_.erase(holder) > 0; }
  void expire(Timestamp now);
  [[nodiscard]] bool empty() const { return holds_.empty(); }
  [[nodiscard]] Duration time_held(const Part& part, const Store& store, Timestamp now) const;

 private:
  struct Hold {
    ZoneHoldRequest terms;
    Timestamp until{};
  };
  std::map<uint64_t, Hold> holds_;
};

}  // namespace varde
