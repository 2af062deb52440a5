#include "catalog/routing/known_cluster.h"

namespace varde::catalog {

KnownCluster::KnownCluster(NodeId self, const Router& router, const std::vector<NodeAddress>& seeds,
                           std::vector<std::string> awaited_urls, IsSamePlace is_same_place)
    : self_(self),
      router_(router),
      awaited_urls_(std::move(awaited_urls)),
      is_same_place_(std::move(is_same_place)) {
  for (const NodeAddress& seed : seeds) seeds_.push_back(seed.id);
}

// Only a damaged replica has no claim, so the scan is rare.
const ShardInfo* KnownCluster::find(GroupId group, std::optional<Claim> claim) const {
  if (claim) return &router_.map().at(claim->key).shard;
  for (const auto& [end, cell] : router_.map().cells()) {
    if (cell.shard.id == group) return &cell.shard;
  }
  return nullptr;
}

std::optional<Membership> KnownCluster::newer(GroupId group, std::optional<Claim> claim,
                                              uint64_t version) const {
  if (group == kCatalogGroup) {
    if (state_->catalog_version <= version) return std::nullopt;
    return Membership{state_->catalog_version, state_->catalog_replicas};
  }
  const ShardInfo* owner = find(group, claim);
  if (owner == nullptr) return std::nullopt;
  if (owner->id == group && owner->members_version > version)
    return Membership{owner->members_version, owner->replicas};
  if (owner->id != group && claim && owner->epoch > claim->epoch) return Membership{kDissolved};
  return std::nullopt;
}

std::optional<uint64_t> KnownCluster::cluster() const {
  if (state_->view.edition == 0) return std::nullopt;
  return hash64(cluster_name(state_->view.secret));
}

std::vector<HostId> KnownCluster::acquaintances() const {
  std::vector<HostId> hosts;
  for (const NodeId seed : seeds_) {
    if (!state_->nodes.contains(seed)) hosts.push_back(host_id(seed, 0));
  }
  for (const auto& [id, node] : state_->nodes) {
    for (uint8_t lane = 0; lane < node.lanes; ++lane) hosts.push_back(host_id(id, lane));
  }
  std::erase_if(hosts, [&](HostId host) { return node_of(host) == self_ || is_removed(node_of(host)); });
  return hosts;
}

bool KnownCluster::awaits_only_the_removed() const {
  return !awaited_urls_.empty() && std::ranges::all_of(awaited_urls_, [&](const std::string& url) {
    return std::ranges::any_of(state_->view.barred.places,
                               [&](const auto& each) { return is_same_place_(url, each.second.url); });
  });
}

}  // namespace varde::catalog
