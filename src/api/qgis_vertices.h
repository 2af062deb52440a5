// QGIS rounds every vertex that it saves, also those that its user never touched. That would part shared
// edges, so a vertex that is the rounding of a known one is taken for that one.
#pragma once

#include <set>

#include "api/crs.h"

namespace varde::api {

// What QGIS multiplies a coordinate by before it rounds.
inline constexpr double kScaleOfInserts = 1e6, kScaleOfPatches = 1e17;

using SharedVertices = std::set<std::pair<double, double>>;  // As they were sent.

struct Unrounded {
  Bytes feature;
  std::vector<SharedVertices> shared;  // With each known row.
};

// `sent` is in `crs`, and the known rows are in `stored`. An earlier row goes before a later one.
Result<Unrounded> unround(Feature sent, double scale, BytesView known, Crs stored, Crs crs);

}  // namespace varde::api
