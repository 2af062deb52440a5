#include "store/sieve.h"

namespace varde::storage {

Sieve::Sieve(Retention retention) : retention_(std::move(retention)) {
  if (!std::ranges::is_sorted(retention_.pins, {}, &Retention::Pin::at))
    std::ranges::sort(retention_.pins, {}, &Retention::Pin::at);
}

Sieve::Pins Sieve::pins_within(Timestamp begin, Timestamp end) const {
  const Pins pins = retention_.pins;
  return {std::ranges::lower_bound(pins, begin, {}, &Retention::Pin::at),
          std::ranges::lower_bound(pins, end, {}, &Retention::Pin::at)};
}

bool Sieve::keeps(const Outline& version) const {
  if (version.kind == Layer::Kind::retries && version.begin < retention_.retries_horizon) return false;
  if (version.end > retention_.horizon || version.end == kForever) return true;
  const GridBox home = box_of(version.home);
  return std::ranges::any_of(pins_within(version.begin, version.end), [&](const Retention::Pin& pin) {
    return pin.area.touches(version.box) || pin.area.touches(home);
  });
}

bool Sieve::drops_all(const RunSummary& run) const {
  return run.history && run.bounds.last_end <= retention_.horizon &&
         pins_within(run.bounds.first_begin, run.bounds.last_end).empty();
}

}  // namespace varde::storage
