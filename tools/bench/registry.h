// A small collection beside a synthetic map, which says what map it is and which runs have edited it.
#pragma once

#include "bench/map.h"
#include "client/client.h"

namespace varde::bench {

inline constexpr std::string_view kCollection = "nordkart";

struct Registry {
  std::optional<MapSpec> map;
  std::vector<uint64_t> runs;
};

Async<Result<Registry>> read_registry(Client& client);
// Fails if the cluster holds another map.
Async<Status> register_map(Client& client, MapSpec map);
// Before the run's first write.
Async<Status> register_run(Client& client, uint64_t run);

}  // namespace varde::bench
