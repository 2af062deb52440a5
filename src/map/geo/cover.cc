#include "map/geo/cover.h"

#include <bit>

#include "map/geo/exact.h"

namespace varde {
namespace {

uint32_t column_mask(const GridBox& cells) { return (~0U << cells.min_x) & (~0U >> (31 - cells.max_x)); }

// Visits each run of set bits as cells of the given row.
template <class Visit>
void for_each_run(uint32_t bits, uint32_t row, const Visit& visit) {
  while (bits != 0) {
    const uint32_t first = std::countr_zero(bits);
    const GridBox run{first, row, first + std::countr_one(bits >> first) - 1, row};
    visit(run);
    bits &= ~column_mask(run);
  }
}

Vertex middle(const GridBox& points) {
  const Box box = from_grid(points);
  return {box.min_x / 2 + box.max_x / 2, box.min_y / 2 + box.max_y / 2};
}

}  // namespace

Cover Cover::of(const Geometry& geometry, const GridBox& box) {
  Cover cover(box, {});
  for_each_primitive(geometry, [&](const Geometry& primitive) {
    for (const Path& path : primitive.paths) {
      for (size_t i = 0; i < path.size(); ++i) {
        const Vertex& from = path[i == 0 ? 0 : i - 1];
        cover.mark_segment(from, path[i], cover.cells_of(to_grid(envelope(from, path[i]))));
      }
    }
  });
  cover.mark_interiors(geometry);
  return cover;
}

void Cover::for_each_box(FunctionRef<void(const GridBox&)> visit) const {
  for (uint32_t row = 0; row < kSide; ++row) {
    for_each_run(rows_[row], row, [&](const GridBox& run) { visit(points_of(run)); });
  }
}

std::optional<Key> Cover::first_key_in(const GridBox& area) const {
  if (!box_.touches(area)) return std::nullopt;
  const GridBox cells = cells_of(box_.clipped(area));
  Key first = kEndKey;
  for (uint32_t row = cells.min_y; row <= cells.max_y; ++row) {
    if (const uint32_t bits = rows_[row] & column_mask(cells); bits != 0) {
      const uint32_t column = std::countr_zero(bits);
      first = std::min(first, first_key(points_of({column, row, column, row}).clipped(area)));
    }
  }
  return first == kEndKey ? std::nullopt : std::optional(first);
}

GridBox Cover::cells_of(const GridBox& points) const {
  return {(points.min_x - box_.min_x) / cell_width_, (points.min_y - box_.min_y) / cell_height_,
          (points.max_x - box_.min_x) / cell_width_, (points.max_y - box_.min_y) / cell_height_};
}

GridBox Cover::points_of(const GridBox& cells) const {
  return box_.clipped({box_.min_x + cells.min_x * cell_width_, box_.min_y + cells.min_y * cell_height_,
                       box_.min_x + (cells.max_x + 1) * cell_width_ - 1,
                       box_.min_y + (cells.max_y + 1) * cell_height_ - 1});
}

// By halving, so that a long segment costs the cells along it and not all those in its envelope.
void Cover::mark_segment(const Vertex& from, const Vertex& to, const GridBox& cells) {
  uint32_t set_in_all = ~0U;
  for (uint32_t row = cells.min_y; row <= cells.max_y; ++row) set_in_all &= rows_[row];
  if ((column_mask(cells) & ~set_in_all) == 0) return;
  if (--tests_left_ > 0 && !segment_touches(from, to, from_grid(points_of(cells)))) return;
  GridBox low = cells, high = cells;
  if (cells.max_x - cells.min_x > cells.max_y - cells.min_y) {
    high.min_x = (low.max_x = (cells.min_x + cells.max_x) / 2) + 1;
  } else if (cells.max_y > cells.min_y) {
    high.min_y = (low.max_y = (cells.min_y + cells.max_y) / 2) + 1;
  } else {
    rows_[cells.min_y] |= column_mask(cells);
    return;
  }
  mark_segment(from, to, low);
  mark_segment(from, to, high);
}

// No boundary enters a run of clear cells, so one point tells whether all of it is inside a polygon.
void Cover::mark_interiors(const Geometry& geometry) {
  const GridBox cells = cells_of(box_);
  for (uint32_t row = 0; row <= cells.max_y; ++row) {
    for_each_run(~rows_[row] & column_mask(cells), row, [&](const GridBox& run) {
      if (in_polygon(geometry, middle(points_of(run)))) rows_[row] |= column_mask(run);
    });
  }
}

}  // namespace varde
