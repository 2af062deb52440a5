// Cuts a figure along each side of a box in turn. GEOS's way takes the square of the number of crossings,
// cannot be interrupted, and trusts a ring's direction, which a flawed one lacks. Here a ring surrounds what
// it does for a search: the points from which a ray crosses it an odd number of times.
#include <cmath>
#include <numeric>

#include "base/allowance.h"
#include "map/geo/exact.h"
#include "map/tile/figure.h"

namespace varde::tile {
namespace {

constexpr Duration kVertex = 10ns, kCrossing = 300ns;

struct Side {
  double Vertex::* across;
  double Vertex::* along;
  double at, inwards;  // The latter is 1 or -1.

  [[nodiscard]] double depth(const Vertex& vertex) const { return (vertex.*across - at) * inwards; }
  [[nodiscard]] double slope(const Vertex& inner, const Vertex& outer) const {
    return (inner.*along - outer.*along) / (depth(inner) - depth(outer));
  }
  [[nodiscard]] Vertex crossing(const Vertex& inner, const Vertex& outer) const {
    Vertex found;
    found.*across = at;
    found.*along = std::lerp(outer.*along, inner.*along, depth(outer) / (depth(outer) - depth(inner)));
    return found;
  }
};

std::array<Side, 4> sides_of(const Box& box) {
  return {{{&Vertex::x, &Vertex::y, box.min_x, 1},
           {&Vertex::x, &Vertex::y, box.max_x, -1},
           {&Vertex::y, &Vertex::x, box.min_y, 1},
           {&Vertex::y, &Vertex::x, box.max_y, -1}}};
}

// What lies on the side stays.
std::vector<Path> cut_lines(const std::vector<Path>& lines, const Side& side) {
  std::vector<Path> pieces;
  for (const Path& line : lines) {
    spend(kVertex * line.size());
    bool was_in = false;
    for (size_t i = 0; i < line.size(); ++i) {
      const bool is_in = side.depth(line[i]) >= 0;
      if (is_in && !was_in) {
        spend(kCrossing);
        pieces.emplace_back();
        if (i > 0 && side.depth(line[i]) > 0) pieces.back().push_back(side.crossing(line[i], line[i - 1]));
      }
      if (is_in) pieces.back().push_back(line[i]);
      if (!is_in && was_in && side.depth(line[i - 1]) > 0)
        pieces.back().push_back(side.crossing(line[i - 1], line[i]));
      was_in = is_in;
    }
  }
  std::erase_if(pieces, [](const Path& piece) { return piece.size() < 2; });
  return pieces;
}

// The stretches of one polygon's rings that begin and end on a side.
class Arcs {
 public:
  explicit Arcs(const Side& side) : side_(side) {}

  // Removes each ring that is not wholly inside, and keeps its arcs.
  void take_from(std::vector<Path>& rings) {
    std::erase_if(rings, [&](const Path& ring) { return take(ring); });
  }

  // The side is within the polygon from the first end to the second, from the third to the fourth, and so on.
  void join_into(std::vector<Path>& shells) {
    std::vector<size_t> order(ends_.size()), partner(ends_.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, {}, [&](size_t end) { return ends_[end]; });
    for (size_t i = 0; i < order.size(); ++i) partner[order[i]] = order[i ^ 1];
    for (size_t first = 0; first < arcs_.size(); ++first) {
      if (arcs_[first].empty()) continue;
      Path& shell = shells.emplace_back();
      for (size_t end = 2 * first; !arcs_[end / 2].empty(); end = partner[end ^ 1]) {
        Path arc = std::exchange(arcs_[end / 2], {});
        if (end % 2 == 1) std::ranges::reverse(arc);
        shell.insert(shell.end(), arc.begin(), arc.end());
      }
      shell.push_back(shell.front());
    }
  }

 private:
  bool take(const Path& ring) {
    spend(kVertex * ring.size());
    const auto is_in = [&](const Vertex& vertex) { return side_.depth(vertex) > 0; };
    const size_t edges = ring.size() - 1, start = std::ranges::find_if_not(ring, is_in) - ring.begin();
    if (start == ring.size()) return false;
    for (size_t edge = start; edge < start + edges; ++edge) {
      const size_t index = edge < edges ? edge : edge - edges;
      const Vertex &from = ring[index], &to = ring[index + 1];
      if (!is_in(from) && is_in(to)) {
        arcs_.emplace_back();
        add_end(to, from);
      }
      if (is_in(to)) arcs_.back().push_back(to);
      if (is_in(from) && !is_in(to)) add_end(from, to);
    }
    return true;
  }

  void add_end(const Vertex& inner, const Vertex& outer) {
    spend(kCrossing);
    const Vertex& end = arcs_.back().emplace_back(side_.crossing(inner, outer));
    ends_.emplace_back(end.*side_.along, side_.slope(inner, outer));
  }

  Side side_;
  std::vector<Path> arcs_;
  std::vector<std::pair<double, double>> ends_;  // Two for each arc. The slope orders those at one place.
};

// Each hole goes to the shell around it. The one with the most vertices comes last, and needs no test.
void append_polygons(std::vector<Path> shells, std::vector<Path> holes, std::vector<Geometry>& parts) {
  std::ranges::stable_sort(shells, {}, &Path::size);
  const size_t first = parts.size();
  std::vector<Box> boxes;
  for (Path& shell : shells) {
    boxes.push_back(bounds_of(shell));
    parts.push_back({GeometryType::polygon, {}, {}});
    parts.back().paths.push_back(std::move(shell));
  }
  for (Path& hole : holes) {
    spend(kVertex * boxes.size());
    const Box box = bounds_of(hole);
    std::vector<Path>* owner = nullptr;
    for (size_t i = 0; i < boxes.size(); ++i) {
      if (!boxes[i].contains(box)) continue;
      if (owner != nullptr) {
        spend(kVertex * owner->front().size());
        if (crosses_oddly(owner->front(), midpoint(hole[0], hole[1]))) break;
      }
      owner = &parts[first + i].paths;
    }
    if (owner != nullptr) owner->push_back(std::move(hole));
  }
}

void clip_polygon(std::vector<Path> rings, const Box& box, std::vector<Geometry>& parts) {
  std::vector<Path> shells, holes = std::move(rings);
  shells.push_back(std::exchange(holes.front(), {}));
  std::erase_if(holes, [](const Path& hole) { return hole.size() < 4; });
  for (const Side& side : sides_of(box)) {
    if (shells.empty()) return;
    Arcs arcs(side);
    arcs.take_from(shells);
    arcs.take_from(holes);
    arcs.join_into(shells);
  }
  append_polygons(std::move(shells), std::move(holes), parts);
}

}  // namespace

void clip(Figure& figure, const Box& box) {
  if (figure.empty() || box.contains(figure.bounds())) return;
  for (Geometry& part : std::exchange(figure.parts, {})) {
    if (!box.touches(bounds_of(part.paths.front()))) continue;
    if (std::ranges::all_of(part.paths, [&](const Path& path) { return box.contains(bounds_of(path)); })) {
      figure.parts.push_back(std::move(part));
    } else if (part.type == GeometryType::polygon) {
      for (Path& ring : part.paths) {
        if (ring.back() != ring.front()) ring.push_back(ring.front());
      }
      clip_polygon(std::move(part.paths), box, figure.parts);
    } else {
      for (const Side& side : sides_of(box)) part.paths = cut_lines(part.paths, side);
      for (Path& piece : part.paths) figure.parts.push_back(Geometry::line(std::move(piece)));
    }
  }
}

}  // namespace varde::tile
