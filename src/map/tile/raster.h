// Polygons on a grid of cells. That needs no valid input, and its cost does not grow with how tangled they
// are. These functions spend(): see allowance.h.
#pragma once

#include "base/function_ref.h"
#include "map/tile/figure.h"

namespace varde::tile {

struct Grid {
  Vertex corner;
  double cell = 1;
  int columns = 0, rows = 0;
};

// Calls visit(row, first, last) for the cells whose middles lie within an odd number of the rings.
void for_each_run_within(const std::vector<Path>& rings, const Grid& grid,
                         FunctionRef<void(int, int, int)> visit);

// Replaces them with valid polygons in whole units, made of the cells that they touch. A cell is a unit, or
// about a thousandth of their box.
void rasterize(Figure& polygons);

}  // namespace varde::tile
