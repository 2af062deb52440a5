#include "sim/cluster.h"

#include <simdjson.h>
#include <spdlog/spdlog.h>

#include "check/user.h"

namespace varde::sim {
namespace {

constexpr NodeId kClientsNode = 100'000;

std::string peer_address(NodeId node) { return fmt::format("node{}.test:7401", node); }

}  // namespace

Key key_at(std::pair<int32_t, int32_t> lattice_point) {
  return key_of(
      {to_grid(check::longitude(lattice_point.first)), to_grid(check::latitude(lattice_point.second))});
}

HttpRequest split_request(const std::vector<Key>& keys) {
  return check::post("/cluster/splits", fmt::format(R"({{"keys":["{:016x}"]}})", fmt::join(keys, R"(",")")));
}

Cluster::Cluster(World& world, ClusterOptions options)
    : world_(world), clients_(world.host(host_id(kClientsNode, 0))), options_(options) {
  world.addresses_needed = true;
  while (nodes_.size() < options.nodes) add_node();
}

SimNode& Cluster::add_node() {
  const NodeId id = nodes_.size() + 1;
  HostConfig config{.id = host_id(id, 0),
                    .lanes = options_.lanes,
                    .url = fmt::format("http://node{}.test:7400", id),
                    .peer_address = peer_address(id),
                    .zone = fmt::format("zone{}", id % options_.zones),
                    .memory_bytes = options_.memory_bytes,
                    .replicas = ReplicaOptions{.memory_bytes = options_.memory_bytes / 4,
                                               .log_bytes = options_.memory_bytes,
                                               .reserve_bytes = 16 << 10}};
  for (NodeId seed = 1; seed <= options_.nodes; ++seed) config.seeds.push_back({seed, peer_address(seed)});
  const std::vector<NodeId> founders =
      options_.nodes < 3 ? std::vector<NodeId>{1} : std::vector<NodeId>{1, 2, 3};
  if (id <= founders.size())
    config.founding = {founders, options_.settings, "the secret of a simulated cluster"};
  return nodes_.emplace_back(world_, std::move(config), complaints_);
}

Task<Result<HttpResponse>> Cluster::send(size_t node, HttpRequest request, Duration timeout) {
  const uint64_t number = world_.events();
  spdlog::debug("#{} to node {}: {} {} {}", number, node + 1, request.method, request.target, request.body);
  request.headers.emplace_back("host", fmt::format("node{}.test:7400", node + 1));
  const Future<Result<HttpResponse>> reply(clients_);
  // A keyed try that its client will abandon may arrive after the next one has been answered.
  const bool straggles = timeout < 10ms && !find_header(request.headers, "idempotency-key").empty();
  world_.after(straggles ? world_.random().between(0ms, 1000ms) : kClientLatency,
               [this, node, request = std::move(request), reply]() mutable {
                 nodes_[node].serve(std::move(request), reply);
               });
  Result<HttpResponse> response =
      co_await within(clients_, timeout, reply, Error{Errc::outcome_unknown, "timed out"});
  spdlog::debug("#{} got {} {}", number, response ? response->status : 0,
                response ? response->body : response.error().detail);
  co_return response;
}

Result<HttpResponse> Cluster::call(NodeId node, HttpRequest request) {
  return *run(send(node - 1, std::move(request), 15s));
}

std::vector<ShardState> Cluster::shards(NodeId asking) {
  std::vector<ShardState> shards;
  const Result<HttpResponse> status = call(asking, {"GET", "/cluster"});
  if (!status || status->status != 200) return shards;
  simdjson::dom::parser parser;
  for (const simdjson::dom::element shard : parser.parse(status->body)["shards"].get_array()) {
    shards.push_back(
        {.id = shard["id"],
         .on_map = !shard["bbox"].is_null(),
         .leader = shard["leader"].is_null() ? 0 : static_cast<NodeId>(uint64_t(shard["leader"])),
         .old_versions = shard["oldVersions"],
         .prepared = shard["prepared"]});
    for (const uint64_t replica : shard["replicas"].get_array()) shards.back().replicas.push_back(replica);
  }
  return shards;
}

}  // namespace varde::sim
