// A box or a geometry that a request names, in any CRS that a collection is offered in. Every area takes this
// one path: a cover in stored coordinates, which can only be too large, and then an exact test.
//
// An edge is straight in the CRS that it was given in: the area's in the request's, and a feature's in the
// collection's. Between two systems, things within about 0.2 mm of each other touch.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "map/geo/chart.h"

namespace varde {

// What a request's coordinates are in, and the collection's. The first is WGS 84, Web Mercator or the second.
struct Frame {
  uint32_t epsg = kWgs84;
  bool north_first = false;
  uint32_t storage = kWgs84;
  bool operator==(const Frame&) const = default;
};

class Area {
 public:
  // Longitudes beyond 180 degrees go round the earth, as does a west edge that is east of the east edge.
  static Result<Area> of(Box box, const Frame& frame);
  static Result<Area> of(Geometry geometry, const Frame& frame);  // Requires check_shape().

  // Then the area is exactly its cover(), or its geometry() if it has one, and touches() is not for it.
  [[nodiscard]] bool is_in_storage() const { return epsg_ == storage_; }
  [[nodiscard]] const std::optional<Geometry>& geometry() const { return geometry_; }

  // With min_x > max_x it wraps. It samples the projection, so a caller keeps what it gets.
  [[nodiscard]] Box cover() const;
  [[nodiscard]] bool touches(const Geometry& stored) const;
  // False only if nothing in the box touches(). It makes a search quick although its cover is far too large.
  [[nodiscard]] bool may_touch(const GridBox& stored) const;

  struct Edge {
    Vertex from, to;
  };

 private:
  Area(uint32_t epsg, uint32_t storage)
      : epsg_(epsg), storage_(storage), memory_(epsg == storage ? nullptr : std::make_shared<Memory>()) {}
  Status lay_out(const Geometry& shape);

  uint32_t epsg_, storage_;
  std::optional<Box> box_;  // Absent if it is empty. Unless is_in_storage(), in degrees.
  std::optional<Geometry> geometry_;

  // The rest is for touches(). Web Mercator is scaled so that a turn is 360 there too.
  Chart chart_;
  Geometry turns_;  // The shape, and copies of it to the east and west.
  std::vector<Edge> boundary_;
  Path anchors_;  // A point of each part, in stored coordinates.
  struct Memory {
    std::mutex mutex;
    size_t asked = 0;
    std::map<Key, bool> blocks;  // Which squares of the grid it may touch.
  };
  std::shared_ptr<Memory> memory_;
};

}  // namespace varde
