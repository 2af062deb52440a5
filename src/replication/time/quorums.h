// What Group::await_ceiling() and Group::confirm() do for one group, for all that this host leads. Groups
// with the same voters and pledges stand or fall together, so the cost follows the host's peers and not its
// groups. replication/README.md has the argument.
#pragma once

#include <map>

#include "base/env/async.h"
#include "replication/raft/types.h"

namespace varde {
namespace replica {
class Hub;
}

class Quorums {
 public:
  using Names = std::map<HostId, uint64_t>;  // Of followers' pledges to this host.

  explicit Quorums(replica::Hub& hub);
  void forget() { teams_.reset(); }  // A group's leader, members or pledges have changed.

  // The groups in which a later leader might start at or below `at`.
  std::vector<GroupId> beyond_ceiling(Timestamp at);
  Task<> await_ceilings(Timestamp at, Instant deadline);

  // Called at each regular ping of a peer, which renews the ceilings. What it sends shares that packet.
  void on_beat(std::function<void(HostId)> beat);

  // Asks each follower once. Ends early if that has confirmed every group.
  Task<Names> ask_followers(Duration patience);
  // The groups for which `names` do not show that a majority still followed after they were asked for.
  std::vector<GroupId> unconfirmed(const Names& names);

  // Visits the sound replicas whose logs end with this host among the voters, and whose machines have keys.
  // It leaves out those that are changing their voters, or have yet to apply a command that `may_fork`.
  using VisitVote = FunctionRef<void(const std::vector<HostId>& voters, uint64_t begin, uint64_t end)>;
  void for_each_vote(FunctionRef<bool(BytesView)> may_fork, VisitVote visit) const;

 private:
  struct Team {
    Membership members;
    Names pledges;
    std::vector<GroupId> groups;
  };
  struct Teams {
    std::vector<Team> serving;
    std::vector<GroupId> deposed;  // Their machines have yet to hear of it.
  };

  const Teams& teams();
  [[nodiscard]] bool is_confirmed(const Team& team, const Names& names) const;

  replica::Hub& hub_;
  std::optional<Teams> teams_;
};

}  // namespace varde
