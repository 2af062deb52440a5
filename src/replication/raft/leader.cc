#include "base/codec.h"
#include "replication/raft/core.h"

namespace varde::raft {
namespace {

constexpr uint64_t kMessageBytes = 1 << 20;
constexpr uint64_t kWindowBytes = 8 << 20;
// A follower that is not needed gets its entries in lumps of this size, so that it applies few at a time,
constexpr uint64_t kLumpEntries = 32, kLumpBytes = 64 << 10;
// and syncs them at once if it has this much unsynced.
constexpr uint64_t kBulkBytes = 512 << 10;
constexpr uint32_t kLavishTicks = 4;
constexpr uint32_t kRetryTicks = 2;  // Doubles while a follower makes no progress.
constexpr uint32_t kMostDoublings = 3;
constexpr uint32_t kDoubtTicks = 6, kHelplessTicks = 40;

}  // namespace

void Core::lead_first_term() {
  if (term() == kGenesis.term && sound() && leader() == kNoHost) become_leader({});
}

void Core::become_leader(const std::map<HostId, Vote>& unanimous) {
  VARDE_CHECK(sound() && (ballot_.vote == self_ || term() == kGenesis.term));
  const Index term_start = log_.last().index + 1;
  role_ = Leader{.term_start = term_start};
  campaigns_ = 0;
  behind_ = false;
  // A restart forgets the commit index. Voters that lost their disks may be needed to commit anything, and
  // only a state that has them as members can repair them. Each joined as a learner by this entry.
  know_committed(log_.earlier_members_index());
  track_members();
  // The same order in all of a host's groups, so that their messages and the follower's syncs are shared.
  std::ranges::sort(as_leader().followers, {}, [&](const Progress& each) {
    return Random(static_cast<uint64_t>(self_) << 32 | static_cast<uint32_t>(each.host)).next();
  });
  begin_term();
  for (const auto& [host, vote] : unanimous) {
    if (Progress* follower = progress_of(host); follower != nullptr && vote.doubt != kSound) {
      follower->doubt = vote.doubt;
      follower->barrier = term_start;
      follower->voted_in_doubt = true;
    }
  }
}

// §3.6.2, §6.4. An heir's membership keeps the names of the lost disks until their successors are sound.
void Core::begin_term() {
  const std::optional<Inheritance> inherited = std::exchange(inheritance_, std::nullopt);
  if (!inherited || inherited->members_version == 0) return append_own(Kind::noop);
  Membership members = log_.members();
  members.version = inherited->members_version;
  if (!members.votes(self_)) {
    std::erase(members.learners, self_);
    std::erase(members.standbys, self_);
    members.voters.push_back(self_);
  }
  append_own(Kind::members, encode(members));
  know_committed(log_.earlier_members_index());
}

void Core::track_members() {
  std::vector<Progress>& followers = as_leader().followers;
  std::erase_if(followers, [&](const Progress& each) { return !log_.members().has(each.host); });
  const Index last = log_.last().index;
  for (const HostId host : log_.members().others(self_)) {
    if (progress_of(host) == nullptr)
      followers.push_back({.host = host, .next = last + 1, .window_start = last, .due = true});
  }
}

Core::Progress* Core::progress_of(HostId host) {
  auto* leader = std::get_if<Leader>(&role_);
  if (leader == nullptr) return nullptr;
  const auto found = std::ranges::find(leader->followers, host, &Progress::host);
  return found == leader->followers.end() ? nullptr : &*found;
}

const Core::Progress& Core::progress_of_member(HostId host) const {
  return *std::ranges::find(as_leader().followers, host, &Progress::host);
}

Index Core::propose(Bytes command) {
  VARDE_CHECK(leading());
  return log_.append(term(), Kind::command, std::move(command));
}

void Core::hurry() {
  Index& wanted = as_leader().wanted;
  effects_.sync_now |= std::exchange(wanted, log_.last().index) < log_.last().index;
}

void Core::append_own(Kind kind, Bytes data) {
  log_.append(term(), kind, std::move(data));
  hurry();
  as_leader().lavish_ticks = kLavishTicks;
}

std::optional<Awaited> Core::awaited() const {
  const auto* leader = std::get_if<Leader>(&role_);
  if (leader == nullptr || leader->followers.empty() || leader->lavish_ticks > 0 ||
      (commit_ >= leader->wanted && leader->confirmed == leader->round)) {
    return std::nullopt;
  }
  return Awaited{leader->wanted, leader->round};
}

void Core::hedge(Awaited awaited) {
  auto* leader = std::get_if<Leader>(&role_);
  if (leader == nullptr || (commit_ >= awaited.index && leader->confirmed >= awaited.round)) return;
  leader->lavish_ticks = 1;
  if (leader->confirmed < leader->round) ask_to_confirm(leader->followers.size());
}

// The first condition closes the hole in §4.1 that Ongaro reported in 2015.
bool Core::may_change_members() const { return commit_ >= term_start() && commit_ >= log_.members_index(); }

std::map<HostId, DiskId> Core::disks_of(const std::vector<HostId>& voters) const {
  std::map<HostId, DiskId> disks;
  for (const HostId voter : voters) {
    const auto follower = std::ranges::find(as_leader().followers, voter, &Progress::host);
    DiskId disk = voter == self_ ? disk_ : log_.members().disk_of(voter);
    if (follower != as_leader().followers.end()) disk = follower->sound_disk.value_or(disk);
    if (disk != DiskId{}) disks[voter] = disk;
  }
  return disks;
}

// A voter's new disk takes over the vote only once it is sound, and so holds all that the old one did.
void Core::record_disks() {
  as_leader().disks_changed = false;
  if (disks_of(log_.members().voters) == log_.members().disks) return;
  Membership members = log_.members();
  ++members.version;
  change_members(std::move(members));
}

void Core::change_members(Membership members) {
  VARDE_CHECK(may_change_members() && members.votes(self_) && members.version > log_.members().version);
  members.disks = disks_of(members.voters);
  append_own(Kind::members, encode(members));
  track_members();
  // Those who were asked to confirm may no longer be members.
  as_leader().round_wanted |= as_leader().confirmed < as_leader().round;
}

void Core::announce() {
  hurry();
  as_leader().lavish_ticks = kLavishTicks;
  for (Progress& follower : as_leader().followers) follower.due |= !follower.probing;
}

void Core::inform(HostId follower) {
  if (Progress* found = progress_of(follower)) found->slow_due = !settled(*found) && !found->probing;
}

uint64_t Core::confirm() {
  as_leader().round_wanted = true;
  return as_leader().round + 1;
}

void Core::resign(HostId successor) {
  for (const Progress& follower : as_leader().followers) send(follower.host, Resigned{successor});
  campaigns_ = 1;
  become_follower();
}

std::optional<uint64_t> Core::lag(HostId follower) const {
  const std::vector<Progress>& followers = as_leader().followers;
  const auto found = std::ranges::find(followers, follower, &Progress::host);
  if (found == followers.end() || !reachable_(follower) || found->probing || found->doubt != kSound ||
      (found->refuses && found->backoff == kMostDoublings) ||
      found->held < std::max(log_.start().index, std::min(commit_, log_.members_index()))) {
    return std::nullopt;
  }
  return log_.bytes(found->held, log_.last().index) + found->backlog_bytes;
}

std::optional<uint64_t> Core::arrear(HostId follower, Index index) const {
  const std::vector<Progress>& followers = as_leader().followers;
  const auto found = std::ranges::find(followers, follower, &Progress::host);
  if (found == followers.end() || found->held >= index) return std::nullopt;
  return log_.bytes(std::max(found->held, log_.start().index), log_.last().index);
}

Index Core::held_by_those_in_reach() const {
  Index held = log_.last().index;
  for (const Progress& each : as_leader().followers) {
    if (!reachable_(each.host) || each.backoff == kMostDoublings) continue;
    // One that is probed at the log's start is fetching a snapshot, unless it has only dropped what follows.
    if (!each.probing) {
      held = std::min(held, each.held);
    } else if (each.held >= log_.start().index || each.next > log_.start().index + 1) {
      held = std::min(held, each.next - 1);
    }
  }
  return held;
}

bool Core::has_nearly_applied(HostId follower, Index index) const {
  return std::ranges::any_of(as_leader().followers, [&](const Progress& each) {
    return each.host == follower && each.commit >= index && each.backlog_bytes == 0;
  });
}

void Core::handle(HostId from, const Appended& appended) {
  Progress* follower = progress_of(from);
  if (follower == nullptr || appended.matched > log_.last().index) return;
  note_doubt(*follower, appended.doubt);
  if (appended.matched < log_.start().index) {
    // Late, or from a follower that has just installed a snapshot and cannot tell what it shares with us.
    if (follower->probing) probe(from);
    return;
  }
  if (follower->probing || appended.matched > follower->probed)
    follower->refuses = appended.matched == follower->probed && appended.matched < log_.last().index;
  if ((follower->probing && !follower->refuses) || appended.durable > follower->held ||
      appended.commit > follower->commit || appended.backlog_bytes < follower->backlog_bytes) {
    follower->silent_ticks = follower->backoff = 0;
  }
  if (std::exchange(follower->probing, false)) {
    follower->probed = appended.matched;
    follower->due |= follower->refuses;
    follower->next = appended.matched + 1;
    follower->window_start = appended.matched;
  }
  follower->next = std::max(follower->next, appended.matched + 1);
  follower->window_start = std::max(follower->window_start, appended.durable);
  const size_t as_far = std::ranges::count_if(
      as_leader().followers, [&](const Progress& each) { return each.held >= appended.durable; });
  const bool quick = appended.durable > follower->held && appended.durable <= follower->urged &&
                     as_far + 1 < log_.members().majority();
  follower->held = std::max(follower->held, appended.durable);
  follower->commit = std::max(follower->commit, appended.commit);
  follower->backlog_bytes = appended.backlog_bytes;
  if (appended.doubt == kSound) {
    follower->counted = std::max(follower->counted, appended.durable);
    as_leader().disks_changed |= std::exchange(follower->sound_disk, appended.disk) != appended.disk;
  }
  if (quick) note_quickest(*follower);
  advance_commit();
}

void Core::prefer(HostId follower) {
  if (Progress* found = progress_of(follower)) std::rotate(as_leader().followers.data(), found, found + 1);
}

void Core::note_quickest(Progress& follower) {
  const size_t place = &follower - as_leader().followers.data();
  if (place + 1 < log_.members().majority()) return;
  effects_.preferred = follower.host;
  prefer(follower.host);
}

void Core::handle(HostId from, const Rejected& rejected) {
  Progress* follower = progress_of(from);
  if (follower == nullptr) return;
  note_doubt(*follower, rejected.doubt);
  if (follower->probing && rejected.prev + 1 != follower->next) return;
  const Index prev = log_.last_within(rejected.hint).value_or(log_.start()).index;
  follower->held = std::min(follower->held, rejected.hint.index);
  follower->probing = true;
  follower->next = prev + 1;
  follower->urged = std::min(follower->urged, prev);
  follower->due |= prev < rejected.prev;  // Otherwise it is fetching a snapshot.
}

void Core::handle(HostId from, const Confirmed& confirmed) {
  Progress* follower = progress_of(from);
  if (follower == nullptr) return;
  Leader& leader = as_leader();
  follower->confirmed = std::max(follower->confirmed, confirmed.round);
  if (confirmed.round <= leader.confirmed) return;
  note_quickest(*follower);
  leader.confirmed = std::max(leader.confirmed, reached_by_majority(leader.round, &Progress::confirmed));
}

// A new doubt gets a barrier: an entry that is newer than anything the follower can have forgotten.
void Core::note_doubt(Progress& follower, Doubt doubt) {
  if (std::exchange(follower.doubt, doubt) == doubt || doubt == kSound) return;
  append_own(Kind::noop);
  follower.barrier = log_.last().index;
  follower.voted_in_doubt = false;
  follower.held = follower.urged = follower.commit = Index{};
  follower.probed.reset();
}

bool Core::admitted(const Progress& follower) const {
  return follower.doubt == kSound || follower.voted_in_doubt || commit_ >= follower.barrier;
}

bool Core::settled(const Progress& follower) const {
  return (!follower.probing && follower.held == log_.last().index && follower.commit >= commit_ &&
          follower.backlog_bytes == 0 && follower.doubt == kSound) ||
         !reachable_(follower.host);
}

// It owes an answer that will not wait for a slow tick.
bool Core::overdue(const Progress& follower) const {
  return (follower.probing || follower.held < follower.urged || follower.doubt != kSound ||
          follower.backlog_bytes > 0) &&
         reachable_(follower.host);
}

bool Core::counts(const Progress& follower) const {
  return log_.members().votes(follower.host) && follower.doubt == kSound && reachable_(follower.host);
}

bool Core::has_quorum(bool count_doubtful) const {
  return log_.members().is_majority([&](HostId voter) {
    return voter == self_ || (reachable_(voter) && (count_doubtful || admitted(progress_of_member(voter))));
  });
}

// A voter waits for its barrier, and those who would commit that take no entries.
bool Core::lacks_help() const {
  const auto waits = [&](const Progress& each) {
    return log_.members().votes(each.host) && reachable_(each.host) && !each.probing && !admitted(each);
  };
  return std::ranges::any_of(as_leader().followers, waits) && !log_.members().is_majority([&](HostId voter) {
    if (voter == self_) return true;
    const Progress& follower = progress_of_member(voter);
    return reachable_(voter) && admitted(follower) && !follower.probing;
  });
}

template <class Value>
Value Core::reached_by_majority(Value own, Value Progress::* field) const {
  return log_.members().reached_by_majority(
      [&](HostId voter) { return voter == self_ ? own : progress_of_member(voter).*field; });
}

void Core::advance_commit() {
  const Index reached = reached_by_majority(durable_, &Progress::counted);
  const Index before = commit_;
  if (reached >= term_start()) commit_ = std::max(commit_, reached);  // §3.6.2
  VARDE_CHECK(commit_ == before || log_.id(commit_).term == term());
  floor_ = commit_;
  for (Progress& follower : as_leader().followers) {
    floor_ = std::min(floor_, follower.held);
    follower.due |= follower.doubt != kSound && before < follower.barrier && follower.barrier <= commit_;
  }
}

void Core::probe(HostId peer) {
  if (Progress* follower = progress_of(peer)) {
    follower->due = true;
    follower->backoff = 0;
  }
}

// Everything up to `target` is to be sent, synced and answered at once.
void Core::replicate(Progress& follower, Index target) {
  const Index last = log_.last().index;
  if (follower.next <= log_.start().index) {
    follower.next = log_.start().index + 1;
    follower.due |= !std::exchange(follower.probing, true);
  }
  if (log_.bytes(follower.held, last) >= kBulkBytes) target = last;
  for (;;) {
    const uint64_t unsent = last + 1 - follower.next;
    const bool streams =
        !follower.probing && unsent > 0 &&
        (follower.refuses ? follower.next == follower.window_start + 1
                          : log_.bytes(follower.window_start, follower.next - 1) < kWindowBytes);
    const bool urges =
        !follower.probing && std::max(follower.urged, follower.held) < target && (streams || unsent == 0);
    const bool prompt = std::exchange(follower.due, false) || urges;
    const bool lump =
        streams && (unsent >= kLumpEntries || log_.bytes(follower.next - 1, last) >= kLumpBytes);
    if (!std::exchange(follower.slow_due, false) && !prompt && !lump) return;

    Append append{.prev = log_.id(follower.next - 1), .commit = commit_, .floor = floor_, .prompt = prompt};
    append.oldest = follower.probing && append.prev == log_.start();
    if (streams) append.entries = log_.read(follower.next, follower.refuses ? 0 : kMessageBytes);
    if (follower.doubt != kSound && admitted(follower)) append.admission = {follower.doubt, follower.barrier};
    follower.next = follower.next + append.entries.size();
    if (prompt && !follower.probing) follower.urged = follower.next - 1;
    send(follower.host, std::move(append));
  }
}

void Core::ask_to_confirm(size_t followers) {
  const Leader& leader = as_leader();
  for (const Progress& each : leader.followers) {
    if (followers == 0) return;
    if (!counts(each)) continue;
    send(each.host, Confirm{leader.round});
    --followers;
  }
}

// Nothing is sent again blindly: an empty Append goes instead, and its rejection reveals a loss.
void Core::tick(Leader& leader) {
  if (leader.lavish_ticks > 0) --leader.lavish_ticks;
  for (Progress& follower : leader.followers) {
    if (!overdue(follower) || ++follower.silent_ticks < kRetryTicks << follower.backoff) continue;
    follower.due = true;
    follower.silent_ticks = 0;
    follower.backoff = std::min(follower.backoff + 1, kMostDoublings);
  }
  if (leader.confirmed < std::exchange(leader.round_at_tick, leader.round)) {
    ask_to_confirm(leader.followers.size());
  }
  // Too many followers in doubt can only be admitted by a unanimous election.
  leader.ticks_in_doubt = has_quorum(/*count_doubtful=*/false) ? 0 : leader.ticks_in_doubt + 1;
  leader.ticks_without_help = lacks_help() ? leader.ticks_without_help + 1 : 0;
  if (leader.ticks_in_doubt >= kDoubtTicks || leader.ticks_without_help >= kHelplessTicks) resign();
}

void Core::flush(Leader& leader) {
  // A lone voter is elected before its vote is durable. After a crash it could lead the same term again, and
  // a learner would take the first life's entries for the second's.
  if (log_.members().voters.size() == 1 && durable_ < leader.term_start) return;
  if (leader.disks_changed && may_change_members()) record_disks();
  const size_t asked = leader.lavish_ticks > 0 ? leader.followers.size() : log_.members().majority() - 1;
  size_t needed = asked;
  for (Progress& follower : leader.followers) {
    if (!reachable_(follower.host)) continue;
    const bool helps = counts(follower) && !follower.probing;
    // One that is catching up is not kept waiting either.
    replicate(follower, needed > 0 || !helps ? leader.wanted : Index{});
    if (needed > 0 && helps) --needed;
  }
  if (!std::exchange(leader.round_wanted, false)) return;
  ++leader.round;
  leader.confirmed = std::max(leader.confirmed, reached_by_majority(leader.round, &Progress::confirmed));
  ask_to_confirm(asked);
}

}  // namespace varde::raft
