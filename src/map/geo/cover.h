// Where in its box a wide geometry lies: a bitmap of 32 by 32 equal cells over the box.
#pragma once

#include <array>

#include "base/function_ref.h"
#include "map/geo/geometry.h"

namespace varde {

// Invariant: if the geometry intersects a Box, a set cell touches to_grid() of that Box.
class Cover {
 public:
  static constexpr uint32_t kSide = 32;
  using Rows = std::array<uint32_t, kSide>;  // From the south. Bit 0 is the western cell.

  // Whether a box is wide enough, at about 3 km, for a geometry to miss whole shards within it.
  static bool pays_off(const GridBox& box) {
    return std::max(box.max_x - box.min_x, box.max_y - box.min_y) >= 1U << 16;
  }
  // `box` is to_grid() of the geometry's envelope.
  static Cover of(const Geometry& geometry, const GridBox& box);
  Cover(const GridBox& box, const Rows& rows)
      : box_(box),
        cell_width_((box.max_x - box.min_x) / kSide + 1),
        cell_height_((box.max_y - box.min_y) / kSide + 1),
        rows_(rows) {}

  [[nodiscard]] const Rows& rows() const { return rows_; }
  void for_each_box(FunctionRef<void(const GridBox&)> visit) const;
  [[nodiscard]] std::optional<Key> first_key_in(const GridBox& area) const;

 private:
  // Between grid points, which must be inside the box, and cells, as columns and rows.
  [[nodiscard]] GridBox cells_of(const GridBox& points) const;
  [[nodiscard]] GridBox points_of(const GridBox& cells) const;

  void mark_segment(const Vertex& from, const Vertex& to, const GridBox& cells);
  void mark_interiors(const Geometry& geometry);

  GridBox box_;
  uint32_t cell_width_;
  uint32_t cell_height_;
  Rows rows_;
  int tests_left_ = 100'000;  // After that a segment marks its whole envelope, which bounds the time.
};

}  // namespace varde
