#pragma once

#include "map/feature/dictionary.h"

namespace varde {

// A feature with a lifetime [begin, end).
struct Version {
  Feature feature;
  Timestamp begin;
  Timestamp end;      // kForever while it is live.
  uint64_t hash = 0;  // hash64() of the feature, where the store has that at hand.
  // If there is one, `feature` is coded, and `hash` is of the plain one.
  const Dictionary* dictionary = nullptr;
};

bool has_stubs(std::span<const Version> versions);

// Versions whose boxes touch an area.
struct VersionBatch {
  static constexpr size_t kMost = 192;

  std::span<const Version> versions;
  // The places of those whose boxes meet the area's edge. The others lie strictly inside it.
  std::span<const uint8_t> on_edge;
};

}  // namespace varde
