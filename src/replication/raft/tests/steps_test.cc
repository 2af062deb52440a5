#include "replication/raft/steps.h"

#include <gtest/gtest.h>

#include <bit>

namespace varde::raft {
namespace {

using Nodes = uint32_t;  // A bit for each.
constexpr Nodes kAll = (1 << 7) - 1;

std::vector<HostId> hosts_of(Nodes nodes) {
  std::vector<HostId> hosts;
  for (; nodes != 0; nodes &= nodes - 1) hosts.push_back(host_id(1 + std::countr_zero(nodes), 0));
  return hosts;
}

bool suffices(const Membership& members, Nodes nodes) {
  return members.is_majority([&](HostId host) { return (nodes >> (node_of(host) - 1) & 1) != 0; });
}

std::vector<Membership> path(Nodes from, Nodes to) {
  std::vector<Membership> steps{{1, hosts_of(from)}};
  while (steps.back().changing() || !std::ranges::is_permutation(steps.back().voters, hosts_of(to))) {
    const Membership last = steps.back();
    const auto keeps_up = [](HostId /*host*/) { return true; };
    steps.push_back(last.joint() ? after_joint(last)
                                 : next_step(last, {hosts_of(to)}, last.voters.front(), keeps_up).next);
  }
  return steps;
}

TEST(Steps, SurviveWhatBothEndsSurviveAndShareAVoterWithTheLastMajority) {
  for (const Nodes from : {0b1, 0b11, 0b111, 0b1111, 0b11111}) {
    for (Nodes to = 1; to <= kAll; ++to) {
      const std::vector<Membership> steps = path(from, to);
      for (Nodes up = 0; up <= kAll; ++up) {
        const bool survived = suffices(steps.front(), up) && suffices(steps.back(), up);
        for (size_t step = 1; step < steps.size(); ++step) {
          ASSERT_TRUE(!survived || suffices(steps[step], up)) << from << " to " << to << " with " << up;
          ASSERT_FALSE(suffices(steps[step - 1], up) && suffices(steps[step], kAll & ~up))
              << from << " to " << to << " with " << up;
        }
      }
    }
  }
}

TEST(Steps, KeepATiebreakerAmongTheVotersUntilItsRemovalIsCommitted) {
  for (const Nodes from : {0b111, 0b11111}) EXPECT_EQ(path(from, from >> 1).at(1).voters, hosts_of(from));
}

TEST(Steps, WaitForEveryLearner) {
  const Membership members{2, hosts_of(0b00111), hosts_of(0b11000)};
  const auto keeps_up = [](HostId host) { return node_of(host) != 5; };
  EXPECT_EQ(next_step(members, {hosts_of(0b11001)}, host_id(1, 0), keeps_up).awaited, hosts_of(0b10000));
}

}  // namespace
}  // namespace varde::raft
