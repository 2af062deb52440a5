#pragma once

#include "replication/protocol.h"

namespace varde::replica {

class Hub;
class Replica;

// The sealed stop, which lets a host go on after a reboot beside an absent voter. replication/README.md has
// the argument.
//
// Invariant: no life that follows a seal becomes sound in a group without leaving a trace at one of that
// group's custodians. So if none of them has such a trace, the sealed disk holds every promise.
class Custody {
 public:
  explicit Custody(Hub& hub);

  // If some group depends on this host, names its other live voters as its custodians, and ends the log.
  // Returns within a few seconds.
  Task<> seal();
  void start();  // Once the replicas have been recovered.
  // Whether a custodian would refuse to vouch for the last seal, if that still matters to this replica.
  [[nodiscard]] bool is_spent(const Replica& replica) const;
  // A leader that heard of this doubt would append a barrier, and could then not vouch.
  [[nodiscard]] bool keeps_quiet(GroupId group) const;

 private:
  // How far a replica had come when it was sealed.
  struct Mark {
    raft::Term term{};
    raft::EntryId last;
    raft::Index applied{};
  };
  // To a custodian that has recorded the sender's incarnation. The reply names the groups it vouches for.
  struct Redeem {
    static constexpr Verb kVerb = 20;
    using Reply = std::vector<GroupId>;
    std::map<GroupId, Mark> groups;
  };
  struct Sealed {
    Mark mark;
    std::vector<HostId> awaited;
  };

  [[nodiscard]] std::vector<HostId> custodians_for(const Replica& replica) const;
  Task<> redeem(Incarnation incarnation);
  Task<Result<Redeem::Reply>> vouch(Redeem request);

  Hub& hub_;
  std::map<GroupId, Sealed> sealed_;
  Instant quiet_until_;
  Scope tasks_;
};

}  // namespace varde::replica
