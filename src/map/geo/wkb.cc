#include "map/geo/wkb.h"

#include "base/codec.h"

namespace varde {
namespace {

void append_wkb(Bytes& out, const Geometry& geometry, bool heights) {
  constexpr uint32_t kWithHeights = 1000;
  const auto append_vertex = [&](const Vertex& vertex) {
    put_fixed(out, vertex.x);
    put_fixed(out, vertex.y);
    if (heights) put_fixed(out, vertex.has_z() ? vertex.z : kNoZ);
  };
  out += '\1';
  put_fixed(out, static_cast<uint32_t>(geometry.type) + (heights ? kWithHeights : 0));
  if (geometry.type == GeometryType::point)
    return append_vertex(geometry.paths.empty() ? Vertex{kNoZ, kNoZ} : geometry.paths[0][0]);
  if (geometry.type != GeometryType::line_string || geometry.paths.empty())
    put_fixed(out, static_cast<uint32_t>(geometry.paths.size() + geometry.parts.size()));
  for (const Path& path : geometry.paths) {
    put_fixed(out, static_cast<uint32_t>(path.size()));
    for (const Vertex& vertex : path) append_vertex(vertex);
  }
  for (const Geometry& part : geometry.parts) append_wkb(out, part, heights);
}

}  // namespace

Bytes to_wkb(const Geometry& geometry) {
  bool heights = false;
  for_each_vertex(geometry, [&](const Vertex& vertex) { heights |= vertex.has_z(); });
  Bytes wkb;
  if (geometry.type != GeometryType::null) append_wkb(wkb, geometry, heights);
  return wkb;
}

}  // namespace varde
