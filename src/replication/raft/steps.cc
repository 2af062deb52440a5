#include "replication/raft/steps.h"

#include <set>

namespace varde::raft {
namespace {

using Hosts = std::vector<HostId>;

Hosts joined(Hosts hosts, const Hosts& more) {
  hosts.insert(hosts.end(), more.begin(), more.end());
  return hosts;
}

Hosts common(const Hosts& hosts, const Hosts& others) { return without(hosts, without(hosts, others)); }

}  // namespace

Hosts without(Hosts hosts, const Hosts& others) {
  std::erase_if(hosts, [&](HostId host) { return std::ranges::count(others, host) > 0; });
  return hosts;
}

Step next_step(const Membership& members, const Lineup& target, HostId leader,
               FunctionRef<bool(HostId)> keeps_up) {
  const Hosts joining = without(target.voters, members.voters),
              leaving = without(members.voters, target.voters);
  Membership next{.version = members.version + 1,
                  .voters = members.voters,
                  .standbys = common(members.standbys, without(target.standbys, joining))};
  next.learners = joined(joining, next.standbys);
  if (!std::ranges::is_permutation(next.learners, members.learners) || next.standbys != members.standbys)
    return {next};

  const auto lagging = [&](Hosts hosts) {
    std::erase_if(hosts, keeps_up);
    return hosts;
  };
  // The one that leaves may still commit with half of the rest. If that half is then rolled back, the rest
  // must not pass for all the voters.
  const bool drops_a_tiebreaker = !leaving.empty() && members.voters.size() % 2 == 1;
  // One voter more or fewer is one step anyway, and two voters need each other as a joint membership would.
  const bool jointly = (joining.size() + leaving.size() > 1 || drops_a_tiebreaker) &&
                       members.voters.size() + joining.size() > 2;
  if (jointly) {
    if (!std::ranges::all_of(joining, keeps_up)) return {next, lagging(joining)};
    next.voters = joined(members.voters, joining);
    next.learners = next.standbys;
    next.joining = joining;
    next.leaving = leaving;
    next.standbys = joined(next.standbys, common(leaving, target.standbys));
  } else if (const auto ready = std::ranges::find_if(joining, keeps_up); ready != joining.end()) {
    next.voters.push_back(*ready);
    std::erase(next.learners, *ready);
  } else if (!joining.empty()) {
    return {next, joining};
  } else {
    // The dead leave first, and the leader last.
    const auto order = [&](HostId host) { return std::pair(host == leader, keeps_up(host)); };
    const HostId leaver = std::ranges::min(leaving, {}, order);
    std::erase(next.voters, leaver);
    // As a learner it has a say in a unanimous election, until its removal from the voters is committed.
    next.learners.push_back(leaver);
    if (possible_tiebreakers(next).empty()) next.learners.pop_back();
  }
  return {next, next.is_majority(keeps_up) ? Hosts{} : lagging(next.voters)};
}

Membership after_joint(const Membership& joint) {
  return {.version = joint.version + 1,
          .voters = without(joint.voters, joint.leaving),
          .learners = joint.standbys,
          .standbys = joint.standbys};
}

std::vector<HostId> possible_tiebreakers(const Membership& members) {
  std::set<NodeId> nodes;
  for (const HostId voter : members.voters) nodes.insert(node_of(voter));
  return nodes.size() % 2 == 0 ? without(members.learners, members.standbys) : std::vector<HostId>{};
}

}  // namespace varde::raft
