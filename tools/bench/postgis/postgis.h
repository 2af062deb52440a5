// The mix against PostGIS, with the table and procedure of scripts/bench/postgis.sql.
#pragma once

#include "bench/target.h"

namespace varde::bench::postgis {

struct Server {
  std::string address;     // A libpq connection string.
  size_t connections = 4;  // Per thread for searches, and as many for fixes.
  bool geojson = false;
  std::string search_isolation = "repeatable read";
};

// Copies the map into the empty table.
Status copy_map(const Map& map, const std::string& address, unsigned threads);

// PostgreSQL gives no commit timestamps, so these record no writes, and their samples can be checked only
// on a map that was never edited. They run no long edits.
TargetFactory targets(const Map& map, const Server& server);

Bytes to_ewkb(const Geometry& geometry);  // Of a line or a polygon, in EPSG:4326.

}  // namespace varde::bench::postgis
