// What a replica's doubt depends on, outside its own group. replication/README.md has the argument.
#include <spdlog/spdlog.h>

#include "base/rules.h"
#include "replication/group/hub.h"

namespace varde::replica {
namespace {

// For a barrier or an election. A voter that answers pings may yet be unable to help with either.
constexpr Duration kPatienceBeforeTheNote = 1s;
// For every voter to be pinged and to answer, and for one that does not to count as absent.
constexpr Duration kTimeToSpeak = 600ms, kTimeToBeAbsent = 1500ms;

}  // namespace

bool Replica::lone() const {
  const Membership& members = core_.log().members();
  return members.votes(hub_.self) && std::ranges::all_of(members.voters, [&](HostId voter) {
           return node_of(voter) == node_of(hub_.self);
         });
}

std::optional<Claim> Replica::claim() const { return machine_ ? machine_->claim() : std::nullopt; }

bool Replica::outdated() const {
  const uint64_t version = core_.log().members().version;
  return enforced("outdated-candidate") &&
         (newest_version_ > version || (machine_ && hub_.listed_after(id_, claim(), version)));
}

// Whether every majority that an older copy of this disk could gather has a voter that would unmask it.
bool Replica::incarnation_is_known() const {
  // A host's very first incarnation has no older copy.
  const LifeRecord& life = hub_.lives.current();
  if (core_.blank() || (life.incarnation.number == 1 && life.disk == DiskId{})) return true;
  return !core_.log().members().is_majority(
      [&](HostId voter) { return node_of(voter) == node_of(hub_.self) || !hub_.peers.knows_run(voter); });
}

void Replica::weigh_doubt() {
  core_.set_disk(hub_.lives.current().disk);
  if (core_.sound()) return;
  if (note_suffices()) return static_cast<void>(trust());
  revived_ |= !core_.blank() && !note_covers();
  if (lone()) hub_.lone_voters.ask();
  // A barrier that came before the note holds would leave in doubt every child that this host has missed.
  const Duration wait = core_.leader() != kNoHost ? kTimeToBeAbsent : kTimeToSpeak;
  const bool early = note_covers() && !note_holds() && hub_.env.now() < doubted_at_ + wait;
  const bool cleared = lone() ? hub_.lone_voters.cleared() : incarnation_is_known() && !early;
  core_.set_clearance({.may_end = cleared || hub_.overrides.heir_of(id_) != kNoHost,
                       .may_stand = !outdated() && (lone() || !must_listen()),
                       .is_whole = note_holds()});
}

// Those who would know of a later incarnation of this host.
const Membership& Replica::known_members() const { return core_.blank() ? sponsors_ : core_.log().members(); }

bool Replica::has_spoken(HostId voter) const { return voter == hub_.self || hub_.peers.has_spoken(voter); }

bool Replica::note_covers() const {
  return !known_members().voters.empty() && sound_in_ != 0 && hub_.lives.unbroken_since(sound_in_);
}

// All its voters may have come back from old images, and know none of the nodes that the group has gone to.
bool Replica::must_listen() const {
  return !note_covers() && hub_.lone_voters.listening() && enforced("outdated-candidate");
}

bool Replica::is_absent(HostId voter) const {
  return !hub_.peers.alive(voter) || hub_.peers.fitness(voter) == Fitness::bad_disk;
}

// Every voter that can speak against it has had its say.
bool Replica::note_holds() const {
  if (!note_covers() || !hub_.custody.is_spent(*this)) return false;
  const Membership& members = known_members();
  // A seal ended its incarnation, and a twin may have begun the next one too.
  const bool has_a_new_incarnation = hub_.lives.was_sealed(sound_in_);
  const auto spoke = [&](HostId voter) {
    return has_spoken(voter) && (!has_a_new_incarnation || voter == hub_.self || hub_.peers.knows_run(voter));
  };
  return members.is_majority(spoke) &&
         std::ranges::all_of(members.voters, [&](HostId voter) { return spoke(voter) || is_absent(voter); });
}

// A barrier or a unanimous election is preferred, since it needs nothing of this machine.
bool Replica::note_suffices() const {
  if (lone()) return note_covers();
  // Members that it has missed may know of a later incarnation, so most present ones must have spoken.
  const bool heard_the_present =
      !outdated() || (later_members_.version >= newest_version_ && later_members_.votes(hub_.self) &&
                      later_members_.is_majority([&](HostId voter) { return has_spoken(voter); }));
  const bool overdue = hub_.env.now() > doubted_at_ + kPatienceBeforeTheNote && heard_the_present;
  return note_holds() && (overdue || std::ranges::any_of(known_members().voters,
                                                         [&](HostId voter) { return is_absent(voter); }));
}

void Replica::reconsider() {
  brief_core();
  hub_.advance_soon(*this);
}

bool Replica::trust() {
  if (core_.sound()) return false;
  core_.trust();
  hub_.advance_soon(*this);
  return true;
}

void Replica::distrust() {
  sound_in_ = 0;
  sponsors_ = {};
  if (lone()) return;  // No peer could end its doubt.
  core_.distrust();
  doubted_at_ = hub_.env.now();
  hub_.advance_soon(*this);
}

// A fellow voter may be one whose later memberships an operator has given up.
void Replica::hear_of_rival(HostId teller, uint64_t version) {
  if (version == kDissolved || core_.log().members().has(teller)) return;
  rival_version_ = std::max(rival_version_, version);
  hub_.advance_soon(*this);
}

// No majority follows a leader that lacks a committed membership, unless it is a majority of old disks.
void Replica::check_for_a_rival(Leading& leading) {
  if (!revived_ || !serving() || rival_version_ <= core_.log().members().version) return;
  if (rival_version_ <= given_up_) {
    rival_version_ = 0;
  } else if (!leading.rival_round) {
    leading.rival_round = core_.confirm();
  } else if (core_.confirmed() >= *leading.rival_round) {
    hub_.lone_voters.diverge(
        fmt::format("node {} and others were started from old copies of their disks, and revived a shard "
                    "that had left them",
                    node_of(hub_.self)));
  }
}

void Replica::hear_of(uint64_t version) {
  const Membership& members = core_.log().members();
  if (version <= members.version) return;
  newest_version_ = std::max(newest_version_, version);
  // Nothing is committed without an only voter, so its disk must have held that membership once.
  if (version != kDissolved && version > given_up_ && lone() && members.voters.size() == 1)
    hub_.lone_voters.refute(*this);
  if (!core_.sound()) reconsider();
}

std::string Replica::describe_doubt(const std::string& down) const {
  if (const Status objection = hub_.lone_voters.check_override(*this); !objection)
    return objection.error().detail;
  if (lone() && (!core_.lost_data() || (!hub_.lone_voters.cleared() && !outdated()))) {
    return fmt::format(
        "its disk may be from before the cluster grew: waiting for {}, or for an operator's override",
        hub_.lone_voters.waiting_for());
  }
  if (outdated() && !core_.blank()) return "it has missed a change of members: waiting for the present ones";
  if (lone())
    return "its disk has lost data, and there is no other replica: an operator must accept the loss";
  return fmt::format("its disk {}: waiting for {}, or for an operator's override",
                     core_.lost_data() ? "has lost data" : "may have been rolled back",
                     down.empty() ? "the other replicas" : down);
}

}  // namespace varde::replica
