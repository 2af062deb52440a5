#include "map/feature/nearness.h"

#include "base/effort.h"
#include "map/feature/layout.h"
#include "map/feature/packed_geometry.h"

namespace varde {
namespace {

// Returns whether the geometry has a polygon.
template <class Visit>
bool for_each_subpath(packed::Reader& reader, const Visit& visit) {
  const packed::Node node = reader.node();
  bool polygons = node.type == GeometryType::polygon;
  for (uint64_t i = 0; i < node.children; ++i) {
    if (has_parts(node.type)) {
      polygons |= for_each_subpath(reader, visit);
    } else {
      reader.path([&](const packed::Subpath& subpath) {
        visit(subpath);
        return false;
      });
    }
  }
  return polygons;
}

}  // namespace

Key steps_at_least(const Ruler& ruler, Feature feature, Key enough) {
  const double limit = metres_up_to(enough);
  double metres = ruler.at_least(feature.box(), limit);
  if (metres <= limit && (layout::flags(feature) & layout::kHasCover) != 0) {
    charge(1us);
    double to_cover = kHalfRoundTheEarth;
    feature.cover([&](const GridBox& part) { to_cover = std::min(to_cover, ruler.at_least(part, limit)); });
    metres = std::max(metres, to_cover);
  }
  return steps_in(metres);
}

// Of a long path, it unpacks only the subpaths whose boxes are near enough.
Key steps_to(const Ruler& ruler, Feature feature, Key enough) {
  const BytesView bytes = layout::split(feature).shape.geometry;
  // As early as its box allows, so that the reply fails at it and does not pass it over.
  if (!packed::is_sound(bytes)) return steps_at_least(ruler, feature, enough);
  double limit = metres_up_to(enough);
  const auto box_of = [](const packed::Subpath& subpath) { return load_fixed<GridBox>(subpath.box); };
  if (constexpr size_t kSeveralSubpaths = 1000; bytes.size() > kSeveralSubpaths) {
    packed::Reader reader(bytes);
    for_each_subpath(reader, [&](const packed::Subpath& subpath) {
      charge(30ns);
      if (subpath.box != nullptr && ruler.at_least(box_of(subpath), limit) < limit)
        limit = std::min(limit, ruler.at_most(box_of(subpath)));
    });
  }
  Ruler::Outline outline;
  packed::Reader reader(bytes);
  const packed::Scales scales = reader.scales();
  const bool polygons = for_each_subpath(reader, [&](const packed::Subpath& subpath) {
    if (subpath.box != nullptr && ruler.at_least(box_of(subpath), limit) > limit) return;
    bool begins = true;
    packed::for_each_number(subpath, scales, [&](int64_t x, int64_t y, int64_t /*z*/) {
      outline.push_back(
          {packed::to_double(x, scales.xy), packed::to_double(y, scales.xy), std::exchange(begins, false)});
    });
  });
  if (const std::optional<Vertex>& origin = ruler.origin(); polygons && origin) {
    const Box point{origin->x, origin->y, origin->x, origin->y};
    if (ruler.is_in(feature.box()) && feature.intersects(point)) return 0;
  }
  return steps_in(ruler.to(outline, limit));
}

}  // namespace varde
