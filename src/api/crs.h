// Coordinate reference systems. A collection stores east before north, whatever its CRS says; GeoJSON
// follows the CRS's own axis order. PROJ is touched only when a request names something other than CRS84
// or the collection is stored in something else.
#pragma once

#include "feature/feature.h"

struct PJconsts;

namespace varde::api {

inline constexpr uint32_t kWgs84 = 4326;
inline constexpr Box kWorld{-180, -90, 180, 90};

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

  // What a bbox parameter covers, east first in the target. There are two parts if it crosses the
  // antimeridian, and none if it is far outside the area that the target is made for.
  struct Area {
    Box envelope;
    Path outline;  // Empty if the area is exactly its envelope.
  };
  [[nodiscard]] Result<std::vector<Area>> cover(Box box) const;

 private:
  Conversion(Crs from, Crs to) : from_(from), to_(to) {}
  [[nodiscard]] Result<Vertex> project(Vertex east_first) const;
  [[nodiscard]] Result<Area> outline(const Box& box) const;
  Status trace(Vertex from, Vertex to, int depth, double tolerance, Path& path) const;

  Crs from_, to_;
  PJconsts* operation_ = nullptr;  // Null if at most the axes differ. Owned by this thread's cache.
};

// In CRS84.
Box area_of_use(Crs crs);

// The two-dimensional part of a system with heights. Any other code comes back as it is.
uint32_t horizontal_part(uint32_t epsg);

// Whether a feature in this projection has a longitude and latitude, as GeoJSON needs to show it.
Status check_unprojects(Crs projected, Feature feature);

// For a box in a body, which is in CRS84 because it concerns every collection.
Status check_degrees(const std::optional<Box>& box, std::string_view member);

}  // namespace varde::api
