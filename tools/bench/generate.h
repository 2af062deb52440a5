// Streams a synthetic map to a file or into a cluster.
#pragma once

#include "bench/map.h"
#include "client/client.h"

namespace varde::bench {

// One of several processes that share a job.
struct Part {
  uint32_t index = 0, count = 1;
};

// A square of blocks: the unit in which a map is generated.
struct Tile {
  Key key = 0;
  const Town* town = nullptr;
  uint32_t column = 0, row = 0, side = 0;

  void for_each_number(const Map& map, FunctionRef<void(uint64_t)> visit) const;
};

// In key order. The parts' tiles together hold each feature once.
std::vector<Tile> tiles_of(const Map& map, Part part);

// As newline-delimited GeoJSON, the same whatever the number of threads.
Status write_map(const Map& map, Part part, unsigned threads, const std::string& path);
// Loading the same map again finishes an interrupted load, while the cluster remembers retry keys.
Status load_map(const Map& map, Part part, unsigned threads, const ClientOptions& cluster, bool split_first);

}  // namespace varde::bench
