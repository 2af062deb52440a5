#include "catalog/routing/host_tree.h"

namespace varde {
namespace {

constexpr size_t kMostBranches = 16;
constexpr Duration kTimeForALevel = 200ms;

size_t hosts_in_a_branch(size_t hosts) { return (hosts + kMostBranches - 1) / kMostBranches; }

}  // namespace

// Each host has relays of its own, and always the same, so that links stay few and nobody gets them all.
std::vector<std::vector<HostId>> HostTree::branches_of(std::span<const HostId> hosts) const {
  charge(10ns * hosts.size());
  std::vector<std::vector<HostId>> branches;
  const uint64_t choice = Random(static_cast<uint64_t>(rpc_.self())).next();
  for (const size_t each = hosts_in_a_branch(hosts.size()); !hosts.empty();) {
    const auto taken = hosts.first(std::min(each, hosts.size()));
    std::vector<HostId>& branch = branches.emplace_back(taken.begin(), taken.end());
    const auto self = std::ranges::find(branch, rpc_.self());
    std::swap(branch.front(), self != branch.end() ? *self : branch[choice % branch.size()]);
    hosts = hosts.subspan(taken.size());
  }
  return branches;
}

Duration HostTree::patience_for(size_t hosts) {
  return kTimeForALevel + (hosts > 1 ? patience_for(hosts_in_a_branch(hosts)) : kTimeToAnswer);
}

}  // namespace varde
