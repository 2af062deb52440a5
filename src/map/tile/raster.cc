#include "map/tile/raster.h"

#include <boost/dynamic_bitset.hpp>
#include <cmath>

#include "base/allowance.h"
#include "map/geo/exact.h"

namespace varde::tile {
namespace {

constexpr Duration kStep = 5ns;

// Its outermost cells stay empty. A cell's number is also that of its corner at the top left.
class Raster {
 public:
  explicit Raster(const Grid& grid)
      : grid_(grid), width_(grid.columns), cells_(size_t(grid.columns) * grid.rows) {
    spend(kStep * cells_.size());
  }

  void add(const Geometry& polygon) {
    set(polygon.paths, kFilled);
    add_edges(polygon);
  }

  void remove(const Geometry& polygon) { set(polygon.paths, kEmpty); }

  void add_edges(const Geometry& part) {
    for (const Path& path : part.paths) {
      for (size_t i = 1; i < path.size(); ++i) add_edge(path[i - 1], path[i]);
    }
  }

  std::vector<Geometry> polygons() && {
    join_corners();
    std::vector<Geometry> polygons;
    std::vector<bool> is_traced(cells_.size());
    for (ptrdiff_t cell = 0; cell < std::ssize(cells_); ++cell) {
      if (cells_[cell] == kEmpty || cells_[cell - width_] != kEmpty || is_traced[cell]) continue;
      if (cells_[cell] == kFilled) {  // The first cell of a piece has its outline above it.
        polygons.push_back({GeometryType::polygon, {}, {}});
        number(cell, static_cast<int>(polygons.size()));
      }
      polygons[cells_[cell] - 1].paths.push_back(ring_above(cell, is_traced));
    }
    return polygons;
  }

 private:
  static constexpr int kEmpty = 0, kFilled = -1;  // Or the number of its piece.

  void set(std::span<const Path> rings, int value) {
    for_each_run_within(rings, grid_, [&](int row, int first, int last) {
      spend(1ns * (last - first));
      std::fill_n(cells_.begin() + row * width_ + first, last - first + 1, value);
    });
  }

  void add_edge(const Vertex& from, const Vertex& to) {
    const int steps = 1 + static_cast<int>(side_of(envelope(from, to)) / grid_.cell);
    spend(kStep * steps);
    for (int step = 0; step < steps; ++step) {
      const double x = from.x + (to.x - from.x) * step / steps, y = from.y + (to.y - from.y) * step / steps;
      cells_[int((y - grid_.corner.y) / grid_.cell) * width_ + int((x - grid_.corner.x) / grid_.cell)] =
          kFilled;
    }
  }

  // Afterwards no two cells meet at a corner alone, so no ring touches itself or another.
  void join_corners() {
    std::vector<ptrdiff_t> due;
    for (ptrdiff_t corner = width_ + 1; corner < std::ssize(cells_); ++corner) {
      for (due.push_back(corner); !due.empty();) {
        const ptrdiff_t at = due.back(), above = at - width_;
        due.pop_back();
        if (cells_[at] != cells_[above - 1] || cells_[above] != cells_[at - 1] || cells_[at] == cells_[above])
          continue;
        const ptrdiff_t added = cells_[at] == kEmpty ? at : at - 1;
        cells_[added] = kFilled;
        due.insert(due.end(), {added, added + 1});
      }
    }
  }

  void number(ptrdiff_t first, int piece) {
    cells_[first] = piece;
    for (std::vector due{first}; !due.empty();) {
      const ptrdiff_t cell = due.back();
      due.pop_back();
      for (const ptrdiff_t next : {cell - 1, cell + 1, cell - width_, cell + width_}) {
        if (cells_[next] != kFilled) continue;
        cells_[next] = piece;
        due.push_back(next);
      }
    }
  }

  // It goes from corner to corner with the piece on its right, and marks each cell that it passes above.
  Path ring_above(ptrdiff_t first, std::vector<bool>& is_traced) const {
    // Eastwards, southwards, westwards and northwards.
    const std::array<ptrdiff_t, 4> step{1, width_, -1, -width_}, ahead_right{0, -1, -width_ - 1, -width_};
    Path ring;
    ptrdiff_t corner = first;
    size_t heading = 0;
    do {
      spend(kStep);
      if (heading == 0) is_traced[corner] = true;
      corner += step[heading];
      const size_t left = (heading + 3) % 4, before = heading;
      if (cells_[corner + ahead_right[heading]] == kEmpty) {
        heading = (heading + 1) % 4;
      } else if (cells_[corner + ahead_right[left]] != kEmpty) {
        heading = left;
      }
      const auto [row, column] = std::div(corner, width_);
      if (heading != before)
        ring.push_back(
            {grid_.corner.x + double(column) * grid_.cell, grid_.corner.y + double(row) * grid_.cell});
    } while (corner != first || heading != 0);
    ring.push_back(ring.front());
    return ring;
  }

  Grid grid_;
  ptrdiff_t width_;
  std::vector<int> cells_;
};

Grid grid_around(const Box& box, double finest = 1) {
  constexpr double kMostCells = 1060;  // A tile with its buffer gets cells of four units.
  const double cell = std::max(std::floor(side_of(box) / kMostCells) + 1, finest);
  const Vertex corner{(std::floor(box.min_x / cell) - 2) * cell, (std::floor(box.min_y / cell) - 2) * cell};
  return {corner, cell, int((box.max_x - corner.x) / cell) + 3, int((box.max_y - corner.y) / cell) + 3};
}

int64_t cells_within(std::span<const Path> rings, const Grid& grid) {
  int64_t count = 0;
  for_each_run_within(rings, grid, [&](int /*row*/, int first, int last) { count += last - first + 1; });
  return count;
}

// Each cell that lies in a stray part of a hole makes the odd count larger than the outline's less the
// holes'.
bool has_stray_holes(const Geometry& part, const Box& view) {
  if (part.type != GeometryType::polygon || part.paths.size() < 2) return false;
  constexpr double kCells = 512;
  const double cell = std::min(view.max_x - view.min_x, view.max_y - view.min_y) / kCells;
  std::vector<const Path*> holes;
  std::optional<Box> reach;
  for (const Path& hole : std::span(part.paths).subspan(1)) {
    spend(kStep * hole.size());
    const Box box = bounds_of(hole);
    if (box.touches(view.grown(cell))) holes.push_back(&hole);  // The last cells reach beyond the view.
    if (box.touches(view)) reach = reach ? reach->merged(box) : box;
  }
  if (!reach) return false;
  const Box box = reach->clipped(view);
  const Grid grid{{box.min_x, box.min_y},
                  cell,
                  int((box.max_x - box.min_x) / cell) + 1,
                  int((box.max_y - box.min_y) / cell) + 1};
  int64_t left = cells_within({part.paths.data(), 1}, grid);
  for (const Path* hole : holes) left -= cells_within({hole, 1}, grid);
  return left != cells_within(part.paths, grid);
}

// Each ring by itself.
Figure clipped(std::span<const Path> rings, GeometryType type, const Box& view) {
  Figure figure;
  for (const Path& ring : rings) figure.parts.push_back({type, {ring}, {}});
  clip(figure, view);
  return figure;
}

std::vector<Geometry> as_searches_read(std::span<const Path> rings, const Box& view) {
  const Figure outline = clipped(rings.first(1), GeometryType::polygon, view);
  const Figure edges = clipped(rings, GeometryType::line_string, view);
  if (outline.empty() && edges.empty()) return {};
  Box box = (outline.empty() ? edges : outline).bounds();
  if (!edges.empty()) box = box.merged(edges.bounds());
  constexpr double kFinest = 4;  // A tile may have thousands of them.
  Raster raster(grid_around(box, kFinest));
  for (const Geometry& piece : outline.parts) raster.add(piece);
  for (const Geometry& hole : clipped(rings.subspan(1), GeometryType::polygon, view).parts)
    raster.remove(hole);
  for (const Geometry& line : edges.parts) raster.add_edges(line);
  return std::move(raster).polygons();
}

}  // namespace

void for_each_run_within(std::span<const Path> rings, const Grid& grid,
                         FunctionRef<void(int, int, int)> visit) {
  const auto next_middle = [&](double units, int cells) {
    return static_cast<int>(std::clamp<double>(std::ceil(units / grid.cell - 0.5), 0, cells));
  };
  const auto next_row = [&](double y) { return next_middle(y - grid.corner.y, grid.rows); };
  int top = grid.rows, bottom = 0;
  for (const Path& ring : rings) {
    const Box box = bounds_of(ring);
    top = std::min(top, next_row(box.min_y));
    bottom = std::max(bottom, next_row(box.max_y));
  }
  if (top >= bottom) return;
  const size_t width = grid.columns + 1;
  boost::dynamic_bitset<> crossed(width * (bottom - top));  // Each row has an even number.
  spend(kStep * crossed.num_blocks());
  for (const Path& ring : rings) {
    for (size_t i = 0; i < ring.size(); ++i) {
      const auto [from, to] = std::ranges::minmax({ring[i], ring[(i + 1) % ring.size()]}, {}, &Vertex::y);
      const int first = next_row(from.y), end = next_row(to.y);
      spend(kStep * (end - first + 1));
      for (int row = first; row < end; ++row) {
        const double share = (grid.corner.y + (row + 0.5) * grid.cell - from.y) / (to.y - from.y);
        const double east = from.x + (to.x - from.x) * share - grid.corner.x;
        crossed.flip(width * (row - top) + next_middle(east, grid.columns));
      }
    }
  }
  for (size_t first = crossed.find_first(); first < crossed.size();) {
    const size_t end = crossed.find_next(first);
    visit(top + int(first / width), int(first % width), int(end % width) - 1);
    first = crossed.find_next(end);
  }
}

void rasterize(Figure& polygons) {
  Raster raster(grid_around(polygons.bounds()));
  for (const Geometry& polygon : polygons.parts) raster.add(polygon);
  polygons.parts = std::move(raster).polygons();
}

bool has_stray_holes(const Figure& figure, const Box& view) {
  return std::ranges::any_of(figure.parts, [&](const Geometry& part) { return has_stray_holes(part, view); });
}

void settle_stray_holes(Figure& figure, const Box& view) {
  std::vector<Geometry> settled;
  std::erase_if(figure.parts, [&](const Geometry& part) {
    if (!has_stray_holes(part, view)) return false;
    std::ranges::move(as_searches_read(part.paths, view), std::back_inserter(settled));
    return true;
  });
  std::ranges::move(settled, std::back_inserter(figure.parts));
}

}  // namespace varde::tile
