#include "runtime/http/lane_choice.h"

#include <algorithm>
#include <ranges>

#include "runtime/metrics.h"

namespace varde {
namespace {

constexpr double kBusy = 0.7, kAtEase = kBusy - 0.15, kClearlyLess = 0.15;

}  // namespace

size_t LaneChoice::choose(size_t named, Instant now, Loads load) {
  if (load(named) < kAtEase) return named;
  // One at a time, so that the loads can show what the last one did.
  if (now < next_move_) return here_;
  next_move_ = now + RecentLoad::kPeriod;
  if (load(here_) > load(named)) return named;
  if (load(here_) < kBusy) return here_;
  const size_t idlest = std::ranges::min(std::views::iota(size_t{0}, lanes_), {}, load);
  return load(idlest) + kClearlyLess < load(here_) ? idlest : here_;
}

}  // namespace varde
