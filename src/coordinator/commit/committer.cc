#include "coordinator/commit/committer.h"

#include <ranges>

#include "base/env/meter.h"
#include "base/thread_stats.h"
#include "coordinator/commit/ballot.h"
#include "coordinator/commit/stranded.h"

namespace varde {
namespace {

constexpr Duration kFirstBackoff = 250us, kLongestBackoff = 32ms, kLongestRelief = 500ms;
// For a round of votes between distant nodes. An attempt that the deadline cuts short is left in doubt.
constexpr Duration kTimeToSettle = 350ms;
// Past the deadline, for learning what became of such an attempt, also of a shard that splits or moves.
constexpr Duration kTimeToInquire = (kAnswerWithin - kRequestTime) / 2;
// A canvass fails if any shard without a part changes during the votes, which may be always.
constexpr int kAbortsBeforeAskingAll = 3;
// With more, the overload that a commit meets may be the work of its own parts, so it tries again.
constexpr size_t kPartsThatFillAHost = 64;
constexpr size_t kMostShardsToProbe = 8;
constexpr Duration kTimeToExplain = 100ms;
constexpr Duration kLookAtClient = 1100ms;  // Just after the whole seconds at which clients give up.

Error too_many_writers() { return {Errc::overloaded, "too many commits are waiting for the same feature"}; }

// A commit that no request waits for has a trace that nobody reads.
RequestTrace& trace_of(const Session* session) {
  constinit thread_local RequestTrace unread;
  return session ? session->trace : unread;
}

Duration headway_of(const Session* session) { return session ? session->headway : 0s; }

Duration cost_to_free(std::span<const std::shared_ptr<const Part>> parts) {
  size_t premises = 0;
  for (const auto& part : parts) premises += part->premises.size();
  return Duration(50ns) * premises;
}

Task<> free_in_slices(Env& env, Parts parts) {
  for (Meter meter(env); !parts.empty(); parts.pop_back()) {
    co_await meter.pace();
    charge(cost_to_free({&parts.back(), 1}));
  }
}

// The first shard without a majority, if the parts are large enough to hold memory while they wait for it.
std::optional<Key> strands(const Router& router, const Parts& parts) {
  const auto stranded =
      std::ranges::find_if(parts, [&](const auto& part) { return lacks_majority(router, part->keys.begin); });
  if (stranded == parts.end()) return std::nullopt;
  size_t bytes = 0;
  for (const auto& part : parts) {
    if ((bytes += encoded_size(*part)) >= kSmallestChargedWrite) return (*stranded)->keys.begin;
  }
  return std::nullopt;
}

// Whether the leaders all say yes before `until`.
template <class Request>
Task<Result<bool>> keep_asking(const Context& context, std::vector<Request> requests, Instant until,
                               Instant deadline) {
  for (bool yes = false; context.env.now() < until;) {
    if (std::exchange(yes, true)) co_return true;
    std::vector<Task<Result<bool>>> calls;
    calls.reserve(requests.size());
    for (const Request& request : requests)
      calls.push_back(context.router.call(request, deadline + kLongestWait));
    for (Result<bool>& reply : co_await all(context.env, std::move(calls)))
      yes &= CO_TRY(harmless(std::move(reply)));
  }
  co_return false;
}

void end_turn(const Context& context, const Session* session, bool conflicted) {
  if (session != nullptr && session->seen != kNever) context.area_turns.end(session->seen, conflicted);
}

}  // namespace

Task<Result<Timestamp>> Committer::commit(Planner planner, Instant deadline, bool crowded) {
  return keep_trying(std::move(planner), {.deadline = deadline, .crowded = crowded});
}

Task<Result<Timestamp>> Committer::commit_for(const Session& session, Planner planner, Instant deadline,
                                              bool crowded, std::optional<RowKey> row) {
  return keep_trying(std::move(planner), {.deadline = deadline,
                                          .crowded = crowded,
                                          .unkeyed = session.unkeyed,
                                          .session = &session,
                                          .known_row = row});
}

Future<Result<Timestamp>> Committer::commit_apart(Plan plan, Instant deadline) {
  return start(context_.env, apart_, insist(std::move(plan), deadline));
}

Task<Result<Timestamp>> Committer::insist(Plan plan, Instant deadline) {
  plan.insists = true;
  co_return co_await commit([&](auto /*refusal*/) -> Task<Result<Plan>> { co_return plan; }, deadline);
}

Instant Committer::Standing::last_try() const {
  return deadline - (crowded ? 2 * kTimeToSettle : 2 * kLongestBackoff);
}

Error Committer::Standing::give_up() const {
  Error error = excuse.value_or(Error{Errc::unavailable, "it kept losing to other commits"});
  if (crowded) error.code = Errc::overloaded;
  return error;
}

Task<Result<Timestamp>> Committer::keep_trying(Planner planner, Standing standing) {
  standing.first_tried = context_.clock.now();
  standing.began = context_.env.now();
  const uint64_t outages = context_.router.outages();
  RequestTrace& trace = trace_of(standing.session);
  Status going = Done{};
  if (standing.known_row && lines_.is_crowded(*standing.known_row)) {
    standing.crowded = true;
    const StageTimer timer(context_.env, trace.contending);
    going = co_await await_turn(standing, *standing.known_row);
  }
  for (std::optional<Vote::Kind> refusal; going;) {
    Parts parts;
    const Result<Vote> outcome = co_await attempt(planner, refusal, standing, parts);
    if (!outcome) {
      going = outcome.error();
    } else if (outcome->kind == Vote::Kind::committed) {
      if (standing.ticket) standing.ticket->note_commit();
      if (is_too_long(context_.env, cost_to_free({parts.data(), parts.size()})))
        announcements_.spawn(free_in_slices(context_.env, std::move(parts)));
      leave(standing.places);
      end_turn(context_, standing.session, /*conflicted=*/false);
      co_return outcome->window.earliest;
    } else {
      refusal = outcome->kind;
      ++thread_stats.commit_refusals;
      standing.needed.clear();
      for (const auto& part : parts | std::views::take(kMostShardsToProbe))
        standing.needed.push_back(part->keys.begin);
      const StageTimer timer(context_.env, trace.contending);
      // The one that has the turn at the feature may be waiting for this memory.
      if (outcome->contended && outcome->kind != Vote::Kind::outdated && standing.session &&
          standing.session->memory) {
        parts.clear();
        standing.session->memory->release(Session::Need::attempt);
      }
      going = co_await recover_from(*outcome, parts, standing);
    }
  }
  leave(standing.places);
  end_turn(context_, standing.session, going.is(Errc::conflict));
  const Error& error = going.error();
  if (context_.router.outages() != outages &&
      (error.code == Errc::unavailable || error.code == Errc::outcome_unknown))
    note_fault(error.detail);
  if (standing.ticket) standing.line_moved = std::exchange(standing.ticket, nullptr)->line_moves();
  const bool lost_to_others =
      error.code == Errc::overloaded && standing.crowded &&
      (error.detail == too_many_writers().detail || error.detail == standing.give_up().detail);
  if (!lost_to_others || standing.line_moved) co_return error;
  // Those at the head of the line may all be on other hosts, so it also looks for itself.
  const auto probe = [&](Key key) -> Task<> {
    const Status led = co_await await_majority(context_, key, standing.deadline - kTimeToExplain);
    if (led.is(Errc::unavailable) && context_.router.outages() != outages) note_fault(led.error().detail);
  };
  Scope probes;
  if (context_.env.now() + 2 * kTimeToExplain < standing.deadline) {
    for (const Key key : standing.needed) probes.spawn(probe(key));
  }
  co_return co_await explained(error, standing);
}

// Those ahead of it are older, so if they wait for a shard, they learn which before its own time is up.
Task<Error> Committer::explained(Error error, const Standing& standing) {
  constexpr Duration kLook = 50ms;
  Env& env = context_.env;
  const Roll::Entry sidelined(env.sidelined(), env.now());
  while (!fault_ || fault_->first < standing.began) {
    if (env.now() >= standing.deadline) co_return error;
    co_await sleep(env, std::min(kLook, standing.deadline - env.now()));
  }
  co_return fail(Errc::unavailable, "it waited behind other commits, while {}", fault_->second);
}

Task<Result<Vote>> Committer::attempt(const Planner& planner, std::optional<Vote::Kind> refusal,
                                      Standing& standing, Parts& parts) {
  using enum Vote::Kind;
  Env& env = context_.env;
  const Instant& deadline = standing.deadline;
  // Other commits have used up most of its time, so if the rest runs out, that is no sign of a fault.
  const bool hurried = standing.crowded && env.now() + kRequestTime / 2 > deadline;
  const uint64_t revision = context_.catalog.view().definitions.revision;
  const uint64_t outages = context_.router.outages();
  RequestTrace& trace = trace_of(standing.session);
  ++trace.attempts;
  Timestamp after{};
  Format format = context_.catalog.format();
  {
    const StageTimer timer(env, trace.planning);
    const Duration headway = headway_of(standing.session);
    Result<Plan> plan = co_await planner(refusal);
    const Duration earned = headway_of(standing.session) - headway;
    standing.deadline += earned;
    if (standing.unkeyed) standing.unkeyed->extend(earned);
    if (!plan) {
      const bool only_late = hurried || (standing.crowded && context_.router.outages() == outages);
      const bool cut_short = plan.is(Errc::unavailable) || plan.is(Errc::outcome_unknown);
      co_return cut_short&& only_late&& env.now() >= deadline ? standing.give_up() : plan.error();
    }
    after = plan->after;
    format = std::min(format, plan->staged_under);
    standing.insists = plan->insists;
    plan->may_canvass = standing.aborts < kAbortsBeforeAskingAll;
    parts = CO_TRY(co_await divide(context_, *plan, standing.first_tried, revision));
    standing.insists |= parts.size() > kPartsThatFillAHost;
  }
  if (parts.empty()) co_return Vote{committed, {after}};
  if (const auto key = standing.session ? strands(context_.router, parts) : std::nullopt) {
    const StageTimer timer(env, trace.voting);
    CO_TRY(co_await await_majority(context_, *key, deadline));
  }
  // A landing has so many shards that one of them may well be changing its leader.
  if (hurried && env.now() + (parts.front()->landing ? 2 * kTimeToSettle : 0s) >= standing.last_try())
    co_return standing.give_up();

  const Duration margin = hurried ? kTimeToSettle : 0s;
  Ballot::Terms terms{.has_a_queue = static_cast<bool>(standing.ticket),
                      .planned_under = format >= VoteRequest::kPlannedFormat ? format : Format{0},
                      .last_vote = deadline - margin,
                      .deadline = deadline + (hurried ? kTimeToInquire : 0s)};
  if (standing.unkeyed) {
    const Result<Duration> allowance = standing.unkeyed->allowance(env.now());
    if (!allowance) co_return standing.crowded ? standing.give_up() : allowance.error();
    terms.expiry = context_.clock.now() + *allowance;
  }
  ++thread_stats.commit_attempts;
  const StageTimer timer(env, trace.voting);
  Ballot ballot(context_, announcements_, parts, terms);
  Result<Vote> outcome = co_await ballot.collect();
  if (outcome ? outcome->stuck : context_.router.outages() != outages)
    note_fault(outcome ? outcome->detail : outcome.error().detail);
  if (outcome.is(Errc::outcome_unknown)) outcome = co_await ballot.inquire(outcome.error());
  if (outcome.is(Errc::unavailable)) {
    if (!hurried) standing.excuse = outcome.error();
    outcome = Vote{aborted};
  }
  if (outcome) {
    VARDE_CHECK(outcome->kind != committed || outcome->window.earliest > after);
    if (outcome->kind == aborted && has_lapsed(terms.expiry, context_.clock)) standing.unkeyed->slow_down();
    standing.aborts += outcome->kind == aborted ? 1 : 0;
    standing.crowded = outcome->kind == aborted ? hurried : !outcome->stuck;
  }
  co_return outcome;
}

Task<Status> Committer::recover_from(const Vote& refusal, const Parts& parts, Standing& standing) {
  using enum Vote::Kind;
  Env& env = context_.env;
  if (refusal.shard) context_.router.learn(*refusal.shard);
  if (refusal.kind == forgotten)
    co_return Error{Errc::outcome_unknown, "the commit took too long to be confirmed"};
  if (refusal.kind == overloaded) {
    standing.relief = std::min(2 * standing.relief, kLongestRelief);
    if (!standing.insists || env.now() + standing.relief + 2 * kTimeToSettle >= standing.deadline)
      co_return Error{Errc::overloaded, refusal.detail};
    co_await sleep(env, standing.relief);
  }
  if (refusal.kind == disk_full) co_return Error{Errc::disk_full, refusal.detail};
  if (refusal.kind == outdated && context_.catalog.view().definitions.revision == parts.front()->revision)
    CO_TRY(harmless(co_await context_.catalog.refresh(standing.deadline)));

  if (!refusal.detail.empty()) standing.excuse = {Errc::unavailable, refusal.detail};
  if (env.now() >= standing.last_try()) co_return standing.give_up();
  standing.backoff = std::clamp(2 * standing.backoff, kFirstBackoff, kLongestBackoff);
  if (refusal.contended) co_return co_await await_turn(standing, *refusal.contended);
  standing.last_turn.reset();
  const auto held =
      std::ranges::find_if(parts, [&](const auto& part) { return refusal.held == part->keys.begin; });
  if (held != parts.end()) {
    leave(std::exchange(standing.places, {}));
    standing.ticket.reset();
    const Roll::Entry sidelined(env.sidelined(), env.now());
    std::vector<ClearanceRequest> clearance{{*refusal.held, *held}};
    const Result<bool> cleared =
        co_await keep_asking(context_, std::move(clearance), standing.last_try(), standing.deadline);
    if (!cleared || !*cleared) co_return standing.give_up();
  } else if (standing.backoff > kFirstBackoff || refusal.kind == busy) {
    co_await sleep(env, env.random().between(0ns, standing.backoff));
  }
  co_return Done{};
}

// It needs the turn at every row that it has lost, or it could lose one or another for ever. But it waits out
// the new queue alone, so as to hold up no other. Its age then gives it the other places back.
Task<Status> Committer::await_turn(Standing& standing, RowKey row) {
  const Instant deadline = standing.deadline;
  // A turn that came later might leave the commit in doubt at its deadline.
  if (!standing.last_turn) standing.last_turn = deadline - (deadline - context_.env.now()) / 4;
  std::erase_if(standing.places, [&](const TurnRequest& place) { return place.row == row; });
  leave(standing.places);
  const Roll::Entry sidelined(context_.env.sidelined(), context_.env.now());
  const TurnRequest place{row.id.home, row, standing.first_tried};
  if (const Status passed = co_await wait_in_line(standing, place); !passed) {
    standing.line_moved = std::exchange(standing.ticket, nullptr)->line_moves();
    co_await give_way(context_.env);  // Refusals are in no hurry, and each step of those that have a turn is.
    co_return passed;
  }
  standing.places.push_back(place);
  std::vector newest{standing.places.back()};
  bool first = CO_TRY(co_await keep_asking(context_, std::move(newest), *standing.last_turn, deadline));
  if (first && standing.places.size() > 1)
    first = CO_TRY(co_await keep_asking(context_, standing.places, *standing.last_turn, deadline));
  if (!first) co_return too_many_writers();
  co_return Done{};
}

Task<Status> Committer::wait_in_line(Standing& standing, TurnRequest place) {
  if (!standing.ticket || standing.ticket->row() != place.row)
    standing.ticket = std::make_unique<RowLines::Ticket>(lines_, place.row, place.first_tried);
  RowLines::Ticket& ticket = *standing.ticket;
  if (standing.needed.empty()) standing.needed = ticket.needed();
  ticket.needed() = standing.needed;
  if (ticket.has_passed()) co_return Done{};
  Env& env = context_.env;
  const Instant began = env.now();
  const bool has_client = standing.session && standing.session->gone;
  const std::optional<Duration> patience = has_client ? patience_.draw(env.random()) : std::nullopt;
  while (env.now() < *standing.last_turn) {
    co_await ticket.wait(std::min(*standing.last_turn, env.now() + patience.value_or(kLookAtClient)));
    if (has_client && standing.session->gone()) {
      if (!ticket.has_passed()) patience_.note_gone(env.now() - began);
      co_return client_has_gone();
    }
    if (ticket.has_passed()) co_return Done{};
    if (patience && ticket.is_passed_over()) co_return too_many_writers();
  }
  patience_.note_stayed();
  // The home says whether a fault is to blame.
  if (!ticket.line_moves())
    CO_TRY(harmless(co_await context_.router.call(standing.places.emplace_back(place), standing.deadline)));
  co_return too_many_writers();
}

void Committer::leave(std::span<const TurnRequest> places) {
  for (const TurnRequest& place : places) {
    announcements_.spawn([](const Context& context, TurnRequest request) -> Task<> {
      request.leave = true;
      std::ignore = co_await context.router.call(request, context.env.now() + 1s);
    }(context_, place));
  }
}

}  // namespace varde
