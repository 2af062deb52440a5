// The keys that a host has lately begun or ceased to lead. They change by the hundred when a node fails, and
// a client that had to find each out for itself would send as many requests astray (journal/failover.md).
#pragma once

#include <algorithm>
#include <deque>
#include <ranges>

#include "base/types.h"
#include "map/geo/grid.h"

namespace varde {

class LeadChanges {
 public:
  struct Change {
    uint64_t number = 0;  // It follows the wall clock, and so goes on rising after a restart.
    Instant at;
    KeyRange keys;
    bool gained = false;
  };

  void note(KeyRange keys, bool gained, Instant now, Timestamp wall_clock) {
    last_ = std::max<uint64_t>(last_ + 1, raw(wall_clock));
    if (changes_.size() == kMost) changes_.pop_front();
    changes_.push_back({last_, now, keys, gained});
  }

  // The oldest first.
  [[nodiscard]] auto after(uint64_t number, Instant now) const {
    const auto is_old = [&](const Change& each) {
      return each.number <= number || each.at + kLifetime < now;
    };
    return std::ranges::subrange(std::ranges::partition_point(changes_, is_old), changes_.end());
  }

 private:
  static constexpr size_t kMost = 4096;
  static constexpr Duration kLifetime = 30s;

  std::deque<Change> changes_;
  uint64_t last_ = 0;
};

}  // namespace varde
