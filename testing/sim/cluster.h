// A whole cluster in a simulated world, and the clients' way into it.
#pragma once

#include <deque>

#include "check/gateway.h"
#include "sim/sim_node.h"
#include "sim/world_log.h"

namespace varde::sim {

struct ClusterOptions {
  uint32_t nodes = 3;
  uint8_t lanes = 1;
  uint32_t zones = 1;
  Settings settings;
  uint64_t memory_bytes = 64 << 20;
  size_t largest_commit = kLargestCommit;
  Release release = HostConfig().release;  // Of the first nodes. Those that join later are up to date.
  bool accounts = false;  // A request without a token is then sent with the built-in admin's.

  [[nodiscard]] uint32_t zone_of(NodeId node) const { return node % zones; }
};

struct ShardState {
  GroupId id = 0;
  bool on_map = false;
  NodeId leader = 0;
  uint64_t old_versions = 0, prepared = 0;
  std::vector<NodeId> replicas;
};

// What /cluster says.
struct Survey {
  bool from_the_catalogue = false;  // Otherwise from the node's cache.
  std::vector<ShardState> shards;
  std::set<NodeId> catalogue, up;
  std::set<NodeId> drained;  // Draining, and rid of every replica.
  uint64_t waiting = 0, moves = 0;
  size_t staying = 0;  // Nodes that are not draining.
};

// Runs once a request is on its way, and may itself run the world.
using Meanwhile = std::function<void()>;

Key key_at(std::pair<int32_t, int32_t> lattice_point);
HttpRequest split_request(const std::vector<Key>& keys);
HttpRequest draw_splits(Random& random);  // Cuts the map into small shards, which soon merge again.

class Cluster final : public check::Gateway {
 public:
  Cluster(World& world, ClusterOptions options);

  [[nodiscard]] size_t nodes() const override { return nodes_.size(); }
  [[nodiscard]] Duration now() const override { return world_.now(); }
  Task<> sleep(Duration duration) override { return varde::sleep(clients_, duration); }
  Task<Result<HttpResponse>> send(size_t node, HttpRequest request, Duration timeout) override;

  World& world() { return world_; }
  SimEnv& clients() { return clients_; }
  [[nodiscard]] const ClusterOptions& options() const { return options_; }
  SimNode& node(NodeId id) { return nodes_[id - 1]; }
  SimNode& add_node();        // With the next id. It joins by itself.
  void introduce(NodeId id);  // From its next start, it is told of every node that there is now.
  Task<std::optional<Survey>> survey(NodeId asking, Duration timeout);
  [[nodiscard]] const std::vector<check::Violation>& complaints() const { return complaints_; }

  // These run the world until they have their answer.
  template <class T>
  std::optional<T> run(Task<T> task, Duration limit = 10min) {
    return world_.run(clients_, std::move(task), limit);
  }
  Result<HttpResponse> call(NodeId node, HttpRequest request, const Meanwhile& meanwhile = {});
  std::vector<ShardState> shards(NodeId asking);

 private:
  World& world_;
  WorldLog log_{world_};
  SimEnv& clients_;
  ClusterOptions options_;
  std::vector<check::Violation> complaints_;
  std::deque<SimNode> nodes_;
};

}  // namespace varde::sim
