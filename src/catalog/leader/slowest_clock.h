// How far the clock of every host has surely come. The horizon trails this, and not the leader's own clock,
// so a host that has not heard of a leap in cluster time still chooses snapshots that last for the recent
// window.
#pragma once

#include "catalog/state/state.h"

namespace varde::catalog {

class SlowestClock {
 public:
  SlowestClock(const CatalogState& state, Instant now)
      : state_(state), unheard_{state.recent.newest(), now} {}

  void hear(HostId host, Timestamp clock, Instant now) { readings_[host] = {clock, now}; }
  // kForever if every host has been silent for too long to be waited for.
  [[nodiscard]] Timestamp at(Instant now, Timestamp wall_clock) const;

 private:
  struct Reading {
    Timestamp clock{};
    Instant taken;
  };

  const CatalogState& state_;
  Reading unheard_;
  std::map<HostId, Reading> readings_;
};

}  // namespace varde::catalog
