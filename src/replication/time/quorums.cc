#include "replication/time/quorums.h"

#include "replication/group/hub.h"

namespace varde {

struct PledgeRequest {
  static constexpr Verb kVerb = 23;
  using Reply = uint64_t;
};

namespace {

Task<Result<uint64_t>> tell_pledge(replica::Hub& hub, HostId leader) {
  co_return hub.ceilings.pledge_to(leader);
}

}  // namespace

Quorums::Quorums(replica::Hub& hub) : hub_(hub) {
  hub.rpc.serve<PledgeRequest>(
      [&hub](HostId from, PledgeRequest /*request*/) { return tell_pledge(hub, from); });
}

const Quorums::Teams& Quorums::teams() {
  if (teams_) return *teams_;
  Teams& teams = teams_.emplace();
  std::map<std::tuple<std::set<HostId>, std::vector<HostId>, std::vector<HostId>, Names>, size_t> places;
  for (const auto& [id, replica] : hub_.replicas()) {
    if (!replica->has_tenure()) continue;
    charge(200ns);
    if (!replica->serving()) {
      teams.deposed.push_back(id);
      continue;
    }
    const Membership& members = replica->core().log().members();
    Names pledges;
    for (const HostId voter : members.voters) {
      if (const uint64_t name = replica->pledges().held_from(voter)) pledges[voter] = name;
    }
    const auto [place, is_new] = places.try_emplace(
        {{members.voters.begin(), members.voters.end()}, members.joining, members.leaving, pledges},
        teams.serving.size());
    if (is_new) teams.serving.push_back({members, std::move(pledges)});
    teams.serving[place->second].groups.push_back(id);
  }
  return teams;
}

std::vector<GroupId> Quorums::beyond_ceiling(Timestamp at) {
  std::vector<GroupId> beyond = teams().deposed;
  for (const Team& team : teams().serving) {
    const auto held = [&](HostId voter) { return team.pledges.contains(voter) ? team.pledges.at(voter) : 0; };
    const replica::Cover cover = replica::cover_of(hub_, team.members, held, at);
    if (cover == replica::Cover::enough) continue;
    beyond.insert(beyond.end(), team.groups.begin(), team.groups.end());
    if (cover != replica::Cover::lacks_a_pledge) continue;
    for (const GroupId id : team.groups) hub_.find(id)->pledges().ask_again();
  }
  return beyond;
}

void Quorums::on_beat(std::function<void(HostId)> beat) { hub_.peers.on_beat(std::move(beat)); }

Task<> Quorums::await_ceilings(Timestamp at, Instant deadline) {
  while (!beyond_ceiling(at).empty() && hub_.env.now() < deadline)
    co_await within(hub_.env, deadline - hub_.env.now(), hub_.ceilings.next_change(), Done{});
}

bool Quorums::is_confirmed(const Team& team, const Names& names) const {
  return team.members.is_majority([&](HostId voter) {
    const auto held = team.pledges.find(voter), told = names.find(voter);
    return voter == hub_.self || (held != team.pledges.end() && told != names.end() && *held == *told &&
                                  !hub_.peers.is_superseded(voter));
  });
}

Task<Quorums::Names> Quorums::ask_followers(Duration patience) {
  std::set<HostId> followers;
  for (const Team& team : teams().serving) {
    for (const auto& [follower, name] : team.pledges) followers.insert(follower);
  }
  Names names;
  size_t left = followers.size();
  const Future<Done> enough(hub_.env);
  const auto ask = [&](HostId follower) -> Task<> {
    if (const auto name = co_await hub_.rpc.call(follower, PledgeRequest{}, patience))
      names[follower] = *name;
    const auto confirmed = [&](const Team& team) { return is_confirmed(team, names); };
    if (--left == 0 || std::ranges::all_of(teams().serving, confirmed)) enough.set(Done{});
  };
  Scope asking;
  for (const HostId follower : followers) asking.spawn(ask(follower));
  if (!followers.empty()) co_await enough;
  co_return names;
}

std::vector<GroupId> Quorums::unconfirmed(const Names& names) {
  std::vector<GroupId> groups = teams().deposed;
  for (const Team& team : teams().serving) {
    if (!is_confirmed(team, names)) groups.insert(groups.end(), team.groups.begin(), team.groups.end());
  }
  return groups;
}

void Quorums::for_each_vote(FunctionRef<bool(BytesView)> may_fork, VisitVote visit) const {
  for (const auto& [id, replica] : hub_.replicas()) {
    charge(300ns);
    const std::optional<Claim> claim = replica->claim();
    const raft::Log& log = replica->core().log();
    const Membership& members = log.members();
    // has_applied() is also false of one that is in doubt, damaged or leaving.
    if (!claim || !replica->has_applied(0) || replica->machine()->is_frozen() ||
        replica->core().wants_snapshot() || members.joint() || !members.votes(hub_.self))
      continue;
    bool forks = false;
    for (raft::Index index = log.last().index; index > replica->applied() && !forks; index = index - 1) {
      const raft::EntryView entry = log.at(index);
      forks = entry.kind == raft::Kind::command && may_fork(entry.data);
    }
    if (!forks) visit(members.voters, claim->key, replica->machine()->end_of_claim());
  }
}

}  // namespace varde
