// What a replica does when the directory is ahead of it.
#include "replica/hub.h"

namespace varde::replica {

std::set<uint64_t> Replica::overrides() const {
  std::set<uint64_t> lives;
  for (const HostId voter : core_.log().members().voters) {
    if (hub_.peers.overruled(voter)) lives.insert(hub_.peers.life_of(voter));
  }
  return lives;
}

// Those who held this replica's tombstone may all have lost it.
void Replica::consult_directory() {
  const Membership& members = core_.log().members();
  if (core_.blank() || (!machine_ && core_.leader() != kNoHost)) return;
  const std::optional<Membership> listed = hub_.listed_after(id_, claim(), members.version);
  if (!listed) return;
  hear_of(listed->version);
  if (core_.leader() == kNoHost) {
    // That its keys have gone to another group does not show that any disk still has that group.
    // The directory lists no learners, so only a member can say that this host is out.
    for (const HostId host : listed->others(hub_.self)) hub_.rpc.send(host, Inquiry{id_, members_.version});
  } else if (serving() && listed->version != kDissolved && core_.may_change_members() &&
             !overrides().empty()) {
    // The operator has given up that membership with the disks that held it, but routes still follow it.
    Membership renumbered = members;
    renumbered.version = listed->version + 1;
    core_.change_members(std::move(renumbered));
    hub_.advance_soon(*this);
  }
}

}  // namespace varde::replica
