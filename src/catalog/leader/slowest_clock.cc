#include "catalog/leader/slowest_clock.h"

namespace varde::catalog {
namespace {

// A silent host holds back only what cluster time has leapt, but that may be long, and meanwhile no history
// is removed.
constexpr Duration kPatience = 10min;

}  // namespace

Timestamp SlowestClock::at(Instant now, Timestamp wall_clock) const {
  // A silent host may have restarted. It then goes on from the last time that it knew, or from this.
  const Timestamp after_restart = wall_clock + state_.view.lead_of_restore();
  Timestamp slowest = kForever;
  for (const auto& [id, node] : state_.nodes) {
    for (uint8_t lane = 0; lane < node.lanes; ++lane) {
      const auto heard = readings_.find(host_id(id, lane));
      const auto& [clock, taken] = heard == readings_.end() ? unheard_ : heard->second;
      if (clock != kNever && now - taken < kPatience)
        slowest = std::min({slowest, clock + (now - taken), std::max(clock, after_restart)});
    }
  }
  return slowest;
}

}  // namespace varde::catalog
