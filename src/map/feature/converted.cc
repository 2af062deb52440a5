#include "map/feature/converted.h"

#include <cmath>

namespace varde {
namespace {

Path vertices_of(const Geometry& geometry) {
  Path vertices;
  for_each_vertex(geometry, [&](const Vertex& vertex) { vertices.push_back(vertex); });
  return vertices;
}

}  // namespace

void ShownVertices::add(Feature feature) {
  for (const Vertex& vertex : vertices_of(feature.geometry())) {
    if (const std::optional<Vertex> shown = showing_.apply(vertex))
      stored_.try_emplace({shown->x, shown->y}, vertex);
  }
}

const Vertex* ShownVertices::find(const Vertex& shown) const {
  const auto found = stored_.find({shown.x, shown.y});
  return found == stored_.end() ? nullptr : &found->second;
}

Result<Converted> Converted::of(Geometry sent, const Frame& frame) {
  const Projection to_degrees = TRY(Projection::between(frame.epsg, kWgs84));
  const Chart chart = TRY(Chart::of(frame.storage));
  Converted converted;
  converted.showing_ = TRY(Projection::between(frame.storage, frame.epsg));
  std::optional<Vertex> stray;
  for_each_vertex(sent, [&](Vertex& vertex) {
    if (stray) return;
    if (frame.north_first) std::swap(vertex.x, vertex.y);
    converted.sent_.push_back(vertex);
    const std::optional<Vertex> degrees = to_degrees.apply(vertex);
    const std::optional<Vertex> placed = degrees ? chart.place(*degrees) : std::nullopt;
    if (!placed) stray = vertex;
    // Where two systems agree, as ETRS89 does with WGS 84, there is nothing to round.
    const bool agree = placed && std::abs(placed->x - vertex.x) < 1e-9 && chart.show(vertex) == vertex;
    if (placed && !agree) vertex = *placed;
  });
  if (stray) return no_place_for(*stray, frame.epsg, frame.storage);
  converted.placed_ = std::move(sent);
  return converted;
}

Geometry Converted::settled(std::optional<Feature> before, const ShownVertices& known) const {
  const Path old = before ? vertices_of(before->geometry()) : Path();
  const auto shows = [&](const Vertex& stored, const Vertex& at) {
    const std::optional<Vertex> shown = showing_.apply(stored);
    return shown && shown->x == at.x && shown->y == at.y;
  };
  Geometry geometry = placed_;
  size_t i = 0;
  for_each_vertex(geometry, [&](Vertex& vertex) {
    // Two stored vertices may be shown as one, so the one in the same position goes first.
    const Vertex* same = i < old.size() && shows(old[i], sent_[i]) ? &old[i] : known.find(sent_[i]);
    if (same != nullptr) vertex = {same->x, same->y, vertex.z};
    ++i;
  });
  for_each_primitive(geometry, [](Geometry& primitive) {
    if (primitive.type != GeometryType::polygon) return;
    for (Path& ring : primitive.paths) ring.back() = {ring.front().x, ring.front().y, ring.back().z};
  });
  return geometry;
}

Error no_place_for(const Vertex& east_first, uint32_t from, uint32_t to) {
  return fail(Errc::unprocessable, "the point at east {}, north {} in EPSG:{} has no place in EPSG:{}",
              east_first.x, east_first.y, from, to);
}

}  // namespace varde
