// Polygons on a grid of cells. That needs no valid input, and its cost does not grow with how tangled they
// are. These functions spend(): see allowance.h.
#pragma once

#include <span>

#include "base/function_ref.h"
#include "map/tile/figure.h"

namespace varde::tile {

struct Grid {
  Vertex corner;
  double cell = 1;
  int columns = 0, rows = 0;
};

// Calls visit(row, first, last) for the cells whose middles lie within an odd number of the rings.
void for_each_run_within(std::span<const Path> rings, const Grid& grid,
                         FunctionRef<void(int, int, int)> visit);

// Replaces them with valid polygons in whole units, made of the cells that they touch. A cell is a unit, or
// about a thousandth of their box.
void rasterize(Figure& polygons);

// A search takes what lies within the outline and in no hole. Clipping and drawing take what lies within an
// odd number of rings, which is the same unless a hole strays: out of the outline, or into another hole.
bool has_stray_holes(const Figure& figure, const Box& view);  // Visibly, in any units.
// Replaces each such polygon with the cells of the view that a search would find it in.
void settle_stray_holes(Figure& figure, const Box& view);

}  // namespace varde::tile
