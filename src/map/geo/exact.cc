#include "map/geo/exact.h"

#include <array>
#include <cfloat>
#include <cmath>

#include "base/allowance.h"

namespace varde {
namespace {

// Holds the product of any two doubles exactly.
#if LDBL_MANT_DIG >= 113
using Wide = long double;
#else
using Wide = __float128;
#endif

// Sums the determinant's six products as an expansion (Shewchuk 1997), whose largest term has its sign.
int exact_orientation(const Vertex& a, const Vertex& b, const Vertex& c) {
  spend(10 * kGeometryStep);
  std::array<Wide, 6> terms{Wide{a.x} * b.y,  -Wide{a.x} * c.y, Wide{b.x} * c.y,
                            -Wide{b.x} * a.y, Wide{c.x} * a.y,  -Wide{c.x} * b.y};
  for (size_t added = 1; added < terms.size(); ++added) {
    for (size_t i = 0; i < added; ++i) {
      const Wide sum = terms[added] + terms[i];
      const Wide absorbed = sum - terms[added];
      terms[i] = (terms[added] - (sum - absorbed)) + (terms[i] - absorbed);
      terms[added] = sum;
    }
  }
  for (size_t i = terms.size(); i-- > 0;) {
    if (terms[i] != 0) return terms[i] > 0 ? 1 : -1;
  }
  return 0;
}

struct Segment {
  const Vertex* from;
  const Vertex* to;
  [[nodiscard]] Box box() const { return envelope(*from, *to); }
};

bool touch(const Segment& a, const Segment& b) {
  const auto straddles = [](const Segment& line, const Segment& other) {
    return orientation(*line.from, *line.to, *other.from) * orientation(*line.from, *line.to, *other.to) <= 0;
  };
  return a.box().touches(b.box()) && straddles(a, b) && straddles(b, a);
}

// A point is a segment of no length.
std::vector<Segment> segments_near(const Geometry& geometry, const Box& box) {
  std::vector<Segment> segments;
  for_each_primitive(geometry, [&](const Geometry& primitive) {
    for (const Path& path : primitive.paths) {
      for (size_t i = path.size() == 1 ? 0 : 1; i < path.size(); ++i) {
        const Segment segment{&path[i == 0 ? 0 : i - 1], &path[i]};
        if (segment.box().touches(box)) segments.push_back(segment);
      }
    }
  });
  return segments;
}

// Halves the longer list, and keeps of the other only what is near each half. Neighbours in a list are
// neighbours on the ground, so two long lines cost far less than every pair.
bool any_touch(std::span<Segment> a, std::span<Segment> b) {
  if (a.size() < b.size()) std::swap(a, b);
  if (b.empty()) return false;
  spend(4 * kGeometryStep + Duration(20ns) * (a.size() + b.size()));
  if (a.size() == 1) return touch(a.front(), b.front());
  for (const std::span<Segment> half : {a.first(a.size() / 2), a.subspan(a.size() / 2)}) {
    Box box = half.front().box();
    for (const Segment& segment : half) box = box.merged(segment.box());
    std::vector<Segment> near;
    std::ranges::copy_if(b, std::back_inserter(near), [&](const Segment& s) { return s.box().touches(box); });
    if (any_touch(half, near)) return true;
  }
  return false;
}

// Given that no boundaries touch, a path is inside a polygon if its first vertex is.
bool has_path_inside(const Geometry& inner, const Geometry& outer, const Box& outer_box) {
  bool inside = false;
  for_each_primitive(inner, [&](const Geometry& primitive) {
    for (const Path& path : primitive.paths) {
      inside = inside || (envelope(path[0], path[0]).touches(outer_box) && in_polygon(outer, path[0]));
    }
  });
  return inside;
}

}  // namespace

int orientation(const Vertex& from, const Vertex& to, const Vertex& point) {
  const double left = (to.x - from.x) * (point.y - from.y);
  const double right = (to.y - from.y) * (point.x - from.x);
  // Shewchuk's bound, and room for underflow. Overflow fails the comparison.
  const double error = 2 * DBL_EPSILON * (std::abs(left) + std::abs(right)) + DBL_MIN;
  if (std::abs(left - right) > error) return left > right ? 1 : -1;
  if ((to.x == from.x || point.y == from.y) && (to.y == from.y || point.x == from.x)) return 0;
  return exact_orientation(from, to, point);
}

bool segments_touch(const Vertex& a_from, const Vertex& a_to, const Vertex& b_from, const Vertex& b_to) {
  return touch({&a_from, &a_to}, {&b_from, &b_to});
}

bool segment_touches(const Vertex& from, const Vertex& to, const Box& box) {
  const Box own = envelope(from, to);
  if (!own.touches(box)) return false;
  // The segment is a diagonal of its envelope. It misses only if the other diagonal of the box lies
  // wholly to one side.
  const Box near = own.clipped(box);
  const bool rising = (from.x < to.x) == (from.y < to.y);
  return orientation(from, to, {near.min_x, rising ? near.max_y : near.min_y}) *
             orientation(from, to, {near.max_x, rising ? near.min_y : near.max_y}) <=
         0;
}

bool path_touches(std::span<const Vertex> path, const Box& box) {
  for (const Vertex& vertex : path) {
    if (envelope(vertex, vertex).touches(box)) return true;
  }
  for (size_t i = 1; i < path.size(); ++i) {
    if (segment_touches(path[i - 1], path[i], box)) return true;
  }
  return false;
}

bool crosses_oddly(std::span<const Vertex> path, const Vertex& point) {
  spend(Duration(2ns) * path.size());
  bool odd = false;
  for (size_t i = 1; i < path.size(); ++i) {
    const bool ends_above = path[i].y > point.y;
    if (ends_above != (path[i - 1].y > point.y))
      odd ^= (orientation(path[i - 1], path[i], point) > 0) == ends_above;
  }
  return odd;
}

bool in_polygon(const Geometry& geometry, const Vertex& point) {
  const auto surrounds = [&](const Path& ring) { return crosses_oddly(ring, point); };
  if (geometry.type == GeometryType::polygon && !geometry.paths.empty()) {
    return surrounds(geometry.paths[0]) &&
           std::none_of(geometry.paths.begin() + 1, geometry.paths.end(), surrounds);
  }
  return std::ranges::any_of(geometry.parts, [&](const Geometry& part) { return in_polygon(part, point); });
}

bool intersects(const Geometry& a, const Geometry& b) {
  const std::optional<Box> box_a = envelope(a);
  const std::optional<Box> box_b = envelope(b);
  if (!box_a || !box_b || !box_a->touches(*box_b)) return false;
  std::vector<Segment> segments_a = segments_near(a, *box_b);
  std::vector<Segment> segments_b = segments_near(b, *box_a);
  return any_touch(segments_a, segments_b) || has_path_inside(a, b, *box_b) || has_path_inside(b, a, *box_a);
}

}  // namespace varde
