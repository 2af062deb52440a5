// Coordinate reference systems. A collection stores east before north, whatever its CRS says; GeoJSON
// follows the CRS's own axis order. PROJ is touched only when a request names something other than CRS84
// or the collection is stored in something else.
#pragma once

#include "base/env/meter.h"
#include "catalog/cache/view.h"
#include "map/feature/feature.h"
#include "map/geo/chart.h"

namespace varde::api {

using varde::horizontal_part;
using varde::kWgs84;

// The default is CRS84: longitude, then latitude.
struct Crs {
  uint32_t epsg = kWgs84;
  bool geographic = true;
  bool north_first = false;

  // From an OGC URI or URN, "EPSG:25833" or "CRS84", with or without brackets.
  static Result<Crs> parse(std::string_view text);
  [[nodiscard]] std::string uri() const;
  [[nodiscard]] Crs as_stored() const { return {epsg, geographic, false}; }
  bool operator==(const Crs&) const = default;
};

class Conversion {
 public:
  static Result<Conversion> between(Crs from, Crs to);

  [[nodiscard]] bool changes_nothing() const { return from_ == to_; }
  [[nodiscard]] Result<Vertex> apply(Vertex vertex) const;  // Keeps z.
  [[nodiscard]] Result<Bytes> apply(Feature feature) const;
  [[nodiscard]] Task<Result<Bytes>> apply(Env& env, Feature feature) const;  // A large one on another thread.
  [[nodiscard]] Duration cost(Feature feature) const;

 private:
  Conversion(Crs from, Crs to) : from_(from), to_(to) {}

  Crs from_, to_;
  Projection projection_;
};

Box east_first(Crs crs, const Box& box);

// In CRS84. Without a stored box, the area that the CRS is made for.
Box extent_in_degrees(Crs storage, const std::optional<Box>& stored);

// Whether a feature in this projection has a longitude and latitude of its own, to be shown at and found by.
Status check_unprojects(Crs projected, Feature feature);

// For a box in a body, which is in CRS84 because it concerns every collection.
Status check_degrees(const std::optional<Box>& box, std::string_view member);

}  // namespace varde::api
