#include "catalog/routing/host_tree.h"

namespace varde {
namespace {

constexpr size_t kRelays = 16;
constexpr Duration kTimeForALevel = 200ms, kGraceForALevel = 20ms;

}  // namespace

void Stragglers::note_an_end() {
  ++ends_;
  ended_.notify();
}

Task<> Stragglers::wait(Duration grace) {
  while (3 * ends_ < 2 * calls_) co_await ended_.wait_until(env_.now() + 1s);
  const Instant deadline = env_.now() + std::max<Duration>(env_.now() - began_, grace);
  while (ends_ < calls_ && co_await ended_.wait_until(deadline)) {
  }
}

// Two levels reach 512 hosts. A third means two more chances of a slow one.
size_t HostTree::hosts_in_a_branch(size_t hosts) {
  return hosts <= kMostAskedDirectly ? 1 : (hosts + kRelays - 1) / kRelays;
}

Duration HostTree::grace_for(size_t hosts) {
  return kGraceForALevel + (hosts > 1 ? grace_for(hosts_in_a_branch(hosts)) : 0ms);
}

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
