#include "replication/restart/custody.h"

#include <spdlog/spdlog.h>

#include "base/rules.h"
#include "replication/group/hub.h"

namespace varde::replica {
namespace {

constexpr Duration kSealingTime = 3s, kSealingPoll = 2ms, kAnswerTime = 1s, kQuietTime = 2s;
constexpr Duration kSettlingTime = 2s;
// Nodes that stop within this time are taken to stop together, and any majority of them may be the first
// back.
constexpr Duration kCommonStop = 5min;

// Whether the log has nothing but commands beyond `last`. Whoever ends a doubt, or changes the voters that
// can end one, appends another kind of entry.
bool has_only_commands_after(const raft::Log& log, raft::EntryId last) {
  if (log.last() <= last) return true;
  if (!log.holds(last)) return false;
  return std::ranges::all_of(log.read(last.index + 1),
                             [](const raft::EntryView& entry) { return entry.kind == raft::Kind::command; });
}

// After a seal, the note speaks only for replicas that were sound at the time.
bool rests_on_the_note(const Replica& replica) {
  return !replica.core().sound() &&
         (replica.core().blank() ? !replica.sponsors().empty() : !replica.revived());
}

// A fork that this host has acknowledged voids the seal, unless it has also applied it and stored the child's
// first entry. Entries that come later need no wait: a leader that knows of the stop proposes no fork.
Task<> settle(Hub& hub, std::function<bool(const Replica&)> is_to_be_sealed) {
  std::map<GroupId, raft::Index> due;
  const Instant deadline = hub.env.now() + kSettlingTime;
  while (hub.env.now() < deadline) {
    bool behind = false;
    for (const auto& [id, replica] : hub.replicas()) {
      if (!is_to_be_sealed(*replica)) continue;
      const raft::Index last = std::max(replica->core().log().last().index, raft::kGenesis.index + 1);
      behind |= replica->applied() < due.try_emplace(id, last).first->second;
    }
    if (!behind) break;
    co_await sleep(hub.env, kSealingPoll);
  }
}

}  // namespace

Custody::Custody(Hub& hub) : hub_(hub) {
  hub.rpc.serve<Redeem>([this](HostId /*from*/, Redeem request) { return vouch(std::move(request)); });
}

// None where a barrier can be committed without this host, nor where the others are stopping too.
std::vector<HostId> Custody::custodians_for(const Replica& replica) const {
  if (!replica.core().sound() || replica.core().blank()) return {};
  const Membership& members = replica.core().log().members();
  if (std::ranges::any_of(members.voters,
                          [&](HostId voter) { return hub_.peers.has_retired_within(voter, kCommonStop); }))
    return {};
  const auto stays = [&](HostId voter) {
    return node_of(voter) != node_of(hub_.self) && hub_.peers.alive(voter);
  };
  std::vector<HostId> custodians;
  if (!members.is_majority(stays) &&
      members.is_majority([&](HostId voter) { return voter == hub_.self || stays(voter); }))
    std::ranges::copy_if(members.voters, std::back_inserter(custodians), stays);
  return custodians;
}

Task<> Custody::seal() {
  co_await settle(hub_, [this](const Replica& replica) { return !custodians_for(replica).empty(); });
  if (hub_.wal.failure()) co_return;
  std::map<GroupId, SealedGroup> groups;
  for (const auto& [id, replica] : hub_.replicas()) {
    if (rests_on_the_note(*replica)) co_return;
    if (std::vector<HostId> hosts = custodians_for(*replica); !hosts.empty())
      groups[id] = {std::move(hosts), replica->applied()};
  }
  if (groups.empty()) co_return;
  spdlog::info("sealing the disk, since {} groups have no majority without it", groups.size());
  const BatchNumber last = hub_.wal.open_batch();
  hub_.lives.seal(std::move(groups));
  const Instant deadline = hub_.env.now() + kSealingTime;
  while (hub_.wal.durable() < last && hub_.env.now() < deadline) co_await sleep(hub_.env, kSealingPoll);
}

void Custody::start() {
  const LifeRecord& life = hub_.lives.current();
  if (life.sealed_in + 1 != life.life.ordinal) return;
  for (const auto& [id, group] : life.sealed) {
    const std::vector<HostId>& custodians = group.custodians;
    const Replica* replica = hub_.find(id);
    if (replica == nullptr || !hub_.lives.was_sealed(replica->ballot_record().sound_in)) continue;
    const raft::Log& log = replica->core().log();
    const auto is_party = [&](HostId voter) {
      return voter == hub_.self || std::ranges::count(custodians, voter) > 0;
    };
    if (log.members().is_majority(is_party))
      sealed_[id] = {{replica->core().term(), log.last(), group.applied}, custodians};
  }
  quiet_until_ = hub_.env.now() + kQuietTime;
  if (!sealed_.empty()) tasks_.spawn(redeem(life.incarnation));
}

bool Custody::is_spent(const Replica& replica) const {
  const auto& named = hub_.lives.current().sealed;
  const auto found = named.find(replica.id());
  return found == named.end() || !hub_.lives.was_sealed(replica.ballot_record().sound_in) ||
         std::ranges::any_of(found->second.custodians,
                             [&](HostId host) { return hub_.peers.knows_run(host); }) ||
         !enforced("spend-the-seal");
}

bool Custody::keeps_quiet(GroupId group) const {
  return sealed_.contains(group) && hub_.env.now() < quiet_until_;
}

// A peer records only one incarnation of each number, so one that knows `incarnation` has met no other life
// since the seal.
Task<> Custody::redeem(Incarnation incarnation) {
  while (!sealed_.empty() && hub_.lives.current().incarnation == incarnation && !hub_.lives.renewed()) {
    std::erase_if(sealed_, [&](const auto& each) {
      Replica* replica = hub_.find(each.first);
      if (replica == nullptr || replica->core().blank()) return true;
      if (each.second.awaited.empty()) replica->trust();
      return replica->core().sound();
    });
    std::map<HostId, Redeem> requests;
    for (const auto& [id, sealed] : sealed_) {
      for (const HostId host : sealed.awaited) {
        if (hub_.peers.alive(host) && hub_.peers.has_spoken(host) && hub_.peers.knows_run(host))
          requests[host].groups[id] = sealed.mark;
      }
    }
    bool vouched = false;
    for (auto& [host, request] : requests) {
      const Result<Redeem::Reply> reply = co_await hub_.rpc.call(host, std::move(request), kAnswerTime);
      if (!reply) continue;
      for (const GroupId id : *reply) std::erase(sealed_.at(id).awaited, host);
      vouched |= !reply->empty();
    }
    if (!vouched) co_await sleep(hub_.env, Peers::kTick);
  }
  sealed_.clear();
}

Task<Result<Custody::Redeem::Reply>> Custody::vouch(Redeem request) {
  Redeem::Reply vouched;
  for (const auto& [id, mark] : request.groups) {
    const Replica* own = hub_.find(id);
    // One in doubt may have forgotten a trace.
    if (own == nullptr || !own->core().sound() || own->core().blank()) continue;
    // The sender would trust a child that it has yet to make, which no seal covers.
    const bool has_forked = own->forks().upper_bound(mark.applied) != own->forks().end();
    if (!has_forked && own->core().term() <= mark.term &&
        has_only_commands_after(own->core().log(), mark.last))
      vouched.push_back(id);
  }
  co_return vouched;
}

}  // namespace varde::replica
