#pragma once

#include <vector>

#include "runtime/metrics.h"

namespace varde {

// How busy a node's lanes have lately been, as one of them sees it.
class LaneLoads {
 public:
  LaneLoads(std::span<const Metrics* const> lanes, const Metrics& own, Instant now);

  void update(Instant now);  // Nearly always does nothing.

  [[nodiscard]] bool is_busy() const { return is_busy_; }  // The own lane, for over half of its time.
  // A bit for each other lane, unless it is busy and clearly busier than this one.
  [[nodiscard]] uint64_t lanes_with_room() const { return with_room_; }

 private:
  struct Watched {
    const Metrics* metrics;
    int64_t nanoseconds = metrics->turns.nanoseconds.get();

    double share_of(Duration passed);  // Since the last call.
  };

  std::vector<Watched> lanes_;
  Watched own_;
  Instant updated_;
  bool is_busy_ = false;
  uint64_t with_room_ = 0;
};

}  // namespace varde
