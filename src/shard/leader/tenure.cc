#include "shard/leader/tenure.h"

#include "base/rules.h"

namespace varde {
namespace {

constexpr Duration kReplicationPatience = 2s;

bool may_follow(Phase now, Phase next) {
  using enum Phase;
  switch (now) {
    case serving:
      return next == draining || next == handing_over || next == resigned;
    case draining:
      return next != draining;
    case changing:
    case handing_over:
      return next == serving || next == resigned;
    case resigned:
      break;
  }
  return false;
}

}  // namespace

ShardInfo describe_shard(const Group& group, const Ledger& ledger) {
  const Membership& members = group.members();
  return {group.id(),     ledger.keys,  ledger.epoch,  members.version,
          members.voters, group.term(), group.leader()};
}

Tenure::Tenure(Env& env, ClusterClock& clock, const Catalog& catalog, Group& group, const ShardState& state)
    : env_(env), clock_(clock), catalog_(catalog), group_(group), state_(state) {}

void Tenure::enter(Phase next) {
  seat_.stir();
  VARDE_CHECK(may_follow(phase_, next));
  phase_ = next;
  waiters_.wake(kPhase);
  if (next == Phase::draining) group_.hurry();  // Outcomes that nobody has waited for until now.
  if (next != Phase::resigned) return waiters_.wake(kProgress);
  scope_.reset();
  waiters_.wake_all();
}

Status Tenure::owns(Key key) const {
  if (phase_ == Phase::resigned || state_.ledger().frozen || !state_.ledger().keys.contains(key))
    return Error{Errc::moved, "its leader changed"};
  return Done{};
}

Task<Status> Tenure::wait(Key key, Awaited awaited, Instant until) {
  if (until <= env_.now()) co_return co_await pause(key);
  if (awaited < kRelease) group_.hurry();
  co_await waiters_.wait(awaited, until);
  co_return owns(key);
}

Task<Status> Tenure::pause(Key key) {
  CO_TRY(owns(key));
  co_await give_way(env_);
  co_return owns(key);
}

Task<Status> Tenure::pause(Key key, PatientRead& reads) {
  CO_TRY(owns(key));
  CO_TRY(co_await next_slice(env_, reads));
  co_return owns(key);
}

Task<Status> Tenure::await(Future<Status> future) {
  Status status = co_await within(env_, kReplicationPatience, future,
                                  Error{Errc::outcome_unknown, "a majority of its replicas does not answer"});
  if (status && phase_ == Phase::resigned) co_return Error{Errc::outcome_unknown, "its leader changed"};
  co_return status;
}

Task<Status> Tenure::replicate(Command command) {
  Future<Status> done = group_.propose(entry_for(command), /*urgent=*/true);
  if (waiters_.waits_for_log()) group_.hurry();
  return await(std::move(done));
}

void Tenure::applied(const Command& command) {
  if (std::holds_alternative<command::LowerCeiling>(command)) {
    VARDE_CHECK(lowerings_ > 0);
    --lowerings_;
  }
  waiters_.wake(kProgress);
}

void Tenure::spawn(Task<> task) { scope_->spawn(guarded(std::move(task))); }

Task<Status> Tenure::finish_anyway(Task<Status> task) { return await(start(env_, *scope_, std::move(task))); }

Task<> Tenure::guarded(Task<> task) {
  try {
    co_await task;
  } catch (const Damaged& damage) {
    report_damage(damage);
  }
}

void Tenure::report_damage(const Damaged& damage) {
  if (phase_ != Phase::resigned) group_.report_damage(damage.what());
}

Task<Status> Tenure::confirm() { co_return co_await await(group_.confirm()); }

bool Tenure::under_ceiling(Timestamp at) {
  if (!enforced("ceiling")) return true;
  if (lowering_ceiling()) return false;
  // The heirs of its keys know only the ceiling that it has just logged.
  if (phase_ == Phase::changing) return false;
  std::optional<Future<Done>> change = group_.await_ceiling(at);
  if (change && !std::exchange(awaits_ceiling_, true)) spawn(wake_at(*change));
  return !change;
}

Task<> Tenure::wake_at(Future<Done> change) {
  co_await change;
  awaits_ceiling_ = false;
  waiters_.wake(kProgress);
}

bool Tenure::lower_ceiling() {
  VARDE_CHECK(phase_ == Phase::changing || phase_ == Phase::handing_over);
  if (group_.propose(entry_for(command::LowerCeiling{clock_.now()}), /*urgent=*/true).ready()) return false;
  ++lowerings_;
  return true;
}

}  // namespace varde
