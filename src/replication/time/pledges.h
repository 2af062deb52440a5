// Ties one replica to the ceilings of hosts. replication/README.md has the argument.
//
// A follower pledges to its leader that its host's promises hold for this group. When it leaves that term it
// withdraws the pledge, and what was promised becomes its floor. Votes carry floors to the next leader.
#pragma once

#include <boost/container/flat_map.hpp>

#include "base/function_ref.h"
#include "replication/protocol.h"

namespace varde::replica {

class Hub;
class Replica;

// Whether a majority has promised `at` under the pledges that a leader holds, and if not, whether asking for
// new pledges may help.
enum class Cover : uint8_t { enough, lacks_a_promise, lacks_a_pledge };
Cover cover_of(Hub& hub, const Membership& members, FunctionRef<uint64_t(HostId)> held_from, Timestamp at);

class Pledges {
 public:
  Pledges(Hub& hub, Replica& replica, raft::Core& core);

  void add_to(RaftMessage& message, HostId to);
  void hear(HostId from, const RaftMessage& message);  // Before the core does.
  void log_clock();                                    // Before a membership is logged.

  // For a leader.
  bool try_to_reach_floor();  // As in ClusterClock.
  // Whether a majority has promised that much.
  bool cover(Timestamp at);
  [[nodiscard]] uint64_t held_from(HostId voter) const;  // The name of its pledge for this term, or zero.
  void ask_again();

 private:
  struct Pledge {
    raft::Term term{};
    uint64_t name = 0;
  };

  Timestamp floor();

  Hub& hub_;
  Replica& replica_;
  raft::Core& core_;
  Timestamp floor_;
  HostId given_to_ = kNoHost;
  Pledge given_;
  std::optional<raft::Term> after_handover_;  // Its election follows a leader that has told its floor.
  boost::container::flat_map<HostId, Pledge> held_;
  Instant ask_at_ = Instant::min();  // For missing pledges.
};

}  // namespace varde::replica
