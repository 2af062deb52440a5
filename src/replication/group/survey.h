// Which groups a host shares with each peer, and which of its replicas need watching. It looks only at those
// that have changed, so an idle replica costs nothing.
#pragma once

#include <map>
#include <set>

#include "replication/peers.h"

namespace varde::replica {

class Hub;
class Replica;

class Survey {
 public:
  explicit Survey(const Hub& hub) : hub_(hub) {}

  void note(GroupId group) { due_.insert(group); }  // Its replica has come, changed or gone.
  bool update();                                    // False if there was nothing to look at.

  // As of the last update:
  [[nodiscard]] std::map<HostId, Peers::Shared> shared() const;
  [[nodiscard]] std::vector<GroupId> in_digests(
      HostId peer) const;  // Those that this host or the peer leads.

  // Every replica that was not calm at the last update, or has been noted since.
  [[nodiscard]] const std::set<GroupId>& restless() const { return due_; }
  // It has a leader and a state, is sound, and its vote is this disk's.
  [[nodiscard]] bool is_calm(const Replica& replica) const;

 private:
  struct Entry {
    uint64_t mark = 0;
    HostId leader = kNoHost;
    std::vector<HostId> watched;
  };
  struct Peer {
    Peers::Shared shared;
    size_t watchers = 0;
    std::set<GroupId> in_digests;
  };

  [[nodiscard]] Entry entry_of(const Replica& replica) const;
  void count(GroupId group, const Entry& entry, bool present);

  const Hub& hub_;
  std::set<GroupId> due_;
  std::map<GroupId, Entry> entries_;
  std::map<HostId, Peer> peers_;
};

}  // namespace varde::replica
