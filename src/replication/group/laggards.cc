#include "replication/group/laggards.h"

#include "replication/group/hub.h"

namespace varde::replica {

void Laggards::survey(Hub& hub) {
  behind_.clear();
  for (const auto& [id, commit] : commits_.front()) {
    const Replica* replica = hub.find(id);
    if (replica == nullptr || !replica->core().leading()) continue;
    for (const HostId voter : replica->core().log().members().voters) {
      const std::optional<uint64_t> lacking = replica->core().arrear(voter, commit);
      if (!lacking) continue;
      Arrear& arrear = behind_[node_of(voter)];
      arrear = {arrear.replicas + 1, arrear.bytes + *lacking};
      if (hub.peers.alive(voter)) hub.links.doubt(voter);
    }
  }
  std::ranges::rotate(commits_, commits_.begin() + 1);
  commits_.back().clear();
  for (const auto& [id, replica] : hub.replicas()) {
    if (replica->core().leading()) commits_.back().emplace_back(id, replica->core().commit());
  }
}

}  // namespace varde::replica
