// QGIS rounds every vertex that it saves, also those that its user never touched. That would part shared
// edges, so a vertex that is the rounding of a known one is taken for that one.
#pragma once

#include <map>
#include <set>

#include "api/collection/crs.h"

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

// A layer keeps the unrounded shapes of the features that it has added, and its patches have those vertices.
struct Roundings {
  // For each vertex of a patch that no known row has, the rows that have it as an insert rounds it.
  std::map<std::pair<double, double>, std::set<FeatureId>> holders;
  bool is_all = false;  // The patch differs from the first row in nothing else.
};
Result<Roundings> find_roundings(Feature patch, BytesView known, Crs stored, Crs crs);
// Whether rounding moves it by a tenth of a millimetre or more, as it can only in degrees.
bool is_rounded_noticeably(std::pair<double, double> vertex, Crs crs);
Result<Bytes> round_as_inserted(Feature patch, const SharedVertices& vertices);

Result<Bytes> as_points(const SharedVertices& vertices);  // A feature.
SharedVertices vertices_of(Feature feature);

}  // namespace varde::api
