#include "replication/group/survey.h"

#include "replication/group/hub.h"

namespace varde::replica {

bool Survey::is_calm(const Replica& replica) const {
  const raft::Core& core = replica.core();
  return core.leader() != kNoHost && core.sound() && !core.wants_snapshot() && replica.machine() != nullptr &&
         !replica.votes_for_another_disk();
}

Survey::Entry Survey::entry_of(const Replica& replica) const {
  const raft::Core& core = replica.core();
  Entry entry{Random(Random(replica.id()).next() + static_cast<uint64_t>(core.term())).next(), core.leader(),
              core.log().members().others(hub_.self)};
  const auto watch = [&](HostId host) {
    if (host != hub_.self && std::ranges::count(entry.watched, host) == 0) entry.watched.push_back(host);
  };
  if (!core.sound()) std::ranges::for_each(replica.sponsors(), watch);
  if (core.leader() != kNoHost) watch(core.leader());
  return entry;
}

void Survey::count(GroupId group, const Entry& entry, bool present) {
  const bool leads = entry.leader == hub_.self;
  for (const HostId host : entry.watched) {
    Peer& peer = peers_[host];
    if (leads || host == entry.leader) {
      (leads ? peer.shared.led : peer.shared.followed) ^= entry.mark;
      if (present) {
        peer.in_digests.insert(group);
      } else {
        peer.in_digests.erase(group);
      }
    }
    if (present) {
      ++peer.watchers;
    } else if (--peer.watchers == 0) {
      peers_.erase(host);
    }
  }
}

bool Survey::update() {
  const bool any = !due_.empty();
  std::erase_if(due_, [&](GroupId group) {
    if (const auto earlier = entries_.extract(group)) count(group, earlier.mapped(), /*present=*/false);
    const Replica* replica = hub_.find(group);
    if (replica == nullptr) return true;
    count(group, entries_[group] = entry_of(*replica), /*present=*/true);
    return is_calm(*replica);
  });
  return any;
}

std::map<HostId, Peers::Shared> Survey::shared() const {
  std::map<HostId, Peers::Shared> shared;
  for (const auto& [host, peer] : peers_) shared.emplace(host, peer.shared);
  return shared;
}

std::vector<GroupId> Survey::in_digests(HostId peer) const {
  const auto found = peers_.find(peer);
  if (found == peers_.end()) return {};
  return {found->second.in_digests.begin(), found->second.in_digests.end()};
}

}  // namespace varde::replica
