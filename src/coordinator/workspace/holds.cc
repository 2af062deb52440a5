// Holds, which make others' writes wait for a workspace's commit.
#include "coordinator/search/cells.h"
#include "coordinator/workspace/landing.h"

namespace varde {
namespace {

constexpr Duration kLease = 5s, kShortestRenewal = 1s;
constexpr Duration kTimeForVotes = 1s;  // One that was lost is asked for again within this.

}  // namespace

// It is no part of the request's own change, so a retry key must not record it.
Task<Status> Lander::spread_wide_reads() {
  const auto spread = [](Draft& draft) -> Task<Status> {
    draft.spread_wide_reads();
    co_return Done{};
  };
  Session own{.token = session_.token, .user = session_.user, .admin = session_.admin};
  advance(session_, CO_TRY(harmless(co_await workspaces_.amend(own, id_, deadline_, spread))));
  co_return Done{};
}

Task<Result<Duration>> Lander::hold() {
  // By itself, so that it uses up none of the lease.
  const Draft before =
      CO_TRY(co_await Draft::read({context_, deadline_}, session_, id_, present_for(session_)));
  if (!before.record.wide_reads.empty()) {
    allow_time_for(before.record);
    CO_TRY(co_await spread_wide_reads());
  }
  WorkspaceRecord held;
  const auto take = [&](Draft& draft) -> Task<Status> {
    WorkspaceRecord& record = draft.record;
    if (context_.clock.now() >= record.hold_until) {
      const Duration lasted(raw(record.hold_until) - raw(record.hold_taken));
      while (context_.clock.now() < record.hold_until + lasted / 2) {
        if (context_.env.now() >= deadline_)
          co_return Error{Errc::overloaded, "the last hold ended too recently: ask again"};
        co_await sleep(context_.env, 10ms);
      }
      record.hold_taken = context_.clock.now();
    }
    const Timestamp now = context_.clock.now();
    record.hold_until = std::min(now + kLease, record.hold_taken + kLongestHold);
    if (record.hold_until < now + kShortestRenewal) {
      co_return Error{Errc::overloaded,
                      "the hold has reached its limit of 7 seconds: let it lapse, and take a new one"};
    }
    draft.spread_wide_reads();
    held = record;
    co_return Done{};
  };
  CO_TRY(harmless(co_await workspaces_.amend(session_, id_, deadline_, take)));
  const Timestamp now = std::min(context_.clock.now(), held.hold_until - kShortestRenewal);
  const Duration lease(raw(held.hold_until) - raw(now));
  CO_TRY(
      co_await sweep(context_, held.extent, HoldRequest{0, id_, held.hold_taken, false, lease}, deadline_));
  // A commit that has its votes here goes ahead, and the next listing of clashes must be above it.
  const Instant began = context_.env.now();
  std::ignore = co_await sweep(context_, held.extent, StampRequest{.area = kEverywhere},
                               std::min<Instant>(deadline_, began + kTimeForVotes));
  co_return lease - std::min<Duration>(context_.env.now() - began, lease);
}

Task<Status> Lander::release_hold() {
  const auto release = [&](Draft& draft) -> Task<Status> {
    CO_TRY(co_await sweep(context_, draft.record.extent, HoldRequest{.space = id_}, deadline_));
    draft.record.hold_until = std::min(draft.record.hold_until, context_.clock.now());
    co_return Done{};
  };
  CO_TRY(harmless(co_await workspaces_.amend(session_, id_, deadline_, release)));
  co_return Done{};
}

// Like any hold it has a longest life. A new one lets through the writes that have been waiting.
Task<Status> Lander::hold_merges() {
  const Timestamp now = context_.clock.now();
  if (held_since_ + kLongestHold < now + kShortestRenewal) held_since_ = now;
  const Duration lease = std::min(kLease, Duration(raw(held_since_ + kLongestHold) - raw(now)));
  CO_TRY(co_await sweep(context_, *held_, HoldRequest{0, id_, held_since_, true, lease}, deadline_));
  co_return Done{};
}

// A shard ranks a landing by the hold that it has there. Without one where it reads neighbours, or has
// written since, it would wait there for a later holder that is waiting for it elsewhere.
Task<Status> Lander::spread_hold(const WorkspaceRecord& record, const Plan& plan) {
  const Timestamp now = context_.clock.now();
  const bool merges = record.hold_until <= now;
  if (merges && (!held_ || plan.premises.empty())) co_return Done{};
  const Timestamp until = merges ? std::min(now + kLease, held_since_ + kLongestHold) : record.hold_until;
  if (until <= now) co_return Done{};
  std::vector<GridBox> areas = plan.extent;
  for (const Premise& premise : plan.premises) extend(areas, Predicate::area_of(premise.query));
  const HoldRequest hold{0, id_, merges ? held_since_ : record.hold_taken, merges,
                         Duration(raw(until) - raw(now))};
  CO_TRY(harmless(co_await sweep(context_, std::move(areas), hold, deadline_)));
  co_return Done{};
}

}  // namespace varde
