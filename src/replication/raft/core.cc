// What all roles share, and following.
#include "replication/raft/core.h"

#include <utility>

#include "base/check.h"
#include "base/rules.h"

namespace varde::raft {
namespace {

constexpr uint64_t kNotableBacklogBytes = 16 << 10;

}  // namespace

Core::Core(HostId self, Ballot ballot, Log log, Reachable reachable, uint64_t seed)
    : self_(self),
      ballot_(ballot),
      log_(std::move(log)),
      reachable_(std::move(reachable)),
      random_(seed),
      role_(Follower{}),
      doubt_(enforced("restart-rule") ? Doubt{random_.next() | 1} : kSound),
      commit_(log_.start().index),
      applied_(commit_),
      written_(log_.last().index),
      stateless_(blank()) {
  ballot_.term = std::max(ballot_.term, log_.last().term);
  wait_to_campaign();
}

void Core::step(HostId from, const Message& message) {
  const auto* request = std::get_if<RequestVote>(&message.body);
  if (request != nullptr && request->trial) return answer_trial(from, message.term, *request);
  observe(message.term);
  // A trial is answered from the voter's own term, which may be lower.
  if (message.term == term() || std::holds_alternative<Vote>(message.body)) {
    std::visit([&](const auto& body) { handle(from, body); }, message.body);
  } else if (std::holds_alternative<Append>(message.body) || std::holds_alternative<Confirm>(message.body)) {
    send(from, Vote{});  // Any message of a newer term deposes the sender.
  }
}

void Core::tick() {
  if (auto* leader = std::get_if<Leader>(&role_)) return tick(*leader);
  // A straggler can make this replica follow a leader that has already been reported gone.
  if (leader() != kNoHost) return peer_changed(leader());
  if (ticks_to_campaign_ == 0 || --ticks_to_campaign_ == 0) campaign();
}

bool Core::quiet() const {
  const auto* leader = std::get_if<Leader>(&role_);
  if (leader == nullptr) return this->leader() != kNoHost ? reachable_(this->leader()) : !could_win();
  return leader->confirmed == leader->round && commit_ >= leader->wanted && leader->lavish_ticks == 0 &&
         std::ranges::none_of(leader->followers, [&](const Progress& each) { return overdue(each); });
}

void Core::slow_tick() {
  if (auto* leader = std::get_if<Leader>(&role_)) {
    for (Progress& follower : leader->followers)
      follower.slow_due = !settled(follower) && !follower.probing && !follower.refuses;
  } else if (has_deferred()) {
    reply_soon();
  }
}

bool Core::has_deferred() const {
  if (const auto* leader = std::get_if<Leader>(&role_)) {
    return !std::ranges::all_of(leader->followers, [&](const Progress& each) { return settled(each); });
  }
  // Doubt is told again and again, since a straggler from an earlier life can make the leader forget it.
  return leader() != kNoHost && (std::get<Follower>(role_).owes_reply || !sound());
}

void Core::persisted(Receipt receipt) {
  if (receipt.generation != generation_ || receipt.last <= durable_) return;
  VARDE_CHECK(receipt.last <= written_);
  if (auto* follower = std::get_if<Follower>(&role_)) {
    follower->owes_reply |= follower->matched > durable_;
    follower->reply_now |= follower->urged > durable_;
  }
  durable_ = receipt.last;
  if (leading()) advance_commit();
}

void Core::peer_changed(HostId peer) {
  if (leading()) {
    probe(peer);
    if (!has_quorum(/*count_doubtful=*/true)) resign();
  } else if (peer == leader()) {
    if (!reachable_(peer)) lose_leader();
  } else if (leader() == kNoHost && reachable_(peer) && campaigns_ > 1) {
    campaigns_ = 1;
    wait_to_campaign();
  }
}

Effects Core::take_effects() {
  if (auto* leader = std::get_if<Leader>(&role_)) flush(*leader);
  if (auto* follower = std::get_if<Follower>(&role_)) flush(*follower);
  const Index last = log_.last().index;
  VARDE_CHECK(applied_ <= commit_ && commit_ <= last && durable_ <= written_ && written_ <= last);
  if (written_ < last) effects_.write_from = written_ + 1;
  effects_.sync_now |= wants_receipt_ || effects_.write_ballot || !effects_.send_when_durable.empty();
  if (std::exchange(wants_receipt_, false) || written_ < last) effects_.receipt = {last, generation_};
  written_ = last;
  return std::exchange(effects_, {});
}

void Core::install(EntryId base, const Membership& members) {
  VARDE_CHECK(base.index >= log_.start().index);
  if (log_.holds(base)) {
    log_.drop_through(base.index);
    written_ = std::max(written_, base.index);
  } else {
    if (leading()) resign();
    log_ = Log(base, members);
    written_ = base.index;
    durable_ = std::min({durable_, commit_, base.index - 1});
    commit_ = base.index;
    ++generation_;
  }
  observe(base.term);
  commit_ = std::max(commit_, base.index);
  applied_ = base.index;
  stateless_ = behind_ = false;
  wants_receipt_ = true;
  wait_to_campaign();
  if (auto* follower = std::get_if<Follower>(&role_)) {
    // Only the leader can say what matches now.
    follower->matched = std::min(follower->matched, base.index);
    follower->urged = base.index;
  }
  reply_soon();
}

bool Core::rewind(Log longer) {
  const Index base = longer.start().index;
  VARDE_CHECK(stateless_ && base <= commit_);
  if (base < log_.start().index) {
    if (!longer.holds(log_.start())) return false;
    longer.drop_after(log_.start().index);
    for (Index next = log_.start().index + 1; next <= log_.last().index; next = next + 1) {
      const EntryView entry = log_.at(next);
      longer.append(entry.term, entry.kind, Bytes(entry.data));
    }
    log_ = std::move(longer);
  }
  applied_ = base;
  if (leading()) resign();  // Each term has one machine that leads it.
  return true;
}

void Core::copy_entries(const Core& other) {
  VARDE_CHECK(other.log_.holds(log_.last()));
  observe(other.term());
  while (log_.last() != other.log_.last()) {
    const EntryView entry = other.log_.at(log_.last().index + 1);
    log_.append(entry.term, entry.kind, Bytes(entry.data));
  }
  know_committed(other.commit_);
}

void Core::set_applied(Index applied) {
  VARDE_CHECK(applied <= commit_);
  applied_ = applied;
  if (most_kept_bytes_ == 0) return compact(floor_);
  kept_after_ = std::max(kept_after_, log_.start().index);
  while (log_.bytes(kept_after_, applied_) > most_kept_bytes_) kept_after_ = kept_after_ + 1;
  compact(std::min(floor_, kept_after_));
}

void Core::keep_after(Index index, uint64_t most_bytes) {
  kept_after_ = std::max(kept_after_, index);
  most_kept_bytes_ = most_bytes;
}

void Core::trust() {
  if (sound()) return;
  end_doubt(ballot_.fresh_after);
  campaigns_ = 0;
  wait_to_campaign();
}

void Core::distrust() {
  if (leading()) resign();
  if (leader() == kNoHost) become_follower();
  effects_.write_ballot = true;
  rename_doubt();
}

void Core::rename_doubt() {
  doubt_ = Doubt{random_.next() | 1};
  if (auto* follower = std::get_if<Follower>(&role_)) follower->barrier.reset();
  reply_soon();
}

void Core::set_clearance(Clearance clearance) {
  // Until now a twin may have acknowledged entries in its name, so an earlier barrier is too early.
  const bool cleared = clearance.may_end && !clearance_.may_end;
  if (cleared && !sound() && leader() != kNoHost) rename_doubt();
  clearance_ = clearance;
}

void Core::set_disk(DiskId disk) {
  if (std::exchange(disk_, disk) == disk) return;
  if (leading()) as_leader().disks_changed = true;
  reply_soon();
}

HostId Core::leader() const {
  if (const auto* follower = std::get_if<Follower>(&role_)) return follower->leader;
  return leading() ? self_ : kNoHost;
}

void Core::observe(Term term) {
  if (term > this->term()) enter_term(term);
}

void Core::enter_term(Term term) {
  VARDE_CHECK(term > this->term());
  ballot_.term = term;
  ballot_.vote = kNoHost;
  effects_.write_ballot = true;
  become_follower();
}

void Core::become_follower() {
  role_ = Follower{};
  wait_to_campaign();
}

void Core::follow(HostId leader) {
  if (this->leader() == leader) return;
  role_ = Follower{.leader = leader};
  inheritance_.reset();
  spurned_ = met_a_rival_ = false;
  campaigns_ = 0;
}

void Core::handle(HostId from, const Append& append) {
  if (leading()) return;  // Two leaders of one term: trust() was abused, and neither will last.
  follow(from);
  auto& follower = std::get<Follower>(role_);
  if (append.admission && append.admission->doubt == doubt_) follower.barrier = append.admission->barrier;
  if (stateless_) return send(from, Rejected{append.prev.index, {}, doubt_});
  if (!agrees(append.prev)) {
    behind_ |= append.oldest;
    return send(from, Rejected{append.prev.index, log_.last_within(append.prev).value_or(EntryId{}), doubt_});
  }
  behind_ = cramped_ && append.commit > log_.last().index;
  if ((congested_ || cramped_) && !append.entries.empty()) return;
  accept(append);
}

// Whether the leader's entry is in this log too, or was until it was compacted.
bool Core::agrees(EntryId entry) {
  if (entry.index > commit_) return log_.holds(entry);
  const bool same = entry.index < log_.start().index ? entry.term <= log_.start().term : log_.holds(entry);
  diverged_ |= !same;
  return same;
}

void Core::accept(const Append& append) {
  Index index = append.prev.index;
  for (const EntryView& entry : append.entries) {
    index = index + 1;
    if (agrees({entry.term, index})) continue;
    if (diverged_) return;
    if (index <= log_.last().index) {
      VARDE_CHECK(index > commit_);
      log_.drop_after(index - 1);
      written_ = std::min(written_, index - 1);
      durable_ = std::min(durable_, index - 1);
      ++generation_;
    }
    log_.append(entry.term, entry.kind, Bytes(entry.data));
  }
  auto& follower = std::get<Follower>(role_);
  follower.matched = std::max(follower.matched, index);
  follower.owes_reply = true;
  if (append.prompt) {
    // New entries are answered once, when they are durable.
    follower.reply_now |= append.entries.empty() || index <= durable_;
    follower.urged = std::max(follower.urged, index);
    effects_.sync_now |= index > durable_;
  }
  commit_ = std::max(commit_, std::min(append.commit, follower.matched));
  floor_ = append.floor;
}

void Core::handle(HostId from, const Confirm& confirm) {
  if (sound() && !leading()) send(from, Confirmed{confirm.round});
}

void Core::handle(HostId from, const Resigned& resigned) {
  if (leading()) return;
  if (resigned.successor == self_ && sound() && could_win()) return start_round(/*trial=*/false);
  if (leader() != from) return;
  if (resigned.successor == kNoHost) return lose_leader();
  campaigns_ = 1;
  become_follower();
}

void Core::end_doubt(Index fresh_after) {
  VARDE_CHECK(!sound());
  doubt_ = kSound;
  if (!clearance_.is_whole) ballot_.fresh_after = fresh_after;
  effects_.write_ballot = true;
  if (auto* follower = std::get_if<Follower>(&role_)) {
    if (ballot_.vote == kNoHost) ballot_.vote = follower->leader;  // It may have voted, and forgotten.
  }
  reply_soon();
}

void Core::reply_soon() {
  if (auto* follower = std::get_if<Follower>(&role_)) follower->reply_now = true;
}

void Core::flush(Follower& follower) {
  const Index durable = std::min(follower.matched, durable_);
  if (!sound() && clearance_.may_end && follower.barrier && durable >= *follower.barrier)
    end_doubt(*follower.barrier);
  if (!std::exchange(follower.reply_now, false)) return;
  follower.owes_reply = false;
  if (follower.leader == kNoHost || stateless_) return;
  const uint64_t backlog = log_.bytes(applied_, commit_);
  send(follower.leader, Appended{follower.matched, durable, commit_, doubt_,
                                 backlog < kNotableBacklogBytes ? 0 : backlog, disk_});
}

}  // namespace varde::raft
