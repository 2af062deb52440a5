// The parts of feature.h that look at coordinates.
#include "map/feature/layout.h"
#include "map/feature/packed_geometry.h"

namespace varde {

Geometry Feature::geometry() const {
  if ((layout::flags(*this) & layout::kNote) != 0) return {};
  Result<Geometry> geometry = packed::unpack(layout::split(*this).shape.geometry);
  return geometry && check_shape(*geometry) ? *std::move(geometry) : Geometry();
}

Key Feature::birthplace() const {
  return packed::birthplace(layout::split(*this).shape.geometry).value_or(id().home);
}

bool Feature::intersects(const Box& box) const { return intersects(box, to_grid(box)); }

// A strict inequality on the grid holds for the coordinates too.
bool Feature::intersects(const Box& exact, const GridBox& grid) const {
  const GridBox own = box();
  if (!own.touches(grid)) return false;
  const uint8_t flags = layout::flags(*this);
  if ((flags & layout::kHasGeometry) == 0) return (flags & layout::kNote) != 0;
  // As numbers, since no branch could guess which side of the box a feature is on.
  const int within_x = int{grid.min_x < own.min_x} & int{own.max_x < grid.max_x};
  const int within_y = int{grid.min_y < own.min_y} & int{own.max_y < grid.max_y};
  if (within_x + within_y == 2) return true;
  const BytesView geometry = layout::split(*this).shape.geometry;
  // An unbroken path between two opposite sides of the box cannot pass it by.
  const int across_x = within_y + int{grid.min_x < own.max_x} + int{own.min_x < grid.max_x};
  const int across_y = within_x + int{grid.min_y < own.max_y} + int{own.min_y < grid.max_y};
  const bool straddles = std::max(across_x, across_y) == 3;
  if (straddles && packed::is_one_path(geometry)) return true;
  if (!packed::is_sound(geometry)) return true;  // So that a search fails on it, and does not leave it out.
  if ((flags & layout::kHasCover) != 0 && !first_key_in(grid)) return false;
  return packed::intersects(geometry, exact);
}

Result<Bytes> layout::join_with_geometry(Sections sections, const Geometry& geometry, bool within_limit) {
  TRY(check_shape(geometry));
  const Bytes bytes = packed::pack(geometry);
  Bytes cover;
  sections.shape = {.geometry = bytes};
  if (const std::optional<Box> box = envelope(geometry)) {
    const GridBox grid = to_grid(*box);
    if (Cover::pays_off(grid)) put_fixed(cover, Cover::of(geometry, grid).rows());
    sections.shape = {grid, cover, bytes};
  }
  return within_limit ? join_within_limit(sections) : join(sections);
}

Result<Bytes> with_geometry(Feature feature, const Geometry& geometry) {
  return layout::join_with_geometry(layout::split(feature), geometry);
}

Result<Bytes> shown_with_geometry(Feature feature, const Geometry& geometry) {
  return layout::join_with_geometry(layout::split(feature), geometry, /*within_limit=*/false);
}

}  // namespace varde
