// The memberships by which a group goes from one set of voters to another.
//
// New hosts become learners first. Once all of them keep up, one joint membership changes every voter at
// once. So at each step the group survives every failure that it survives both before and after the move, of
// nodes or of whole zones.
#pragma once

#include "base/function_ref.h"
#include "replication/raft/types.h"

namespace varde::raft {

struct Step {
  Membership next;
  std::vector<HostId> awaited;  // Unless this is empty, it is too early: some of these must catch up first.
};

// `members` is not joint, and has yet to reach `target`.
[[nodiscard]] Step next_step(const Membership& members, const Lineup& target, HostId leader,
                             FunctionRef<bool(HostId)> keeps_up);

[[nodiscard]] Membership after_joint(const Membership& joint);

// Those who may have made a majority with only half of these voters, after their promotion or in ignorance of
// their demotion. If that half has been rolled back, no voter knows of it. A standby becomes an ordinary
// learner before it is promoted, and is demoted jointly.
[[nodiscard]] std::vector<HostId> possible_tiebreakers(const Membership& members);

[[nodiscard]] std::vector<HostId> without(std::vector<HostId> hosts, const std::vector<HostId>& others);

}  // namespace varde::raft
