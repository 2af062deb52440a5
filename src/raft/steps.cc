#include "raft/steps.h"

#include <utility>

namespace varde::raft {
namespace {

std::vector<HostId> without(std::vector<HostId> hosts, const std::vector<HostId>& others) {
  std::erase_if(hosts, [&](HostId host) { return std::ranges::count(others, host) > 0; });
  return hosts;
}

}  // namespace

Step next_step(const Membership& members, const std::vector<HostId>& target, HostId leader,
               FunctionRef<bool(HostId)> keeps_up, Format format) {
  Membership next{members.version + 1, members.voters, without(target, members.voters)};
  if (!std::ranges::is_permutation(next.learners, members.learners)) return {next};

  const auto lagging = [&](std::vector<HostId> hosts) {
    std::erase_if(hosts, keeps_up);
    return hosts;
  };
  const std::vector<HostId> leaving = without(members.voters, target);
  // One voter more or fewer is one step anyway, and two voters need each other as a joint membership would.
  const bool jointly = format >= kJointFormat && next.learners.size() + leaving.size() > 1 &&
                       next.voters.size() + next.learners.size() > 2;
  if (jointly) {
    if (!std::ranges::all_of(next.learners, keeps_up)) return {next, lagging(next.learners)};
    next.joining = std::exchange(next.learners, {});
    next.leaving = leaving;
    next.voters.insert(next.voters.end(), next.joining.begin(), next.joining.end());
  } else if (const auto ready = std::ranges::find_if(next.learners, keeps_up); ready != next.learners.end()) {
    next.voters.push_back(*ready);
    next.learners.erase(ready);
  } else if (!next.learners.empty()) {
    return {next, next.learners};
  } else {
    // The dead leave first, and the leader last.
    std::erase(next.voters, std::ranges::min(leaving, {}, [&](HostId host) {
                 return std::pair(host == leader, keeps_up(host));
               }));
  }
  return {next, next.is_majority(keeps_up) ? std::vector<HostId>{} : lagging(next.voters)};
}

Membership after_joint(const Membership& joint) {
  return {joint.version + 1, without(joint.voters, joint.leaving)};
}

}  // namespace varde::raft
