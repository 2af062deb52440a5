#include "coordinator/commit/committer.h"

#include "base/env/fan_out.h"
#include "shard/protocol/outcome.h"

namespace varde {
namespace {

// While one part is awaited, the others are prepared and in everybody's way.
constexpr Duration kVotePatience = 3s;
constexpr Duration kLongestBackoff = 32ms, kLongestRelief = 500ms;
// For a round of votes between distant nodes. An attempt that the deadline cuts short is left in doubt.
constexpr Duration kTimeToSettle = 350ms;
constexpr Format kQueuesFormat = 4;
constexpr Duration kLookAtClient = 1100ms;  // Just after the whole seconds at which clients give up.

Error too_many_writers() { return {Errc::overloaded, "too many commits are waiting for the same feature"}; }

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

}  // namespace

Task<Result<Timestamp>> Committer::commit(Planner planner, Instant deadline, bool crowded) {
  return commit(std::move(planner), deadline, Standing{.crowded = crowded});
}

Task<Result<Timestamp>> Committer::commit_for(const Session& session, Planner planner, Instant deadline,
                                              bool crowded, std::optional<RowKey> row) {
  return commit(
      std::move(planner), deadline,
      Standing{.crowded = crowded, .unkeyed = session.unkeyed, .session = &session, .known_row = row});
}

Task<Result<Timestamp>> Committer::commit(Planner planner, Instant deadline, Standing standing) {
  standing.first_tried = context_.clock.now();
  Result<Timestamp> at = co_await keep_trying(planner, standing, deadline);
  if (at && standing.ticket) standing.ticket->note_commit();
  leave(standing.places);
  co_return at;
}

Future<Result<Timestamp>> Committer::commit_apart(Plan plan, Instant deadline) {
  return start(context_.env, apart_, insist(std::move(plan), deadline));
}

Task<Result<Timestamp>> Committer::insist(Plan plan, Instant deadline) {
  plan.insists = true;
  co_return co_await commit([&](auto /*refusal*/) -> Task<Result<Plan>> { co_return plan; }, deadline);
}

Task<Result<Timestamp>> Committer::keep_trying(const Planner& planner, Standing& standing, Instant deadline) {
  using enum Vote::Kind;
  Env& env = context_.env;
  const auto last_try = [&] {
    return deadline - (standing.crowded ? 2 * kTimeToSettle : 2 * kLongestBackoff);
  };
  Error excuse{Errc::unavailable, "it kept losing to other commits"};
  const auto give_up = [&] { return standing.crowded ? Error{Errc::overloaded, excuse.detail} : excuse; };
  std::optional<Vote::Kind> refusal;
  Duration relief = 4ms;
  if (standing.known_row && lines_.is_crowded(*standing.known_row)) {
    standing.crowded = true;
    CO_TRY(co_await await_turn(standing, *standing.known_row, deadline));
  }
  for (Duration backoff = 250us;; backoff = std::min(2 * backoff, kLongestBackoff)) {
    // Other commits have used up most of its time, so if the rest runs out, that is no sign of a fault.
    const bool hurried = standing.crowded && env.now() + kRequestTime / 2 > deadline;
    const uint64_t revision = context_.catalog.view().definitions.revision;
    const uint64_t outages = context_.router.outages();
    Result<Plan> planned = co_await planner(refusal);
    const bool only_late = hurried || (standing.crowded && context_.router.outages() == outages);
    if (only_late && env.now() >= deadline &&
        (planned.is(Errc::unavailable) || planned.is(Errc::outcome_unknown)))
      co_return give_up();
    Plan plan = CO_TRY(std::move(planned));
    const Timestamp after = plan.after;
    const bool insists = plan.insists;
    const Parts parts = CO_TRY(co_await divide(context_, std::move(plan), standing.first_tried, revision));
    if (parts.empty()) co_return after;
    // A landing has so many shards that one of them may well be changing its leader.
    if (hurried && env.now() + (parts.front()->landing ? 2 * kTimeToSettle : 0s) >= last_try())
      co_return give_up();

    std::optional<Timestamp> expiry;
    if (standing.unkeyed) {
      const Result<Duration> allowance = standing.unkeyed->allowance(env.now());
      if (!allowance) co_return standing.crowded ? give_up() : allowance.error();
      if (context_.catalog.format() >= kLapsingFormat) expiry = context_.clock.now() + *allowance;
    }
    const bool has_a_queue = standing.ticket && context_.catalog.format() >= kQueuesFormat;
    const Duration margin = hurried ? kTimeToSettle : 0s;
    const Result<Vote> outcome = co_await attempt({context_.clock.now(), env.random().next()}, parts, expiry,
                                                  has_a_queue, deadline - margin, deadline + margin);
    if (!outcome && !outcome.is(Errc::unavailable)) co_return outcome.error();
    refusal = outcome ? outcome->kind : aborted;
    if (refusal == committed) {
      VARDE_CHECK(outcome->window.earliest > after);
      co_return outcome->window.earliest;
    }
    if (refusal == aborted && has_lapsed(expiry, context_.clock)) standing.unkeyed->slow_down();
    if (refusal == forgotten)
      co_return Error{Errc::outcome_unknown, "the commit took too long to be confirmed"};
    if (refusal == overloaded) {
      relief = std::min(2 * relief, kLongestRelief);
      if (!insists || env.now() + relief + 2 * kTimeToSettle >= deadline)
        co_return Error{Errc::overloaded, outcome->detail};
      co_await sleep(env, relief);
    }
    if (refusal == disk_full) co_return Error{Errc::disk_full, outcome->detail};
    if (refusal == outdated && context_.catalog.view().definitions.revision == revision)
      CO_TRY(harmless(co_await context_.catalog.refresh(deadline)));

    standing.crowded = refusal == aborted ? hurried : !outcome->stuck;
    if (!outcome && !hurried) excuse = outcome.error();
    if (outcome && !outcome->detail.empty()) excuse.detail = outcome->detail;
    if (env.now() >= last_try()) co_return give_up();
    if (outcome && outcome->contended) {
      CO_TRY(co_await await_turn(standing, *outcome->contended, deadline));
      continue;
    }
    standing.last_turn.reset();
    const auto held = std::ranges::find_if(
        parts, [&](const auto& part) { return outcome && outcome->held == part->keys.begin; });
    if (held != parts.end()) {
      leave(std::exchange(standing.places, {}));
      standing.ticket.reset();
      const Roll::Entry sidelined(env.sidelined(), env.now());
      std::vector<ClearanceRequest> clearance{{*outcome->held, *held}};
      const Result<bool> cleared = co_await keep_asking(context_, std::move(clearance), last_try(), deadline);
      if (!cleared || !*cleared) co_return give_up();
    } else if (backoff > 250us || refusal == busy) {
      co_await sleep(env, env.random().between(0ns, backoff));
    }
  }
}

// It needs the turn at every row that it has lost, or it could lose one or another for ever. But it waits out
// the new queue alone, so as to hold up no other. Its age then gives it the other places back.
Task<Status> Committer::await_turn(Standing& standing, RowKey row, Instant deadline) {
  // A turn that came later might leave the commit in doubt at its deadline.
  if (!standing.last_turn) standing.last_turn = deadline - (deadline - context_.env.now()) / 4;
  std::erase_if(standing.places, [&](const TurnRequest& place) { return place.row == row; });
  leave(standing.places);
  const Roll::Entry sidelined(context_.env.sidelined(), context_.env.now());
  const TurnRequest place{row.id.home, row, standing.first_tried};
  CO_TRY(co_await wait_in_line(standing, place, deadline));
  standing.places.push_back(place);
  std::vector newest{standing.places.back()};
  bool first = CO_TRY(co_await keep_asking(context_, std::move(newest), *standing.last_turn, deadline));
  if (first && standing.places.size() > 1)
    first = CO_TRY(co_await keep_asking(context_, standing.places, *standing.last_turn, deadline));
  if (!first) co_return too_many_writers();
  co_return Done{};
}

Task<Status> Committer::wait_in_line(Standing& standing, TurnRequest place, Instant deadline) {
  if (!standing.ticket || standing.ticket->row() != place.row)
    standing.ticket = std::make_unique<RowLines::Ticket>(lines_, place.row, place.first_tried);
  RowLines::Ticket& ticket = *standing.ticket;
  while (!ticket.has_passed() && context_.env.now() < *standing.last_turn) {
    co_await ticket.wait(std::min(*standing.last_turn, context_.env.now() + kLookAtClient));
    if (standing.session && standing.session->gone && standing.session->gone()) co_return client_has_gone();
  }
  if (ticket.has_passed()) co_return Done{};
  // The home says whether a fault is to blame.
  if (!ticket.line_moves())
    CO_TRY(harmless(co_await context_.router.call(standing.places.emplace_back(place), deadline)));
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

Task<Result<Vote>> Committer::attempt(TxnId txn, const Parts& parts, std::optional<Timestamp> expiry,
                                      bool has_a_queue, Instant last_vote, Instant deadline) {
  Env& env = context_.env;
  Router& router = context_.router;
  const Instant patience = parts.size() == 1 ? last_vote : std::min(last_vote, env.now() + kVotePatience);
  const auto request_for = [&](size_t index) {
    return VoteRequest{parts[index]->keys.begin, txn, parts[index], expiry, has_a_queue};
  };
  // One refusal decides, so the parts that accept need not stay in the way until the slowest has voted.
  bool refused = false;
  std::vector<Key> prepared;
  const auto ask_one_of_many = [&](size_t index) -> Task<Result<Vote>> {
    const VoteRequest request = request_for(index);
    Result<Vote> vote = co_await router.call(request, patience);
    if (vote && vote->kind == Vote::Kind::accepted) prepared.push_back(request.key);
    refused |= vote && is_refusal(*vote);
    if (refused && !prepared.empty())
      announcements_.spawn(announce(router, env, txn, std::exchange(prepared, {}), std::nullopt));
    co_return vote;
  };
  std::vector<Result<Vote>> votes;
  if (parts.size() == 1) {
    votes.push_back(co_await router.call(request_for(0), patience));
  } else {
    votes = co_await fan_out(env, parts.size(), ask_one_of_many);
  }
  for (const Result<Vote>& vote : votes) {
    if (vote && vote->shard) router.learn(*vote->shard);
  }

  Result<Vote> outcome = decide(votes);
  // A silent part has voted or can be made to refuse, once it has a leader.
  if (outcome.is(Errc::outcome_unknown)) {
    // Side by side, since the deadline may have cut short many votes, and left few round trips.
    Scope scope;
    Meter meter(env);
    std::vector<std::pair<size_t, Future<Result<Vote>>>> inquiries;
    for (size_t i = 0; i < parts.size() && env.now() < deadline; ++i) {
      if (votes[i]) continue;
      co_await meter.pace();
      charge(5us);
      inquiries.emplace_back(
          i, start(env, scope, router.call(VoteRequest{parts[i]->keys.begin, txn}, deadline)));
    }
    for (auto& [i, inquiry] : inquiries) {
      if (Result<Vote> vote = co_await inquiry) votes[i] = std::move(vote);
      if (votes[i] && votes[i]->kind != Vote::Kind::accepted) break;
    }
    outcome = decide(votes);
  }

  const bool decided = outcome ? outcome->kind != Vote::Kind::forgotten : !outcome.is(Errc::outcome_unknown);
  if (parts.size() > 1 && decided) {
    std::vector<Key> untold;
    for (size_t i = 0; i < parts.size(); ++i) {
      if (!refused || !votes[i]) untold.push_back(parts[i]->keys.begin);
    }
    const bool committed = outcome && outcome->kind == Vote::Kind::committed;
    announcements_.spawn(announce(router, env, txn, std::move(untold),
                                  committed ? std::optional(outcome->window.earliest) : std::nullopt));
  }
  co_return outcome;
}

}  // namespace varde
