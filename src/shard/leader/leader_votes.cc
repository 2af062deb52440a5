// Voting on a part: wait out what is in its way, compute its window, and make the vote durable.
#include "base/rpc/unkeyed.h"
#include "base/rules.h"
#include "shard/leader/leader.h"
#include "shard/protocol/old_plans.h"
#include "shard/protocol/outcome.h"
#include "shard/protocol/outline.h"
#include "shard/state/coded_part.h"
#include "shard/state/history.h"
#include "shard/state/known_conversions.h"

namespace varde {
namespace {

using enum Vote::Kind;

// The other parts of a wide commit may be what fills the host's log, and would do so again at every retry.
constexpr Duration kRoomWait = 200ms;

bool is_small(const Part& part) {
  constexpr size_t kFewWrites = 64;
  return part.writes.size() <= kFewWrites && !part.landing && !part.staged;
}

// Of a logged part's premises, a later leader needs only the regions, and only while it is prepared.
std::shared_ptr<const Part> for_the_log(std::shared_ptr<const Part> part) {
  constexpr size_t kFewPremises = 64, kLittleText = 4 << 10;
  if (part->premises.empty()) return part;
  const auto is_light = [](const RowWrite& write) {
    return !write.image || write.image->size() <= kLittleText;
  };
  const bool cheap_to_drop =
      part->others.empty() && is_small(*part) && std::ranges::all_of(part->writes, is_light);
  if (!cheap_to_drop && part->premises.size() <= kFewPremises && text_in(part->premises) <= kLittleText)
    return part;
  auto lighter = std::make_shared<Part>(without<Premise>(*part));
  if (!part->others.empty()) lighter->premises = outlines_of(part->premises);
  return lighter;
}

bool may_have_lost_rows(const Part& part, Timestamp horizon) {
  return part.staged && may_drop_staged(part.staged->since, horizon) && enforced("staged-rows-kept");
}

// A part that waits for its round in the log stops the reads that touch it, and they send the round off
// early. So it waits before it votes, unless it is bulky or has lost time to other commits already.
bool can_wait_outside(const VoteRequest& request) {
  constexpr Duration kFirstTry = 3ms;
  return request.part && is_small(*request.part) &&
         request.txn.started < request.part->first_tried + kFirstTry;
}

}  // namespace

Task<Result<Vote>> Leader::serve(const VoteRequest& request) {
  const Instant arrived = env_.now();
  if (const auto round = can_wait_outside(request) ? group_.next_round() : std::nullopt) {
    co_await *round;
    CO_TRY(tenure_.owns(request.key));
  }
  Cast cast = CO_TRY(co_await deliberate(request, arrived));
  if (!cast.applied) co_return std::move(cast.vote);
  if (cast.vote.kind == accepted && cast.applied->ready()) {  // The log did not take it.
    const Error error = (co_await *cast.applied).error();
    if (error.code == Errc::moved) co_return error;
    cast = refuse({request.txn, request.key},
                  {error.code == Errc::disk_full ? disk_full : overloaded, {}, error.detail});
  }
  Timer hurry(env_);
  // Each commit in the queue would wait for a round of its own.
  if (request.has_a_queue && cast.vote.kind != busy)
    hurry.start(0ns, [&] {
      if (tenure_.owns(request.key)) group_.hurry();
    });
  CO_TRY(co_await tenure_.await(*cast.applied));
  co_return std::move(cast.vote);
}

// Unless something is in the part's way, this is one step, and leaves only what a pending part needs.
Task<Result<Leader::Cast>> Leader::deliberate(const VoteRequest& request, Instant arrived) {
  const VoteKey key{request.txn, request.key};
  std::shared_ptr<const Part> logged = request.part;
  if (logged && is_worth_coding(*logged, catalog_)) {
    logged = co_await with_coded_images(env_, logged);
    CO_TRY(tenure_.owns(key.key));
  }
  Evaluator evaluator(env_);
  PatientRead fold_reads(env_);
  Validation validation = concurrency_.validate(request.part, evaluator);
  Concurrency::Impacts impacts;
  const auto can_judge = [&](const auto& hold) {
    return knows_conversions(catalog_.view(), state_.store(), hold.first.first);
  };
  while (true) {
    if (std::optional<Vote> vote = recorded_vote(key)) co_return Cast{*std::move(vote)};
    const bool voting = concurrency_.is_voting(key);
    Instant until = arrived + kVoteWait;
    Awaited awaited = kProgress;
    if (voting || !tenure_.serving()) {
      awaited = voting ? Awaited{Awaited::Kind::vote, key.txn.nonce} : kPhase;
      if (env_.now() >= until) {
        co_return Error{voting ? Errc::outcome_unknown : Errc::moved,
                        "a majority of its replicas does not answer"};
      }
    } else if (key.txn.started < ledger().forgotten_below) {
      co_return Cast{{forgotten}};
    } else if (!request.part) {
      if (!enforced("durable-refusal")) co_return Cast{{aborted}};
      co_return refuse(key, {aborted});
    } else if (request.part->keys != ledger().keys) {
      co_return refuse(key, {.kind = mismatched, .shard = describe_shard(group_, ledger())});
    } else if (!knows_conversions(catalog_.view(), state_.store(), *request.part) ||
               !std::ranges::all_of(ledger().holds, can_judge)) {
      co_return co_await hear_of_collections(env_, catalog_);
    } else if (const std::optional<Vote> too_old = refusal_of_old_plan(request, catalog_.format())) {
      co_return refuse(key, *too_old);
    } else if (is_outdated(*request.part)) {
      co_return refuse(key, {outdated, {}, "a collection has just been redefined"});
    } else if (may_have_lost_rows(*request.part,
                                  std::max(catalog_.view().horizon, ledger().dropped_horizon))) {
      co_return refuse(key, {clashed});
    } else if (concurrency_.is_full() && !request.part->others.empty() && !request.part->landing) {
      co_return refuse(key, {overloaded, {}, "a shard has too many commits in progress"});
    } else if (env_.now() < arrived + kRoomWait && !group_.has_room(/*bulky=*/false)) {
      until = env_.now() + kRoomWait / 100;
    } else if (!fold_for(*request.part, fold_reads)) {
      if (env_.now() >= arrived + kFoldPatience) co_return Error{Errc::outcome_unknown, kStillFolding};
      CO_TRY(co_await tenure_.pause(key.key, fold_reads));
      continue;
    } else {
      const std::optional<Duration> held = concurrency_.time_held(*request.part, impacts, evaluator);
      std::optional<Concurrency::Obstacle> obstacle;
      if (held > 0ns) {
        obstacle = Concurrency::hold_for(*request.part, *held);
      } else if (has_lapsed(request.expiry, clock_)) {
        co_return refuse(key, {aborted, {}, "it took too long to get a vote"});
      } else if (held && validation.step()) {
        std::optional<Pending> mine;
        std::optional<Vote> vote;
        const auto judge = [&] {
          mine.emplace(state_.store(), request.txn, request.part, validation.regions());
          if (!evaluator.missed()) obstacle = concurrency_.find_obstacle(*mine, evaluator);
          if (!evaluator.missed() && !obstacle) vote = concurrency_.evaluate(*mine, validation);
        };
        if (evaluator.attempt(state_.store(), judge) && vote) {
          if (vote->kind != accepted) co_return refuse(key, *std::move(vote));
          co_return accept(key, *std::move(vote), *mine, std::move(logged));
        }
      }
      if (!obstacle || evaluator.missed()) {
        if (const std::optional<Vote> refusal = validation.refusal(clock_.now()))
          co_return refuse(key, *refusal);
        CO_TRY(co_await validation.wait());
        CO_TRY(tenure_.owns(key.key));
        continue;
      }
      impacts.clear();
      until = arrived + obstacle->patience;
      if (env_.now() >= until) {
        Vote refusal{.kind = busy, .detail = obstacle->detail, .stuck = obstacle->stuck};
        if (!obstacle->hold) refusal.contended = concurrency_.contended_row(*request.part);
        if (obstacle->hold && !request.part->others.empty()) refusal.held = request.part->keys.begin;
        co_return refuse(key, std::move(refusal));
      }
      if (obstacle->hold) concurrency_.turns().pass_on(*request.part, env_.now());
      awaited = obstacle->end;
    }
    CO_TRY(co_await tenure_.wait(key.key, awaited, until));
  }
}

std::optional<Vote> Leader::recorded_vote(const VoteKey& key) {
  if (ledger().votes.empty() || ledger().votes.rbegin()->first < key) return std::nullopt;
  const auto found = ledger().votes.find(key);
  if (found == ledger().votes.end()) return std::nullopt;
  Vote vote{found->second.kind, found->second.window};
  if (const Pending* pending = concurrency_.find(key.txn)) vote.detail = pending->trouble;
  return vote;
}

bool Leader::fold_for(const Part& part, PatientRead& reads) {
  if (!state_.folding()) return true;
  for (const WorkspaceId space : part.overlays()) {
    if (!state_.fold_some_around(space, reads)) return false;
  }
  bool folded = true;
  for (const RowWrite& write : part.writes) folded &= state_.try_to_fold(write.row, reads);
  return folded && std::ranges::all_of(part.premises, [&](const Premise& premise) {
           const Query& query = premise.query;
           if (!query.id) return state_.fold_some(query.collection, Predicate::area_of(query), reads);
           return state_.try_to_fold({live_layer(query.collection), *query.id}, reads);
         });
}

Leader::Cast Leader::accept(VoteKey key, Vote vote, Pending& pending, std::shared_ptr<const Part> logged) {
  VARDE_CHECK(tenure_.serving() && !recorded_vote(key));
  const Part& part = *pending.part;
  demand_.note_commit(pending.bounds ? first_key(*pending.bounds) : key.key, part.writes.size());
  Future<Status> applied = group_.propose(tenure_.entry_for(command::Accept{
      key.txn, vote.window, for_the_log(std::move(logged)), std::exchange(pending.replaced, {}),
      retries_horizon_of(catalog_.view(), state_.store())}));
  if (applied.ready()) return {std::move(vote), std::move(applied)};
  if (pending.alone()) vote.kind = committed;
  if (part.landing) group_.hurry();  // It is in many people's way, in all of its shards.
  concurrency_.accept(std::move(pending), vote.window, env_.now());
  return {std::move(vote), std::move(applied)};
}

// A refusal is durable too: the same request may arrive again, and an inquiry must hear the same.
Leader::Cast Leader::refuse(VoteKey key, Vote vote) {
  VARDE_CHECK(tenure_.serving() && !recorded_vote(key));
  Future<Status> applied =
      group_.propose(tenure_.entry_for(command::Refuse{key, vote.kind}), /*urgent=*/true);
  if (!applied.ready()) concurrency_.refuse(key);
  return {std::move(vote), std::move(applied)};
}

// The votes have decided already. So a small commit's outcome gets no round of its own unless somebody waits
// for it.
Task<Status> Leader::serve(const FinishRequest& request) {
  Pending* pending = concurrency_.find(request.txn);
  if (pending == nullptr || pending->part->keys.begin != request.key) co_return Done{};
  VARDE_CHECK(!pending->alone());
  const bool torn = request.commit && !pending->window.contains(*request.commit);
  if (torn) report_torn_commit();
  const command::Finish finish{request.txn, torn ? std::nullopt : request.commit};
  const auto has_a_queue = [&](const RowWrite& write) {
    return concurrency_.turns().is_behind(write.row, kForever);
  };
  if (!finish.commit || !is_small(*pending->part) || pending->recovering || !tenure_.serving() ||
      tenure_.waiters().waits_for_log() || std::ranges::any_of(pending->part->writes, has_a_queue))
    co_return co_await tenure_.replicate(finish);
  const Future<Status> applied = group_.propose_lazily(tenure_.entry_for(finish));
  if (applied.ready()) co_return co_await applied;
  pending->finishing = true;
  co_return Done{};
}

Task<Result<HoldRequest::Reply>> Leader::serve(const HoldRequest& request) {
  if (request.lease > 0ns && !knows_conversions(catalog_.view(), state_.store(), request.space))
    co_return co_await hear_of_collections(env_, catalog_);
  const uint64_t epoch = ledger().epoch;
  // Or else the first writes to meet the hold would wait for this.
  Evaluator evaluator(env_);
  const Instant until = env_.now() + kVoteWait;
  while (request.lease > 0ns && env_.now() < until &&
         !concurrency_.tools(evaluator).dependencies.prepare(state_.store(), request.space, evaluator))
    CO_TRY(co_await next_slice(request.key, evaluator));
  concurrency_.hold(request, env_.now());
  CO_TRY(co_await tenure_.replicate(command::SetHold{
      {request.key, request.space, request.taken, request.merges, request.lease}, clock_.now()}));
  if (ledger().epoch != epoch || ledger().frozen) co_return Error{Errc::moved, "it split or merged"};
  co_return HoldRequest::Reply{ledger().keys.end};
}

Task<Result<ZoneHoldRequest::Reply>> Leader::serve(const ZoneHoldRequest& request) {
  concurrency_.hold(request);
  co_return ZoneHoldRequest::Reply{ledger().keys.end};
}

Task<Result<bool>> Leader::serve(const TurnRequest& request) {
  if (request.leave) {
    concurrency_.turns().leave(request.row, request.first_tried, env_.now());
    co_return false;
  }
  const std::optional<Awaited> turn = concurrency_.turns().take(request.row, request.first_tried, env_.now());
  bool first = true;
  if (turn) first = co_await tenure_.waiters().wait(*turn, env_.now() + kLongestWait);
  CO_TRY(tenure_.owns(request.key));
  // The router asks again, and in the end gives the real cause and not the length of the queue.
  const auto troubled = [](const Pending& pending) { return !pending.trouble.empty(); };
  if (const Pending* stuck = concurrency_.pending().first(Blocks(Region::of(request.row), troubled)))
    co_return Error{Errc::outcome_unknown, describe(*stuck)};
  co_return first;
}

Task<Result<bool>> Leader::serve(const ClearanceRequest& request) {
  const Instant until = env_.now() + kLongestWait;
  Evaluator evaluator(env_);
  Concurrency::Impacts impacts;
  PatientRead fold_reads(env_);
  while (request.part && request.part->keys == ledger().keys && fold_for(*request.part, fold_reads)) {
    const std::optional<Duration> left = concurrency_.time_held(*request.part, impacts, evaluator);
    if (left == 0ns) break;
    if (env_.now() >= until) co_return left == std::nullopt;  // The vote has more time to find out.
    if (left) impacts.clear();
    CO_TRY(co_await (left ? tenure_.wait(request.key, kRelease, std::min(until, env_.now() + *left))
                          : next_slice(request.key, evaluator)));
  }
  co_return true;
}

}  // namespace varde
