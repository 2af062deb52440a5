#include "catalog/state/node_commands.h"

#include <algorithm>

#include "catalog/state/arrivals.h"
#include "catalog/state/history_horizons.h"

namespace varde::catalog {
namespace {

constexpr size_t kMostRemovedPlaces = 256;

uint32_t active_nodes(const CatalogState& state) {
  return static_cast<uint32_t>(std::ranges::count_if(
      state.nodes, [](const auto& node) { return node.second.state == NodeInfo::State::active; }));
}

Result<NodeInfo*> find_node(CatalogState& state, NodeId id) {
  const auto found = state.nodes.find(id);
  if (found == state.nodes.end()) return fail(Errc::not_found, "there is no node {}", id);
  return &found->second;
}

Status check_dispensable(const CatalogState& state, const NodeInfo& node) {
  if (node.state != NodeInfo::State::active || active_nodes(state) > replica_count(state)) return Done{};
  return fail(Errc::unprocessable, "too few nodes would be left for {} replicas; add a node first",
              replica_count(state));
}

uint32_t replicas_among(const CatalogState& state, uint32_t nodes) {
  const uint32_t possible = std::clamp(nodes, 1U, std::max(state.view.settings.replicas, 1U));
  return possible % 2 == 1 || (possible == 2 && state.shared) ? possible : possible - 1;
}

// Its successor may have raised the number of replicas that are due, which a dead node does not supply. Three
// survive as many more failures as five with one dead.
bool is_dispensable_when_down(const CatalogState& state) {
  const uint32_t others = active_nodes(state) - 1, kept = replicas_among(state, others);
  const auto is_met = [&](const auto& cell) { return cell.second.shard.replicas.size() <= kept; };
  return others > 0 && (kept >= 3 || (state.catalog_replicas.size() <= kept &&
                                      std::ranges::all_of(state.shards.cells(), is_met)));
}

// A machine that joins again under a new id keeps its certificate.
void revoke_if_unused(CatalogState& state, CertificateId certificate) {
  const auto shows_it = [&](const auto& node) { return node.second.certificate == certificate; };
  if (certificate != 0 && std::ranges::none_of(state.nodes, shows_it))
    state.view.barred.certificates.insert(certificate);
}

// A node that is down counts too, since it may come back as it was.
void raise_format(CatalogState& state) {
  Format least = UINT8_MAX;
  for (const auto& [id, node] : state.nodes) least = std::min(least, node.release.format);
  if (state.nodes.empty()) return;
  if (state.view.format < kHistoryFormat && least >= kHistoryFormat) begin_stamping(state);
  if (state.view.format < kResiduesFormat && least >= kResiduesFormat) begin_residues(state);
  // No node of 0.3.0 has made a record of a keyed write in a new cluster.
  if (state.view.format < 3 && least >= 4 && state.last_collection == 0)
    state.view.definitions.old_keys_until = kNever;
  state.view.format = std::max(state.view.format, least);
}

bool is_replicated(const CatalogState& state) {
  const auto spans_nodes = [](const std::vector<HostId>& hosts) {
    return std::ranges::any_of(hosts, [&](HostId host) { return node_of(host) != node_of(hosts.front()); });
  };
  return spans_nodes(state.catalog_replicas) &&
         std::ranges::all_of(state.shards.cells(),
                             [&](const auto& cell) { return spans_nodes(cell.second.shard.replicas); });
}

// An override may tear the commits of their moment. An archive's base has no lifetime, and ends with its
// chain.
void end_backups(CatalogState& state) {
  if (state.view.format < kDatedArchiveFormat) return;
  std::set<uint64_t> backups;
  for (const auto& [at, pin] : state.view.pins) {
    if (pin.kind == Pin::Kind::backup && pin.lifetime > 0s) backups.insert(pin.owner);
  }
  for (const uint64_t backup : backups) release_pins(state, Pin::Kind::backup, backup);
}

}  // namespace

Result<uint64_t> run(CatalogState& state, const command::AdmitNode& /*admit*/) {
  if (state.last_node >= kMaxNodeId) return Error{Errc::too_large, "the cluster has used up its node ids"};
  return ++state.last_node;
}

Result<uint64_t> run(CatalogState& state, const command::DrainNode& drain) {
  NodeInfo& node = *TRY(find_node(state, drain.node));
  if (drain.drain && !(drain.down && is_dispensable_when_down(state))) TRY(check_dispensable(state, node));
  node.state = drain.drain ? NodeInfo::State::draining : NodeInfo::State::active;
  return 0;
}

Result<uint64_t> run(CatalogState& state, const command::RemoveNode& remove) {
  const NodeInfo& node = *TRY(find_node(state, remove.node));
  if (const size_t held = replicas_on(state, remove.node); held > 0)
    return fail(Errc::conflict, "node {} still has {} replicas; drain it first", remove.node, held);
  TRY(check_dispensable(state, node));
  if (state.view.format >= 3 && !node.peer_address.empty()) {
    auto& places = state.view.barred.places;
    if (places.size() == kMostRemovedPlaces) places.erase(places.begin());
    places[remove.node] = {node.url, node.peer_address};
  }
  revoke_if_unused(state, state.nodes.extract(remove.node).mapped().certificate);
  state.view.barred.nodes.insert(remove.node);
  raise_format(state);
  return 0;
}

Result<uint64_t> run(CatalogState& state, const command::Observe& observe) {
  for (NodeInfo node : observe.nodes) {
    if (state.view.barred.covers(node.id, node.certificate) || node.release.format < state.view.format)
      continue;
    NodeInfo& known = state.nodes[node.id];
    node.state = known.state;
    revoke_if_unused(state, std::exchange(known, std::move(node)).certificate);
    state.last_node = std::max(state.last_node, known.id);
  }
  if (!observe.nodes.empty()) raise_format(state);
  for (const ShardInfo& shard : observe.shards) state.shards.learn(shard);
  if (!observe.catalog_replicas.empty()) {
    state.catalog_replicas = observe.catalog_replicas;
    state.catalog_version = observe.catalog_version;
  }
  state.view.forming = state.view.forming && !is_replicated(state);
  for (const uint64_t name : observe.overrides) {
    if (state.view.history.overrides.emplace(name, false).second) end_backups(state);
  }
  if (!observe.overrides.empty()) settle_arrivals(state);
  return 0;
}

bool is_draining(const CatalogState& state, NodeId node) {
  const auto found = state.nodes.find(node);
  return found != state.nodes.end() && found->second.state == NodeInfo::State::draining;
}

size_t replicas_on(const CatalogState& state, NodeId node) {
  const auto is_here = [&](HostId host) { return node_of(host) == node; };
  auto held = std::ranges::count_if(state.catalog_replicas, is_here);
  for (const ShardInfo& shard : state.shards.shards()) held += std::ranges::count_if(shard.replicas, is_here);
  return static_cast<size_t>(held);
}

uint32_t replica_count(const CatalogState& state) { return replicas_among(state, active_nodes(state)); }

}  // namespace varde::catalog
