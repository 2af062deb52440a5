// A simulated cluster for scripted tests, which take one step at a time and choose the node for each.
#pragma once

#include "check/user.h"
#include "sim/cluster.h"

namespace varde::sim {

// The map is cut into this many shards, side by side. Town i lies in shard i, and the river crosses them all.
inline constexpr int32_t kTowns = 5;
constexpr check::Area town(int32_t index) { return {16 * index, 0, 16 * index + 6, 6}; }
inline constexpr check::Area kValley{0, 0, 16 * kTowns, 10};

check::Write house_in(const check::Area& area);
check::Write river();

struct Answered {
  int status = 0;  // Zero if no reply came.
  check::Document document;
  std::string body;
};

class Stage {
 public:
  // Returns when the roads collection exists and the towns' shards have spread.
  explicit Stage(ClusterOptions options = {}, uint64_t seed = 1);

  Answered ask(NodeId node, HttpRequest request, const Meanwhile& meanwhile = {});
  Answered search(NodeId node, const check::Area& area, const std::string& more_query = {});
  Answered commit(NodeId node, const std::vector<check::Write>& writes,
                  const std::vector<std::string>& receipts = {}, const Meanwhile& meanwhile = {});
  std::string open_workspace();  // Returns its path.
  // How long it takes until a search of the area, and an insert that rests on it, succeed. A minute at most.
  Duration time_until_writable(NodeId node, const check::Area& area);
  void split_at(int32_t x, int32_t y);
  ShardState shard_of(int32_t town_index, NodeId asking = 1);
  void for_each_env(FunctionRef<void(SimEnv&)> visit);

  World world;
  Cluster cluster;
};

}  // namespace varde::sim
