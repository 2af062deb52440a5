#include "shard/vote/concurrency.h"

#include "base/rules.h"
#include "shard/state/coded_part.h"

namespace varde {
namespace {

using enum Vote::Kind;

constexpr size_t kMostPending = 4096;
constexpr Duration kLockLifetime = 1s;
constexpr Duration kFarthestBack = 1s;  // How far into the past a commit may go.

}  // namespace

Concurrency::Concurrency(ShardState& state, ClusterClock& clock, WaitQueue& waiters, Instant now)
    : state_(state), clock_(clock), waiters_(waiters) {
  // No earlier lock was above the logged ceiling, the newest commit, or the clock as replication has set it.
  clock.observe(ledger().newest);
  if (enforced("new-leader-floor")) lock_all(std::max(ledger().ceiling, clock.now()));
  take_over_holds(now);
  for (const auto& [txn, part] : ledger().prepared) {
    for (const RowWrite& write : part->writes) state.fold(write.row);
    std::vector<Region> reads;
    for (const Premise& premise : part->premises) reads.push_back(Region::of(premise.query));
    add({state.store(), txn, with_plain_images(part), std::move(reads)},
        ledger().votes.at({txn, part->keys.begin}).window, now);
  }
}

void Concurrency::applied(const Command& command) {
  if (const auto* accept = std::get_if<command::Accept>(&command)) {
    if (accept->part->others.empty()) conclude(accept->txn, accept->window.earliest);
  } else if (const auto* finish = std::get_if<command::Finish>(&command)) {
    conclude(finish->txn, finish->commit);
  } else if (const auto* refuse = std::get_if<command::Refuse>(&command)) {
    refusing_.erase(refuse->vote);
  } else if (std::holds_alternative<command::Absorb>(command)) {
    for (Validation* validation : validations_) validation->scan_again();
    dependencies_.forget();
    lock_all(std::max(ledger().ceiling, ledger().newest));
  } else if (std::holds_alternative<command::SetHold>(command) ||
             std::holds_alternative<command::Split>(command)) {
    waiters_.wake(kRelease);
  } else if (std::holds_alternative<command::Restore>(command)) {
    dependencies_.forget();
  }
}

void Concurrency::expire(Instant now) {
  locks_.expire(clock_.now() - kLockLifetime);
  turns_.expire(now);
  std::erase_if(leases_, [&](const auto& lease) { return lease.second.until <= now; });
  if (!zone_holds_.empty()) zone_holds_.expire(clock_.now());
  dependencies_.expire(now);
}

void Concurrency::lock(const Region& region, Timestamp at) {
  clock_.observe(at);
  locks_.record(region, at);
}

void Concurrency::lock_all(Timestamp at) {
  clock_.observe(at);
  locks_.raise_floor(at);
}

const Pending* Concurrency::blocker(Timestamp at, const Blocks& blocks) const {
  if (at != kForever && !enforced("readers-wait")) return nullptr;
  const auto test = [&](const Pending& pending) {
    return pending.window.earliest <= at && (!blocks.test || (*blocks.test)(pending));
  };
  return pending_.empty() ? nullptr : pending_.first(Blocks(blocks.place, test));
}

bool Concurrency::is_voting(const VoteKey& key) const {
  const Pending* pending = pending_.find(key.txn);
  return refusing_.contains(key) || (pending != nullptr && pending->part->keys.begin == key.key);
}

// Parts that a dead shard keeps here do not count, or it would close this one too.
bool Concurrency::is_full() const { return pending_.untroubled() >= kMostPending; }

Vote Concurrency::evaluate(const Pending& mine, const Validation& validation) {
  const Part& part = *mine.part;
  const Store& store = state_.store();
  Timestamp above = part.after;
  Timestamp latest = part.vouches_until.value_or(kForever);

  for (size_t i = 0; i < part.writes.size(); ++i) {
    using enum RowWrite::Expect;
    const RowWrite& write = part.writes[i];
    above = std::max(above, write.version);
    if (write.expect == new_id) continue;
    // An id that is free now may have been in use a moment ago.
    if (write.expect == absent && write.row.layer.kind != Layer::Kind::retries)
      above = std::max(above, ledger().newest);
    if (!part.keys.contains(write.row.id.home)) continue;
    if (enforced("expected-version") && mine.touches[i].version != write.version)
      return {.kind = mismatched,
              .contended = write.expect == version && takes_turns(part, write.row) ? std::optional(write.row)
                                                                                   : std::nullopt};
  }

  for (const Premise& premise : part.premises) {
    // Clean-up may have removed a change that came after an old read. The coordinator can read again.
    if (premise.at < store.cleaned_horizon()) return {clashed};
    above = std::max(above, premise.at);
  }
  const Timestamp first_change = validation.first_change();
  if (first_change != kForever && enforced("newer-versions")) latest = std::min(latest, first_change - 1ns);
  pending_.first_rival(mine, [&](const Pending& theirs) {
    if (enforced("prepared-writes") && theirs.writes_what_is_read_by(mine)) {
      latest = std::min(latest, theirs.window.earliest - 1ns);
    }
    if (enforced("prepared-reads") && mine.writes_what_is_read_by(theirs)) {
      above = std::max(above, theirs.alone() ? theirs.window.earliest : theirs.window.latest);
    }
    return false;
  });

  if (part.landing) {
    // Its rows are not among the touches, so no lock on them would keep it from going into the past.
    if (latest != kForever && enforced("land-in-the-present")) return {clashed};
    if (part.landing->reviewed < store.cleaned_horizon()) return {clashed};
    if (enforced("last-review") && !validation.reviewed()) return {clashed};
    above = std::max(above, part.landing->reviewed);
  }

  // After a miss in the store, any rival may seem to read what it writes, though none was an obstacle. That
  // vote is void, but the clock would wrap round, and come back behind reads that it has answered.
  if (above == kForever) return {clashed};

  // This host's clock has seen every lock, so the present is above them all.
  clock_.observe(above);
  if (latest == kForever) return {accepted, {part.first_time_from(clock_.now())}};
  above = std::max(above, clock_.now() - kFarthestBack);
  if (enforced("read-locks")) above = locks_.latest(mine.touches, above);
  if (seat_.commons != nullptr) above = seat_.commons->locks.latest(mine.touches, above);
  const Timestamp earliest = part.first_time_from(above + 1ns);
  if (above >= latest || earliest > latest) return {clashed};
  return {accepted, {earliest, latest}};
}

void Concurrency::accept(Pending part, Window window, Instant now) {
  VARDE_CHECK(part.part->keys == ledger().keys && !ledger().frozen);
  VARDE_CHECK(part.part->after < window.earliest && window.earliest <= window.latest);
  VARDE_CHECK(!is_voting({part.txn, part.part->keys.begin}));
  clock_.observe(window.earliest);
  turns_.pass_on(*part.part, now);  // The next in line reads the row, which waits for this outcome.
  add(std::move(part), window, now);
}

void Concurrency::add(Pending part, Window window, Instant now) {
  part.window = window;
  part.serial = ++serial_;
  part.since = now;
  pending_.add(std::move(part));
  seat_.stir();
}

void Concurrency::refuse(const VoteKey& key) {
  VARDE_CHECK(!is_voting(key));
  refusing_.insert(key);
}

void Concurrency::conclude(TxnId txn, std::optional<Timestamp> commit) {
  const Pending* pending = pending_.find(txn);
  if (pending == nullptr) return;
  if (const std::optional<Landing>& landing = pending->part->landing) {
    if (commit)
      std::erase_if(leases_, [&](const auto& lease) { return lease.first.first == landing->space; });
    waiters_.wake(kRelease);
  }
  if (commit && zone_holds_.release(pending->part->holder)) waiters_.wake(kRelease);
  if (commit) {
    VARDE_CHECK(pending->window.contains(*commit));  // Or a reader that did not wait for it has missed it.
    clock_.observe(*commit);
    for (Validation* validation : validations_) {
      if (enforced("writes-during-validation")) validation->note(*pending, *commit);
    }
    if (enforced("current-dependencies")) dependencies_.note(pending->touches);
    // What it read must now stay as it is up to its commit.
    if (enforced("extend-locks")) {
      for (const Region& read : pending->reads) locks_.record(read, *commit);
      if (pending->part->landing) locks_.raise_floor(*commit);
    }
  }
  waiters_.wake(way_past(*pending));
  waiters_.wake(outcome_of(*pending));
  pending_.remove(txn);
}

}  // namespace varde
