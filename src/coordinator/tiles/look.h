#pragma once

#include "map/geo/projection.h"
#include "map/tile/tile_id.h"

namespace varde {

// What a tile shows of a collection.
struct Look {
  CollectionId collection = 0;
  uint32_t storage = kWgs84;
  std::string layer;   // The name that it has in the tile.
  std::string filter;  // CQL2 text, whose places are in CRS84.
  // Sorted. If they are absent, a detailed tile has all properties, and a picture none.
  std::optional<std::vector<std::string>> fields;
  auto operator<=>(const Look&) const = default;
};

}  // namespace varde
