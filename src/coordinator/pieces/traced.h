#pragma once

#include "coordinator/pieces/descent.h"

namespace varde {

// See Database::trace().
struct Traced {
  Descents descents;
  std::map<FeatureKey, Row> rows;  // Of those that exist, at the time up to which they were traced.
};

}  // namespace varde
