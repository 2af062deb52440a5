#include "shard/read/follower.h"

#include "base/rules.h"
#include "shard/protocol/standing_grants.h"
#include "shard/read/granted.h"
#include "shard/read/staleness.h"
#include "shard/state/history.h"
#include "shard/state/known_conversions.h"

namespace varde {
namespace {

// None of these decides what is correct, only how old a true answer may be and who gives it.
constexpr Duration kLongRest = 1s;
// Searches stop waiting for a grant that the leader has owed for the first time, and the follower at the
// second.
constexpr Duration kSilence = 200ms, kGrantTime = 2s;
constexpr Duration kCatchUpPatience = 100ms;
// A swamped leader's grants come late, and leave out many unsettled parts. If it got the searches that they
// do not cover, they would come later still. So those wait for the next, while grants keep coming.
constexpr Duration kGapOfASwampedLeader = 600ms, kPatienceWithASwampedLeader = 1500ms;
constexpr Duration kLateGrant = 2 * kGrantGap;

Error ask_the_leader() { return {Errc::moved}; }

}  // namespace

Follower::Follower(Rpc& rpc, Router& router, const Catalog& catalog, Compiler& compiler, Source& source,
                   const ShardState& state, FollowerStats& stats)
    : env_(rpc.env()),
      clock_(rpc.clock()),
      router_(router),
      catalog_(catalog),
      compiler_(compiler),
      source_(source),
      state_(state),
      stats_(stats) {}

void Follower::close() {
  scope_.reset();
  changed_.notify();
}

void Follower::report_damage(const Damaged& damage) {
  if (scope_) source_.report_damage(damage.what());
}

Status Follower::has(Key key) const {
  if (!scope_ || state_.ledger().frozen || !state_.ledger().keys.contains(key)) return ask_the_leader();
  return Done{};
}

Task<Result<SearchReply>> Follower::serve(const SearchRequest& request) {
  if (request.overlay || request.kind != Layer::Kind::features ||
      !knows_conversions(catalog_.view(), request))
    co_return ask_the_leader();
  std::optional<Predicate> compiled;
  const Predicate& read = *CO_TRY(co_await compiler_.predicate_of(request, compiled));
  if (request.bulky) co_await give_way(env_);
  SearchReply reply{.at = CO_TRY(co_await await_time(request, read.area()))};
  reply.end = std::min({state_.ledger().keys.end, held_->keys.end, request.end});
  const auto check = [&]() -> Status {
    TRY(has(reply.end - 1));
    const CatalogView& view = catalog_.view();
    if (behind_clean_up(view, state_, reply.at) ||
        !history_kept(view, state_.ledger(), reply.at, read.area()))
      return ask_the_leader();
    return Done{};
  };
  CO_TRY(co_await searcher_.search(request, read, reply, check));
  reply.popular = router_.popularity().count(source_.id(), tally_, /*follows=*/true, env_.now());
  co_return reply;
}

// Waits at most for the first grant that is asked for after the search came. One that need not be fresh waits
// longer beside a swamped leader.
Task<Result<Timestamp>> Follower::await_time(const SearchRequest& request, const GridBox& area) {
  const uint64_t own_ask = asks_ + 1;
  const bool fresh = request.time.mode == ReadTime::Mode::fresh && enforced("fresh-grant");
  clock_.observe(request.time.at);
  const Timestamp oldest = oldest_answer();
  const Instant give_up = env_.now() + kPatienceWithASwampedLeader;
  while (true) {
    CO_TRY(has(request.key));
    const bool answered = asked_.serial >= own_ask;
    const Timestamp floor = !fresh ? kNever : answered ? asked_.until : kForever;
    if (const std::optional<Timestamp> at =
            held_ ? time_beneath(*held_, request, area, floor, oldest) : std::nullopt) {
      // A search of several shards has chosen a time that is covered, so few of those need no newer grant.
      const bool was_sent_here = request.time.mode != ReadTime::Mode::exact || answered ||
                                 router_.popularity().has(source_.id(), env_.now());
      if (was_sent_here && !fresh) expect_more_searches(request.key);
      ++stats_.searches;
      co_return *at;
    }
    if (const Instant until = std::min(give_up, leader_swamped_until_);
        env_.now() < until && !fresh && request.time.at <= clock_.now()) {
      source_.need_grants(request.key);
      // Another may lead by now, which only a request would find.
      if (!co_await changed_.wait_until(std::min(until, env_.now() + kLateGrant)) && scope_)
        ask_unless_asking();
      continue;
    }
    if (answered || leader_is_silent()) {
      ++stats_.passed_on;
      co_return ask_the_leader();
    }
    ask_unless_asking();
    if (asked_.serial < own_ask)
      co_await changed_.wait_until(unanswered_since_.value_or(env_.now()) + kSilence);
  }
}

Timestamp Follower::covered(Key key, const GridBox& area) const {
  return held_ ? newest_covered(*held_, key, area, oldest_answer()) : kNever;
}

Timestamp Follower::oldest_answer() const { return clock_.now() - stalest_answer(catalog_.view()); }

void Follower::count_guest() {
  router_.popularity().count(source_.id(), tally_, /*follows=*/true, env_.now());
  expect_more_searches(state_.ledger().keys.begin);
}

bool Follower::leader_is_silent() const {
  return unanswered_since_ && env_.now() >= *unanswered_since_ + kSilence;
}

void Follower::expect_more_searches(Key key) {
  const Instant now = env_.now();
  if (now > std::exchange(searched_at_, now) + kLongRest) searched_since_ = now;
  if (now > searched_since_ + kGrantGap) source_.need_grants(key);
}

void Follower::ask_unless_asking() {
  if (asks_ == asked_.serial) scope_->spawn(ask());
}

Task<> Follower::ask() {
  ++asks_;
  ++stats_.grants_asked;
  unanswered_since_ = env_.now();
  std::optional<Grant> grant = co_await source_.ask_for_grant(env_.now() + kGrantTime);
  unanswered_since_.reset();
  Timestamp until = kForever;
  if (grant && grant->group == source_.id()) {
    until = grant->until;
    coming_ = std::move(grant);
    caught_up();
    const Instant deadline = env_.now() + kCatchUpPatience;
    while (coming_ && co_await changed_.wait_until(deadline)) {
    }
  }
  asked_ = {asks_, until};
  changed_.notify();
}

void Follower::receive(Grant grant) {
  if (coming_ && asks_ != asked_.serial) return;
  coming_ = std::move(grant);
  caught_up();
}

void Follower::note_load_of_leader(StatedLoad load) {
  // In the smallest clusters this host is as busy, and a wait would only lengthen the slowest searches.
  const bool is_spared = load >= kSwampedLoad && catalog_.breadth() > 1;
  leader_swamped_until_ = is_spared ? env_.now() + kGapOfASwampedLeader : Instant();
}

void Follower::caught_up() {
  if (!coming_ || (!source_.has_applied(coming_->index) && enforced("grant-index"))) return;
  if (!held_ || held_->until < coming_->until) held_ = std::move(coming_);
  coming_.reset();
  changed_.notify();
}

}  // namespace varde
