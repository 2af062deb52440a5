// A sample of one of the benchmark's maps: a building from every few blocks.
#pragma once

#include "bench/map.h"
#include "sim/cluster.h"

namespace varde::sim {

class ThinMap {
 public:
  ThinMap(bench::MapSpec spec, uint64_t thinning);

  [[nodiscard]] const bench::Map& whole() const { return map_; }
  // Cuts shards as a loader would, waits for them to spread, and stores the sample.
  Status load(Cluster& cluster, uint64_t shard_features) const;
  [[nodiscard]] Box building_near(uint64_t block) const;  // Of one that is stored.

 private:
  [[nodiscard]] uint64_t size() const { return map_.spec().features / thinning_; }
  [[nodiscard]] Bytes feature(uint64_t index) const;

  bench::Map map_;
  uint64_t thinning_;
};

HttpRequest binary_transaction(Bytes body, std::string retry_key);

}  // namespace varde::sim
