// Nodes may have different versions of PROJ, and different grids. So that all put a point in the same place,
// a collection records how its coordinates are converted, and every node follows that or refuses.
#pragma once

#include <map>

#include "base/format.h"
#include "base/result.h"
#include "base/types.h"

namespace varde {

struct FixedConversion {
  uint32_t epsg = 0;
  Bytes recipe;  // Encoded: see recipe.h.
  bool operator==(const FixedConversion&) const = default;

  // False for WGS 84 and Web Mercator, where PROJ has no choice.
  static bool is_needed_for(uint32_t epsg);
  // What this node's PROJ would do if left to itself. It can take a second.
  static Result<FixedConversion> chosen_here(uint32_t epsg);
  [[nodiscard]] bool is_well_formed() const;
};

// From now on the whole process converts these systems by these recipes, and any other as its PROJ chooses.
// Each host tells what its catalogue has, and the newest edition counts. A Projection that exists stays as it
// is.
void follow_recipes(uint64_t edition, std::map<uint32_t, Bytes> recipes);
// Rises when those change. Whatever keeps a Projection, or its results, beyond one request must heed it.
uint64_t changes_of_recipes();

// Why this process cannot follow one of them, or empty.
std::string trouble_with_recipes();

}  // namespace varde
