#pragma once

#include <array>

#include "base/types.h"

namespace varde {

double knob(const char* name, double usual);

// Holds back a flood of writes in one area while it keeps searches waiting. A write costs little where it
// starts and much on three hosts later, so a share of the turn holds none back. See journal/floods.md.
class FloodGate {
 public:
  explicit FloodGate(size_t widest) : widest_(widest), window_(widest) {}

  // Counts a write, and says whether its area has more of them than this thread's reads would lead to.
  // `near` is the request's Varde-Near. All that lack one count as one area.
  bool is_of_a_flood(std::string_view near);
  void note_read(Duration waited);

  // How many writes of floods may be in progress.
  [[nodiscard]] size_t window() const { return window_; }
  [[nodiscard]] bool is_due(Instant now) const;
  void adjust(Instant now, Duration busy_time);  // The latter is the loop's total.

 private:
  size_t widest_, window_;
  uint64_t reads_ = 0;
  // By area: the count of reads at which its writes so far will have been earned.
  std::array<uint64_t, 61> earned_at_{};
  struct Period {
    Instant began;
    Duration busy_time{};
    uint64_t reads = 0;
    Duration waited{};
  } period_;
};

}  // namespace varde
