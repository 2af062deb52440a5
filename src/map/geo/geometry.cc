#include "map/geo/geometry.h"

#include <array>
#include <bit>
#include <cmath>

namespace varde {
namespace {

Status check_path(GeometryType type, const Path& path) {
  if (type == GeometryType::point && path.size() != 1) return fail(Errc::invalid, "a Point has one position");
  if (type == GeometryType::line_string && path.size() < 2) {
    return fail(Errc::invalid, "a LineString needs at least 2 positions, not {}", path.size());
  }
  if (type == GeometryType::polygon) {
    if (path.size() < 4) {
      return fail(Errc::invalid, "a polygon's ring needs at least 4 positions, not {}", path.size());
    }
    if (path.front().x != path.back().x || path.front().y != path.back().y) {
      return fail(Errc::invalid, "a polygon's ring is not closed: it starts at [{}, {}] and ends at [{}, {}]",
                  path.front().x, path.front().y, path.back().x, path.back().y);
    }
  }
  for (const Vertex& vertex : path) {
    if (!std::isfinite(vertex.x) || !std::isfinite(vertex.y) || std::isinf(vertex.z)) {
      return fail(Errc::invalid, "a coordinate is not a finite number");
    }
  }
  return Done{};
}

// Returns the number of vertices, in which an empty part counts as one.
Result<size_t> check_tree(const Geometry& geometry, int depth) {
  const GeometryType type = geometry.type;
  if (depth > kMaxGeometryDepth) {
    return fail(Errc::invalid, "geometries are nested more than {} deep", kMaxGeometryDepth);
  }
  const bool one_path = type == GeometryType::point || type == GeometryType::line_string;
  if ((type != GeometryType::polygon && geometry.paths.size() > (one_path ? 1 : 0)) ||
      (!has_parts(type) && !geometry.parts.empty())) {
    return fail(Errc::invalid, "a {} has too many parts", name_of(type));
  }
  size_t vertices = 0;
  for (const Path& path : geometry.paths) {
    TRY(check_path(type, path));
    vertices += path.size();
  }
  for (const Geometry& part : geometry.parts) {
    if (type == GeometryType::collection ? part.type == GeometryType::null : part.type != part_type(type)) {
      return fail(Errc::invalid, "a {} cannot hold a {}", name_of(type), name_of(part.type));
    }
    vertices += TRY(check_tree(part, depth + 1));
  }
  return std::max<size_t>(vertices, 1);
}

}  // namespace

bool Vertex::operator==(const Vertex& other) const {
  const auto same = [](double a, double b) {
    return std::bit_cast<uint64_t>(a) == std::bit_cast<uint64_t>(b);
  };
  return same(x, other.x) && same(y, other.y) && (has_z() ? same(z, other.z) : !other.has_z());
}

std::string_view name_of(GeometryType type) {
  static constexpr std::array<std::string_view, 8> kNames{
      "null",       "Point",           "LineString",   "Polygon",
      "MultiPoint", "MultiLineString", "MultiPolygon", "GeometryCollection"};
  return kNames[static_cast<size_t>(type)];
}

Geometry Geometry::rectangle(const Box& box) {
  return polygon({{{box.min_x, box.min_y},
                   {box.max_x, box.min_y},
                   {box.max_x, box.max_y},
                   {box.min_x, box.max_y},
                   {box.min_x, box.min_y}}});
}

Status check_shape(const Geometry& geometry) {
  const size_t vertices = TRY(check_tree(geometry, 1));
  if (vertices > kMaxVertices) {
    return fail(Errc::too_large, "the geometry has {} vertices; the limit is {}", vertices, kMaxVertices);
  }
  return Done{};
}

std::optional<Box> envelope(const Geometry& geometry) {
  std::optional<Box> box;
  for_each_vertex(geometry, [&](const Vertex& v) {
    const Box point{v.x, v.y, v.x, v.y};
    box = box ? box->merged(point) : point;
  });
  return box;
}

}  // namespace varde
