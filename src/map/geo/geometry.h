// Geometry as a plain value, for building and inspecting features. Searches never make one.
#pragma once

#include <limits>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "map/geo/grid.h"

namespace varde {

inline constexpr size_t kMaxVertices = 2'000'000;
inline constexpr int kMaxGeometryDepth = 8;
inline constexpr double kNoZ = std::numeric_limits<double>::quiet_NaN();

struct Vertex {
  double x = 0, y = 0, z = kNoZ;
  [[nodiscard]] bool has_z() const { return z == z; }
  bool operator==(const Vertex& other) const;  // Bit for bit.
};
using Path = std::vector<Vertex>;

inline Vertex midpoint(const Vertex& a, const Vertex& b) { return {a.x / 2 + b.x / 2, a.y / 2 + b.y / 2}; }

// Numbered as in WKB.
enum class GeometryType : uint8_t {
  null,
  point,
  line_string,
  polygon,
  multi_point,
  multi_line_string,
  multi_polygon,
  collection,
};

constexpr bool has_parts(GeometryType type) { return type >= GeometryType::multi_point; }
// Of a multi-point, multi-line-string or multi-polygon.
constexpr GeometryType part_type(GeometryType type) {
  if (type == GeometryType::multi_point) return GeometryType::point;
  return type == GeometryType::multi_line_string ? GeometryType::line_string : GeometryType::polygon;
}
std::string_view name_of(GeometryType type);  // As GeoJSON spells it.

// An empty geometry has neither paths nor parts.
struct Geometry {
  GeometryType type = GeometryType::null;
  std::vector<Path> paths;      // A point's one vertex, a line's one path, or a polygon's shell and holes.
  std::vector<Geometry> parts;  // If has_parts(type).

  static Geometry point(Vertex vertex) { return {GeometryType::point, {{vertex}}, {}}; }
  static Geometry line(Path path) { return {GeometryType::line_string, {std::move(path)}, {}}; }
  static Geometry polygon(std::vector<Path> rings) { return {GeometryType::polygon, std::move(rings), {}}; }
  static Geometry rectangle(const Box& box);

  bool operator==(const Geometry&) const = default;
};

// Visits the points, lines and polygons within a geometry, const or not.
template <class AnyGeometry, class Visit>
void for_each_primitive(AnyGeometry& geometry, const Visit& visit) {
  if (!geometry.paths.empty()) visit(geometry);
  for (auto& part : geometry.parts) for_each_primitive(part, visit);
}

template <class AnyGeometry, class Visit>
void for_each_vertex(AnyGeometry& geometry, const Visit& visit) {
  for_each_primitive(geometry, [&](auto& primitive) {
    for (auto& path : primitive.paths) {
      for (auto& vertex : path) visit(vertex);
    }
  });
}

// Accepts what GeoJSON can say: finite coordinates, lines of two vertices or more, closed rings of four
// or more in either direction. Like GEOS, it lets rings cross.
Status check_shape(const Geometry& geometry);
std::optional<Box> envelope(const Geometry& geometry);  // Absent if it is null or empty.

}  // namespace varde
