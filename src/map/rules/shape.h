// A geometry as GEOS judges it: in the plane of its stored coordinates, with no tolerance.
//
// GEOS can take time and memory that grow with the square of the vertices. So each question is first weighed
// with spend(), and fails with Errc::too_large if it is past the limit in allowance.h.
#pragma once

#include <memory>

#include "map/feature/feature.h"

namespace varde::rules {

// Why it is not valid as OGC Simple Features define that, and where. Nothing if it is.
Result<std::optional<std::string>> flaw_of(const Geometry& geometry);

// A feature's polygons and lines. It must stay on the thread that made it.
class Shape {
 public:
  enum class Kind : uint8_t { polygons, lines };

  explicit Shape(Feature feature);
  Shape(const Shape&) = delete;
  Shape& operator=(const Shape&) = delete;
  ~Shape();

  // Whether the other's parts of that kind reach the interior of one of these polygons. Sharing a boundary
  // does not. It also fails where GEOS cannot tell, which takes an invalid geometry.
  Result<bool> is_entered_by(Shape& other, Kind kind);

 private:
  class Piece;
  using Pieces = std::vector<std::unique_ptr<Piece>>;
  void add(Geometry geometry);

  Pieces pieces_;
};

}  // namespace varde::rules
