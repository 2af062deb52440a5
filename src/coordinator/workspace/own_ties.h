#pragma once

#include "coordinator/search/reader.h"

namespace varde {

// See Database::own_ties().
struct OwnTies {
  Timestamp base{};
  std::set<FeatureKey> features;  // That it has ever split or joined, also if it has taken that back.
};

}  // namespace varde
