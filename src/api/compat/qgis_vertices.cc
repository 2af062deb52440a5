#include "api/compat/qgis_vertices.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>

#include "api/compat/qgis_trails.h"

namespace varde::api {
namespace {

constexpr double kUnnoticedDegrees = 1e-9, kUnnoticedMetres = 1e-4;

double rounded(double number, double scale) { return std::round(number * scale) / scale; }

// A patch has 262000 as 262000.00000000003.
double as_typed(double number, double scale) {
  const double typed = std::round(number * 1e7) / 1e7;
  return rounded(typed, scale) == number ? typed : number;
}

Vertex restored(const Vertex& sent, const std::optional<Vertex>& original, double scale) {
  const double z = original && rounded(original->z, scale) == sent.z ? original->z : as_typed(sent.z, scale);
  return original ? Vertex{original->x, original->y, z}
                  : Vertex{as_typed(sent.x, scale), as_typed(sent.y, scale), z};
}

void for_each_shown(Feature feature, const Conversion& showing, FunctionRef<void(const Path&)> visit) {
  const Geometry shape = feature.geometry();
  for_each_primitive(shape, [&](const Geometry& primitive) {
    for (const Path& stored : primitive.paths) {
      Path path;
      for (const Vertex& vertex : stored) {
        if (const Result<Vertex> shown = showing.apply(vertex)) path.push_back(*shown);
      }
      visit(path);
    }
  });
}

Cell as_inserted(const Vertex& vertex) {
  return {rounded(vertex.x, kScaleOfInserts), rounded(vertex.y, kScaleOfInserts)};
}

double distance(const Vertex& vertex, Cell cell) {
  return std::hypot(vertex.x - cell.first, vertex.y - cell.second);
}

// The known vertices of which QGIS may have sent a geometry's.
class Originals {
 public:
  Originals(const Geometry& sent, double scale, const Conversion& showing)
      : scale_(scale), showing_(showing) {
    for_each_vertex(sent, [&](const Vertex& vertex) { by_cell_[{vertex.x, vertex.y}]; });
  }

  SharedVertices add(Feature feature, bool is_first) {
    SharedVertices shared;
    for_each_shown(feature, showing_, [&](const Path& path) {
      for (const Vertex& vertex : path) {
        for (const bool exact : {true, false}) {
          const auto found = by_cell_.find(exact ? Cell(vertex.x, vertex.y) : cell_of(vertex));
          if (found == by_cell_.end()) continue;
          is_crowded_ |= found->second && *found->second != vertex;
          if (!found->second || (exact && is_first)) found->second = vertex;
          shared.insert(found->first);
        }
      }
    });
    return shared;
  }

  [[nodiscard]] const std::optional<Vertex>& of(const Vertex& sent) const {
    return by_cell_.at({sent.x, sent.y});
  }
  [[nodiscard]] bool is_crowded() const { return is_crowded_; }  // Whether some vertex has several.

  void add_to(Trails& trails, Feature feature) const {
    std::vector<Trails::KnownPath> shape;
    for_each_shown(feature, showing_, [&](const Path& path) {
      shape.emplace_back(path.size());
      for (size_t at = 0; at < path.size(); ++at) {
        if (const Cell cell = cell_of(path[at]); by_cell_.contains(cell)) shape.back()[at] = {cell, path[at]};
      }
    });
    trails.add(feature.id(), shape);
  }

 private:
  [[nodiscard]] Cell cell_of(const Vertex& shown) const {
    return {rounded(shown.x, scale_), rounded(shown.y, scale_)};
  }

  double scale_;
  const Conversion& showing_;
  boost::unordered_flat_map<Cell, std::optional<Vertex>> by_cell_;
  bool is_crowded_ = false;
};

}  // namespace

Result<Unrounded> unround(Feature sent, double scale, BytesView known, Crs stored, Crs crs) {
  const Conversion showing = TRY(Conversion::between(stored, crs));
  Geometry geometry = sent.geometry();
  Originals originals(geometry, scale, showing);
  std::vector<SharedVertices> shared;
  for_each_row(known, [&](Feature feature, Timestamp /*version*/) {
    shared.push_back(originals.add(feature, shared.empty()));
  });
  Trails trails;
  // The vertices that a patch confuses differ by a last bit, and there the feature's own go first.
  if (originals.is_crowded() && scale == kScaleOfInserts)
    for_each_row(known, [&](Feature feature, Timestamp /*version*/) { originals.add_to(trails, feature); });

  std::optional<Error> unclear;
  for_each_primitive(geometry, [&](Geometry& primitive) {
    for (Path& path : primitive.paths) {
      const auto followed = trails.follow(path, primitive.type == GeometryType::polygon,
                                          crs.geographic ? kUnnoticedDegrees : kUnnoticedMetres);
      if (!followed) unclear = followed.error();
      for (size_t at = 0; followed && at < path.size(); ++at)
        path[at] = restored(path[at], (*followed)[at] ? (*followed)[at] : originals.of(path[at]), scale);
    }
  });
  if (unclear) return *unclear;
  return Unrounded{TRY(with_geometry(sent, geometry)), std::move(shared)};
}

Result<Roundings> find_roundings(Feature patch, BytesView known, Crs stored, Crs crs) {
  const Conversion showing = TRY(Conversion::between(stored, crs));
  // A vertex that was inserted in another projection comes back only nearly.
  const double slack = stored.epsg == crs.epsg ? 0 : crs.geographic ? kUnnoticedDegrees : 1e-7;
  const auto is_at = [&](const Vertex& shown, Cell cell) { return distance(shown, cell) <= slack; };
  const Geometry geometry = patch.geometry();
  Path sent, old;
  boost::unordered_flat_map<Cell, std::set<FeatureId>> holders;
  for_each_vertex(geometry, [&](const Vertex& vertex) {
    sent.push_back(vertex);
    holders[{vertex.x, vertex.y}];
    holders[as_inserted(vertex)];
  });
  const auto finely = [](const Vertex& vertex) {
    return Cell(rounded(vertex.x, 1 / kUnnoticedDegrees), rounded(vertex.y, 1 / kUnnoticedDegrees));
  };
  boost::unordered_flat_set<Cell> unrounded;  // What other rows have in the cells of the patch's vertices.
  size_t row = 0;
  for_each_row(known, [&](Feature feature, Timestamp /*version*/) {
    for_each_shown(feature, showing, [&](const Path& path) {
      if (row == 0) old.insert(old.end(), path.begin(), path.end());
      for (const Vertex& vertex : path) {
        const Cell cell = as_inserted(vertex);
        const auto found = holders.find(is_at(vertex, cell) ? cell : Cell(vertex.x, vertex.y));
        if (found != holders.end()) found->second.insert(feature.id());
        if (row > 0 && holders.contains(cell) && distance(vertex, cell) > kUnnoticedDegrees)
          unrounded.insert(finely(vertex));
      }
    });
    ++row;
  });
  // A patch that has the rounded vertex itself means another by the one beside it.
  for (const Vertex& vertex : sent) {
    if (const Cell cell = as_inserted(vertex); is_at(vertex, cell)) holders.at(cell).clear();
  }
  Roundings roundings;
  for (const Vertex& vertex : sent) {
    const std::set<FeatureId>& rows = holders.at(as_inserted(vertex));
    if (!rows.empty() && holders.at({vertex.x, vertex.y}).empty())
      roundings.holders[{vertex.x, vertex.y}] = rows;
  }
  roundings.is_all = std::ranges::equal(old, sent, [&](const Vertex& shown, const Vertex& vertex) {
    // A vertex that another row has unrounded has moved there.
    const bool is_rounding = is_at(shown, as_inserted(vertex)) && !unrounded.contains(finely(vertex));
    return (is_at(shown, {vertex.x, vertex.y}) || is_rounding) && shown.has_z() == vertex.has_z() &&
           !(std::abs(shown.z - vertex.z) > 1 / kScaleOfInserts);
  });
  return roundings;
}

bool is_rounded_noticeably(Cell vertex, Crs crs) {
  const Vertex exact{vertex.first, vertex.second};
  return crs.geographic && distance(exact, as_inserted(exact)) > kUnnoticedDegrees;
}

Result<Bytes> round_as_inserted(Feature patch, const SharedVertices& vertices) {
  Geometry geometry = patch.geometry();
  for_each_primitive(geometry, [&](Geometry& primitive) {
    for (Path& path : primitive.paths) {
      for (Vertex& vertex : path) {
        if (vertices.contains({vertex.x, vertex.y})) std::tie(vertex.x, vertex.y) = as_inserted(vertex);
      }
    }
  });
  return with_geometry(patch, geometry);
}

Result<Bytes> as_points(const SharedVertices& vertices) {
  Geometry points{GeometryType::multi_point, {}, {}};
  for (const auto& [x, y] : vertices) points.parts.push_back(Geometry::point({x, y}));
  return make_feature(points, "null");
}

SharedVertices vertices_of(Feature feature) {
  SharedVertices vertices;
  const Geometry geometry = feature.geometry();
  for_each_vertex(geometry, [&](const Vertex& vertex) { vertices.emplace(vertex.x, vertex.y); });
  return vertices;
}

}  // namespace varde::api
