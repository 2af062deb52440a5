// What a replica does when the directory is ahead of it, and in an override.
#include <spdlog/spdlog.h>

#include "replication/group/hub.h"

namespace varde::replica {
namespace {

constexpr uint64_t kLostTerms = 1 << 16;

}  // namespace

uint64_t Replica::newest_known_version() const {
  uint64_t newest = core_.log().members().version;
  const std::optional<Membership> listed = hub_.listed_after(id_, claim(), newest);
  for (const uint64_t version : {newest_version_, rival_version_, grown_to_, listed ? listed->version : 0}) {
    if (version != kDissolved) newest = std::max(newest, version);
  }
  return newest;
}

// A new disk that replays a parent's log makes its children again, as they were born. That is no copy of
// them.
bool Replica::may_be_last_copy() const {
  return claim() && !(core_.log().last() == raft::kGenesis && core_.lost_data());
}

TakeStock::Copy Replica::describe_copy() const {
  const raft::Log& log = core_.log();
  const bool missed_members = !core_.blank() && newest_known_version() > log.members().version;
  return {.last = log.last(),
          .members = log.members(),
          .leader = core_.leader(),
          .sound = core_.sound(),
          .has_state = machine_ != nullptr,
          // A leader that has given them up is about to outnumber them.
          .missed_members = missed_members && !(core_.leading() && newest_known_version() <= given_up_),
          .lost_keys = outdated() && !missed_members,
          .is_heir = core_.is_heir(),
          .serving = serving(),
          .dismissed = is_dismissed(),
          .claim = is<Staying>() && may_be_last_copy() ? claim() : std::nullopt,
          .end_of_claim = machine_ ? machine_->end_of_claim() : 0};
}

uint64_t Replica::version_beyond(uint64_t known) {
  return std::max(known, claim().value_or(Claim{}).epoch) + kLostVersions +
         hub_.env.random().below(kLostVersions);
}

bool Replica::become_heir(uint64_t name, const Mandate& mandate) {
  if (is<Leaving>()) return false;
  if (!core_.leading() && (core_.leader() != kNoHost || core_.log().last() != mandate.last)) return false;
  hear_of_overrides({name});
  if (mandate.gives_up_disks) given_up_ = newest_known_version();
  if (core_.leading()) return true;
  raft::Inheritance inheritance;
  for (const auto& [host, elector] : mandate.electors) inheritance.electors[host] = elector.disk;
  // A lone voter may know nothing of its cluster, and must outnumber only what it has been shown to be lost.
  if (mandate.gives_up_disks && !lone()) inheritance.members_version = version_beyond(given_up_);
  core_.inherit(std::move(inheritance));
  return true;
}

void Replica::refound(uint64_t name, std::vector<HostId> voters) {
  if (!is<Staying>() || !machine_ || core_.leader() != kNoHost) return;
  if (!claim()) {
    spdlog::warn("this node has the last copy of shard {}, which goes on with other members", id_);
    return go_on_with(core_.log(), name, std::move(voters));
  }
  if (!base_.checkpoint || !core_.log().holds(base_.at)) return request_checkpoint();
  Replica& copy = hub_.find_or_add(new_group_id(hub_.env.random()));
  spdlog::warn("this node has the last copy of keys of shard {}, which goes on as shard {}", id_, copy.id_);
  copy.found_from(base_, core_.log(), name, std::move(voters));
  copy.know_committed(core_.log().id(core_.commit()), core_.term());
  // The copy's entries precede this tombstone in the log.
  fate_ = Leaving{is_dismissed() ? *dismissal_ : Membership{core_.log().members().version}};
  hub_.advance_soon(*this);
}

void Replica::found_from(Base base, raft::Log log, uint64_t name, std::vector<HostId> voters) {
  hear_of_overrides({name});
  adopt(std::move(base));
  restore();
  go_on_with(std::move(log), name, std::move(voters));
}

// New voters are named twice. A new leader counts all but the last membership in its log as committed, and so
// has a state to send them.
void Replica::go_on_with(raft::Log log, uint64_t name, std::vector<HostId> voters) {
  hear_of_overrides({name});
  if (!voters.empty()) {
    const raft::Term term{fmt::underlying(std::max(core_.term(), log.last().term)) + kLostTerms};
    Membership members{version_beyond(std::max(newest_known_version(), log.members().version)),
                       std::move(voters)};
    log.append(term, raft::Kind::members, encode(members));
    ++members.version;
    log.append(term, raft::Kind::members, encode(members));
  }
  core_.copy_entries({hub_.self, {}, std::move(log), [](HostId /*peer*/) { return false; }, 0});
  flush();
  reconsider();
}

std::set<uint64_t> Replica::overrides() const { return {overrides_.begin(), overrides_.end()}; }

// They reach the disk before any vote or entry that came with them.
void Replica::hear_of_overrides(const std::vector<uint64_t>& names) {
  const size_t known = overrides_.size();
  for (const uint64_t name : names) {
    if (std::ranges::count(overrides_, name) == 0 && !(machine_ && machine_->has_settled(name)))
      overrides_.push_back(name);
  }
  if (overrides_.size() > known) write_ballot();
}

void Replica::forget_settled_overrides() {
  if (machine_) std::erase_if(overrides_, [&](uint64_t name) { return machine_->has_settled(name); });
}

// Those who held this replica's tombstone may all have lost it.
void Replica::consult_directory() {
  const Membership& members = core_.log().members();
  if (core_.blank() || (!machine_ && core_.leader() != kNoHost)) return;
  const std::optional<Membership> listed = hub_.listed_after(id_, claim(), members.version);
  if (!listed) return;
  if (!std::ranges::all_of(listed->voters, [&](HostId host) { return node_of(host) == node_of(hub_.self); }))
    hear_of_growth(listed->version);
  hear_of(listed->version);
  if (core_.leader() == kNoHost) {
    // That its keys have gone to another group does not show that any disk still has that group.
    // The directory lists no learners, so only a member can say that this host is out.
    for (const HostId host : listed->others(hub_.self)) hub_.rpc.send(host, Inquiry{id_, members_.version});
  } else if (serving() && listed->version <= given_up_ && core_.may_change_members()) {
    // The operator has given up that membership with the disks that held it, but routes still follow it.
    Membership renumbered = members;
    renumbered.version = listed->version + 1;
    core_.change_members(std::move(renumbered));
    hub_.advance_soon(*this);
  }
}

}  // namespace varde::replica
