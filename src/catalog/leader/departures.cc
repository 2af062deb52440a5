#include "catalog/leader/departures.h"

#include <algorithm>

namespace varde::catalog {

bool is_on_node(const std::vector<HostId>& hosts, NodeId node) {
  return std::ranges::any_of(hosts, [&](HostId host) { return node_of(host) == node; });
}

bool adds_a_leaver(const CatalogState& state, const Move& move, const std::vector<HostId>& voters) {
  return std::ranges::any_of(move.replicas, [&](HostId host) {
    const bool leaves = is_draining(state, node_of(host)) || state.view.barred.nodes.contains(node_of(host));
    return leaves && std::ranges::count(voters, host) == 0;
  });
}

bool keeps_five(const CatalogState& state) {
  return state.catalog_replicas.size() >= 5 ||
         std::ranges::any_of(state.shards.cells(),
                             [](const auto& cell) { return cell.second.shard.replicas.size() >= 5; });
}

uint32_t replicas_to_place(const CatalogState& state, const Census& census) {
  const uint32_t due = replica_count(state);
  if (due < 5 || keeps_five(state)) return due;
  const auto up = std::ranges::count_if(state.nodes, [&](const auto& node) {
    return node.second.state == NodeInfo::State::active && !census.is_down(node.first);
  });
  return up >= 5 ? due : 3;
}

Status check_successors(const CatalogState& state, const Census& census, NodeId node) {
  if (!state.nodes.contains(node) || census.is_down(node)) return Done{};
  uint32_t left = 0;
  std::optional<NodeId> down;
  for (const auto& [id, info] : state.nodes) {
    if (id == node || info.state != NodeInfo::State::active) continue;
    if (census.is_down(id)) {
      down = id;
    } else {
      ++left;
    }
  }
  if (!down || left >= replica_count(state)) return Done{};
  return fail(
      Errc::unprocessable,
      "too few nodes would be left for {} replicas, since node {} is down; start it, or add a node first",
      replica_count(state), *down);
}

std::optional<GroupId> shard_that_may_need(const CatalogState& state, const Census& census, NodeId node,
                                           uint64_t edition) {
  for (const auto& [end, cell] : state.shards.cells()) {
    const Census::ShardRecord* record = census.shard(cell.shard.id);
    if (record == nullptr || record->settled_in < edition) return cell.shard.id;
    const ShardInfo& reported = record->last.report.info;
    // A part of it that has been split off and not yet reported may have other members.
    if (reported.keys != cell.keys || is_on_node(reported.replicas, node)) return cell.shard.id;
  }
  return std::nullopt;
}

}  // namespace varde::catalog
