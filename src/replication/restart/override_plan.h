// What an override decides, from what every host says that it holds. replication/README.md has the argument.
//
// Invariants: a group gets an heir only if it cannot recover without one; no host that answered has a copy
// with a commit that the heir lacks; and no node that was silent may have one, unless a disk was rolled back.
#pragma once

#include <set>

#include "base/rpc/rpc.h"
#include "replication/group/directory.h"

namespace varde::replica {

// More memberships than lost disks may have gone through unseen. An heir's version leaps this far beyond
// those that it knows of, and beyond its epoch, so that any later leader can tell if the epoch has yet to
// leap too.
inline constexpr uint64_t kLostVersions = 1 << 16;

// To any host.
struct TakeStock {
  static constexpr Verb kVerb = 17;
  struct Copy {
    raft::EntryId last;
    Membership members;  // The latest in its log. A blank replica has no voters.
    HostId leader = kNoHost;
    bool sound = false, has_state = false;
    bool missed_members = false;  // Its host knows that a later membership was committed,
    bool lost_keys = false;       // or that its keys went to another group.
    bool is_heir = false;         // Of an override whose election is still to be won.
    bool serving = false, dismissed = false;
    std::optional<Claim> claim;  // These two are as in Machine.
    uint64_t end_of_claim = 0;
  };
  struct Reply {
    uint64_t life = 0;
    DiskId disk{};
    uint8_t lanes = 1;
    bool listening = false;  // Its lone voters still wait for a cluster to call.
    std::string objection;   // Why they may not be overruled; empty if they may.
    std::map<GroupId, Copy> copies;
    std::map<GroupId, uint64_t> tombstones;  // The versions of their memberships.
    std::set<NodeId> listed, met;            // The nodes in its directory, and in its log.
    bool was_seen = false;                   // By an override that gave up disks.
  };
};

struct Stock {
  std::map<HostId, TakeStock::Reply> hosts;
  std::set<NodeId> silent;
};

// Lets one replica, with one log, win one election by the votes of these lives of these disks.
struct Mandate {
  struct Elector {
    uint64_t life = 0;
    DiskId disk{};
  };
  HostId heir = kNoHost;
  raft::EntryId last;
  std::map<HostId, Elector> electors;  // A majority of the voters, and the heir.
  bool gives_up_disks = false;         // They may have held later commits and memberships.
};

// Of keys that their groups have left, or of a group whose members have all left it.
struct LastCopy {
  HostId holder = kNoHost;
  std::vector<HostId> voters;  // To go on with. Empty if its own still can vote.
};

struct OverridePlan {
  std::map<GroupId, Mandate> mandates;
  std::map<GroupId, LastCopy> last_copies;
  std::set<NodeId> awaited;  // Some group gets no heir because these may have a newer copy,
  std::string objection;     // or for this reason.
  bool undecided = false;    // Some group's election is still open, or it is too early to tell.
  bool recovering = false;   // Some group has a leader, but no sound majority yet.
};

// For the groups that `node` belongs to or has a copy of. Without a node, for all.
[[nodiscard]] OverridePlan plan_override(const Stock& stock, std::optional<NodeId> node);

}  // namespace varde::replica
