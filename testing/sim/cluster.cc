#include "sim/cluster.h"

#include <simdjson.h>
#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "check/user.h"

namespace varde::sim {
namespace {

constexpr std::string_view kRootToken = "root.simulated";
constexpr NodeId kClientsNode = 100'000;

std::string peer_address(NodeId node) { return fmt::format("node{}.test:7401", node); }

std::vector<NodeAddress> first_nodes(size_t count) {
  std::vector<NodeAddress> nodes;
  for (NodeId id = 1; id <= count; ++id) nodes.push_back({id, peer_address(id)});
  return nodes;
}

Survey parse_survey(const std::string& body) {
  simdjson::dom::parser parser;
  const simdjson::dom::element cluster = parser.parse(body);
  Survey survey{.from_the_catalogue = !cluster["catalogue"]["trouble"].is_string(),
                .moves = cluster["moves"]};
  for (const uint64_t replica : cluster["catalogue"]["replicas"].get_array())
    survey.catalogue.insert(replica);
  for (const simdjson::dom::element node : cluster["nodes"].get_array()) {
    const auto id = static_cast<NodeId>(uint64_t(node["id"]));
    if (bool(node["up"])) survey.up.insert(id);
    if (bool(node["draining"]) && uint64_t(node["replicas"]) == 0 && !survey.catalogue.contains(id))
      survey.drained.insert(id);
    survey.staying += bool(node["draining"]) ? 0 : 1;
    survey.waiting += uint64_t(node["waiting"]);
  }
  for (const simdjson::dom::element shard : cluster["shards"].get_array()) {
    ShardState& state = survey.shards.emplace_back(
        ShardState{.id = shard["id"],
                   .on_map = !shard["bbox"].is_null(),
                   .leader = shard["leader"].is_null() ? 0 : static_cast<NodeId>(uint64_t(shard["leader"])),
                   .old_versions = shard["oldVersions"],
                   .prepared = shard["prepared"]});
    for (const uint64_t replica : shard["replicas"].get_array()) state.replicas.push_back(replica);
  }
  return survey;
}

}  // namespace

Key key_at(std::pair<int32_t, int32_t> lattice_point) {
  return key_of(
      {to_grid(check::longitude(lattice_point.first)), to_grid(check::latitude(lattice_point.second))});
}

HttpRequest split_request(const std::vector<Key>& keys) {
  return check::post("/cluster/splits", fmt::format(R"({{"keys":["{:016x}"]}})", fmt::join(keys, R"(",")")));
}

HttpRequest draw_splits(Random& random) {
  std::vector<Key> keys{off_map_key(random.next())};
  const auto step = [&] { return static_cast<int32_t>(random.below(32)); };
  while (keys.size() < 4) keys.push_back(key_at({step(), step()}));
  return split_request(keys);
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
                    .zone = fmt::format("zone{}", options_.zone_of(id)),
                    .memory_bytes = options_.memory_bytes,
                    .largest_commit = options_.largest_commit,
                    .replicas = ReplicaOptions{.memory_bytes = options_.memory_bytes / 4,
                                               .log_bytes = options_.memory_bytes,
                                               .reserve_bytes = 16 << 10}};
  config.replicas->snapshot_bytes_per_second /= world_.thinning;
  config.replicas->scrub_bytes_per_second /= world_.thinning;
  if (options_.accounts) config.access = {hash128(kRootToken), [](std::string_view) { return std::nullopt; }};
  config.seeds = first_nodes(options_.nodes);
  if (id <= options_.nodes) config.release = options_.release;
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
  if (options_.accounts && find_header(request.headers, "authorization").empty())
    request.headers.emplace_back("authorization", fmt::format("Bearer {}", kRootToken));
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

Result<HttpResponse> Cluster::call(NodeId node, HttpRequest request, const Meanwhile& meanwhile) {
  Scope scope;
  const auto reply = start(clients_, scope, send(node - 1, std::move(request), 15s));
  if (meanwhile) meanwhile();
  return *world_.run(reply);
}

void Cluster::introduce(NodeId id) { node(id).brief({first_nodes(nodes())}); }

Task<std::optional<Survey>> Cluster::survey(NodeId asking, Duration timeout) {
  const Result<HttpResponse> status = co_await send(asking - 1, check::get("/cluster"), timeout);
  if (!status || status->status != 200) co_return std::nullopt;
  co_return parse_survey(status->body);
}

std::vector<ShardState> Cluster::shards(NodeId asking) {
  return run(survey(asking, 15s))->value_or(Survey{}).shards;
}

}  // namespace varde::sim
