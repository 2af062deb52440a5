// Order by distance. A feature's rank is a Position whose key is its distance in steps, so ids break ties.
#pragma once

#include <fmt/format.h>

#include "map/feature/feature.h"
#include "map/geo/ruler.h"

namespace varde {

// Coarse enough that nodes agree on it although their mathematics may differ in the last bit.
inline constexpr double kStepsInAMetre = 10'000;

inline Key steps_in(double metres) { return static_cast<Key>(metres * kStepsInAMetre + 0.5); }  // NOLINT
// At least every distance that has so many steps.
inline double metres_up_to(Key steps) {
  return std::min((static_cast<double>(steps) + 1) / kStepsInAMetre, kHalfRoundTheEarth);
}

inline void append_metres(Bytes& text, Key steps) {
  constexpr auto kSteps = static_cast<Key>(kStepsInAMetre);
  const fmt::format_int whole(steps / kSteps), fraction(kSteps + steps % kSteps);
  text.append(whole.data(), whole.size()).append(1, '.').append(fraction.data() + 1, fraction.size() - 1);
}

// These two are for a feature with a geometry. If they are beyond `enough`, they may give any number that is.
Key steps_at_least(const Ruler& ruler, Feature feature, Key enough);  // By its cover, which a stub has too.
Key steps_to(const Ruler& ruler, Feature feature, Key enough);

}  // namespace varde
