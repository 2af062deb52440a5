// OGC API - Tiles, in WebMercatorQuad, as Mapbox vector tiles.
#pragma once

#include "api/http/call.h"

namespace varde::api {

inline constexpr std::string_view kVectorTile = "application/vnd.mapbox-vector-tile";

Reply get_tile(Call& call);

// api/tiles/tilesets.cc
Reply list_tilesets(Call& call);
Reply get_tileset(Call& call);
Reply list_tile_matrix_sets(Call& call);
Reply get_tile_matrix_set(Call& call);

}  // namespace varde::api
