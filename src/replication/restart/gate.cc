// The gate that a replica's data passes before it is deleted or overwritten. Each function here is false
// while the copy has yet to be set aside, and is asked again. replication/README.md has the argument.
#include "replication/group/hub.h"
#include "replication/restart/merges.h"

namespace varde::replica {
namespace {

constexpr Duration kAnswerTime = 1s;
constexpr size_t kTermsRemembered = 64;

}  // namespace

raft::Index Replica::known_commit() const {
  return core_.log().holds(logged_commit_) ? std::max(logged_commit_.index, core_.commit()) : core_.commit();
}

// Whether a log that has this entry cannot have all that this one knows to be committed.
bool Replica::is_outvoted_by(raft::EntryId entry) const {
  const raft::Log& log = core_.log();
  const raft::EntryId commit = log.id(known_commit());
  if (entry.index > commit.index) return entry.term < commit.term;
  return entry.index < log.start().index ? entry.term > log.start().term : !log.holds(entry);
}

// A snapshot that is later in both term and index shows its past only by where its terms ended.
bool Replica::is_outvoted_by(const Base& snapshot) const {
  if (is_outvoted_by(snapshot.at)) return true;
  const raft::EntryId commit = core_.log().id(known_commit());
  const std::vector<raft::EntryId>& ends = snapshot.term_ends;
  if (snapshot.at.index <= commit.index || snapshot.at.term == commit.term || ends.empty() ||
      commit.term < ends.front().term)
    return false;
  const auto end = std::ranges::find(ends, commit.term, &raft::EntryId::term);
  return end == ends.end() || end->index < commit.index;
}

void Replica::note_end_of_term() {
  if (term_ends_.size() == kTermsRemembered) term_ends_.erase(term_ends_.begin());
  term_ends_.push_back(core_.log().id(applied_));
}

// Nobody can outvote a lone voter.
bool Replica::has_unlogged_commit() const {
  return core_.commit() > base_.at.index &&
         !(core_.log().holds(logged_commit_) && logged_commit_.index >= core_.commit()) && !lone();
}

// A new disk has nothing from before an override.
bool Replica::may_be_unseen() const { return !hub_.marks.was_seen_by_an_override() && !core_.lost_data(); }

// Both are of this group. Only an override that gives up disks makes its membership leap, and one of an
// earlier release did not.
bool Replica::was_passed_over(uint64_t own_version, uint64_t later_version) const {
  const bool has_leapt = later_version > own_version + kLostVersions / 2;
  const bool is_in_question = !dismissed_in_step_ && hub_.marks.missed_an_earlier_override(id_);
  return later_version != kDissolved && (has_leapt || is_in_question) && may_be_unseen();
}

// Nothing can be kept of a damaged one.
bool Replica::may_go(Worth worth) { return !is<Staying>() || hub_.aside.secure(*this, worth); }

bool Replica::may_take(const RaftMessage& message) {
  if (objects_to(message)) return false;
  const auto* append = std::get_if<raft::Append>(&message.message.body);
  if (append == nullptr || message.message.term < core_.term() || !machine_) return true;
  const raft::Log& log = core_.log();
  leaders_version_ = message.members_version;
  if (is_outvoted_by(append->prev)) return may_go(Worth::outvoted);
  raft::Index index = append->prev.index;
  for (const raft::EntryView& entry : append->entries) {
    index = index + 1;
    if (index > log.last().index) break;
    if (is_outvoted_by(raft::EntryId{entry.term, index})) return may_go(Worth::outvoted);
    if (index >= log.start().index && !log.holds({entry.term, index}))
      return hub_.marks.is_informed() &&
             (!was_passed_over(log.members().version, leaders_version_) || may_go(Worth::unseen));
  }
  return true;
}

bool Replica::skips_a_fork(raft::EntryId snapshot) const {
  const auto next = forks_.upper_bound(applied_);
  return claim() && next != forks_.end() && next->first <= snapshot.index;
}

bool Replica::may_install(const Base& snapshot, bool keys_have_leaders) {
  if (!machine_) return true;
  const raft::Log& log = core_.log();
  if (is_outvoted_by(snapshot)) return may_go(Worth::outvoted);
  if (!log.holds(snapshot.at) && !hub_.marks.is_informed()) return false;
  if (!log.holds(snapshot.at) &&
      was_passed_over(log.members().version, std::max(leaders_version_, snapshot.members.version)))
    return may_go(Worth::unseen);
  return keys_have_leaders || !skips_a_fork(snapshot.at) || may_go(Worth::keys);
}

// Its keys have leaders, but those may descend from a staler copy.
bool Replica::may_leave() {
  if (!machine_) return true;
  if (!dismissed_in_step_ && !hub_.marks.is_informed()) return false;
  const uint64_t version = core_.log().members().version;
  if (was_passed_over(version, dismissal_->version) || was_passed_over(version, newest_known_version()))
    return may_go(Worth::unseen);
  // A merge begins with a freeze in this very log. Without one, the tombstone may be of another history.
  const bool is_hearsay = dismissal_->version == kDissolved && !machine_->is_frozen();
  if ((dismissed_in_step_ && !is_hearsay) || !claim() || !may_be_unseen()) return true;
  if (!owners_version_) {
    if (seeking_proof_.size() == 0) seeking_proof_.spawn(leave_once_owners_are_known());
    return false;
  }
  if (dismissed_in_step_) return true;
  // Another group's membership says nothing of this one's past, so the catalogue's record decides.
  const bool is_unseen = *owners_version_ == kDissolved ? hub_.marks.was_passed_over(id_)
                                                        : was_passed_over(version, *owners_version_);
  return !is_unseen || may_go(Worth::unseen);
}

Task<> Replica::leave_once_owners_are_known() {
  const Claim own = *claim();
  const AskSuccessors::Reply version = co_await hub_.aside.ask({id_, own, machine_->end_of_claim()});
  if (!version || (*version == kDissolved && !co_await hub_.marks.refresh())) co_return;
  // Without proof of a merge, its keys have gone to another history.
  if (*version == kDissolved && dismissal_ && dismissal_->version == kDissolved) {
    const Result<bool> ousted =
        co_await hub_.rpc.call(hub_.self, AskWhetherOusted{id_, own.key}, 3 * kAnswerTime);
    if (!ousted || (*ousted && !may_go(Worth::outvoted))) co_return;
  }
  owners_version_ = version;
  leave();
}

Task<> Replica::leave_once_led_by_one_of(std::vector<HostId> hosts) {
  std::vector<Task<Result<Membership>>> calls;
  calls.reserve(hosts.size());
  for (const HostId host : hosts) calls.push_back(hub_.rpc.call(host, AskLeader{id_}, kAnswerTime));
  const std::vector<Result<Membership>> replies = co_await all(hub_.env, std::move(calls));
  if (std::ranges::any_of(replies, [&](const auto& led) { return led && !led->has(hub_.self); })) leave();
}

}  // namespace varde::replica
