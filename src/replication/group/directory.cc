// What a replica does when the directory is ahead of it.
#include "replication/group/hub.h"

namespace varde::replica {

std::vector<uint64_t> Replica::overruled_voters() const {
  std::vector<uint64_t> lives;
  for (const HostId voter : core_.log().members().voters) {
    if (hub_.peers.overruled(voter)) lives.push_back(hub_.peers.life_of(voter));
  }
  return lives;
}

std::set<uint64_t> Replica::overrides() const { return {overrides_.begin(), overrides_.end()}; }

// They reach the disk before any vote or entry that came with them.
void Replica::hear_of_overrides(const std::vector<uint64_t>& names) {
  const size_t known = overrides_.size();
  for (const uint64_t name : names) {
    if (std::ranges::count(overrides_, name) == 0 && !(machine_ && machine_->has_settled(name)))
      overrides_.push_back(name);
  }
  if (overrides_.size() > known) write_ballot();
}

void Replica::forget_settled_overrides() {
  if (machine_) std::erase_if(overrides_, [&](uint64_t name) { return machine_->has_settled(name); });
}

// Those who held this replica's tombstone may all have lost it.
void Replica::consult_directory() {
  const Membership& members = core_.log().members();
  if (core_.blank() || (!machine_ && core_.leader() != kNoHost)) return;
  const std::optional<Membership> listed = hub_.listed_after(id_, claim(), members.version);
  if (!listed) return;
  if (!std::ranges::all_of(listed->voters, [&](HostId host) { return node_of(host) == node_of(hub_.self); }))
    hear_of_growth(listed->version);
  hear_of(listed->version);
  if (core_.leader() == kNoHost) {
    // That its keys have gone to another group does not show that any disk still has that group.
    // The directory lists no learners, so only a member can say that this host is out.
    for (const HostId host : listed->others(hub_.self)) hub_.rpc.send(host, Inquiry{id_, members_.version});
  } else if (serving() && listed->version != kDissolved && core_.may_change_members() &&
             !overruled_voters().empty() && (!lone() || listed->version <= given_up_)) {
    // The operator has given up that membership with the disks that held it, but routes still follow it.
    Membership renumbered = members;
    renumbered.version = listed->version + 1;
    core_.change_members(std::move(renumbered));
    hub_.advance_soon(*this);
  }
}

}  // namespace varde::replica
