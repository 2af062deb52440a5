#include "coordinator/commit/ballot.h"

#include "base/env/fan_out.h"
#include "base/rules.h"
#include "coordinator/search/changed_shards.h"
#include "shard/protocol/outcome.h"

namespace varde {
namespace {

// While one part is awaited, the others are prepared and in everybody's way.
constexpr Duration kVotePatience = 3s;

// Each part wakes its shard's replicas. Thousands at once would stop the hosts of a small cluster.
Duration spacing_of(const Parts& parts, const Catalog& catalog) {
  constexpr Duration kAtOneHost = 900us, kInAll = kVotePatience / 4;
  if (parts.size() <= kFewCalls) return 0ns;
  return std::min(kAtOneHost / std::max<ptrdiff_t>(std::ssize(catalog.hosts()), 1),
                  kInAll / std::ssize(parts));
}

}  // namespace

Ballot::Ballot(const Context& context, Scope& announcements, const Parts& parts, Terms terms)
    : context_(context),
      announcements_(announcements),
      parts_(parts),
      terms_(terms),
      txn_{context.clock.now(), context.env.random().next()} {}

Task<Result<Vote>> Ballot::ask(size_t index, Instant until) const {
  const std::shared_ptr<const Part>& part = parts_[index];
  charge(Duration(200ns) * part->premises.size());
  return context_.router.call(
      VoteRequest{part->keys.begin, txn_, part, terms_.expiry, terms_.has_a_queue, terms_.planned_under},
      until);
}

Task<Result<Vote>> Ballot::ask_all() {
  const Instant patience = std::min(terms_.last_vote, context_.env.now() + kVotePatience);
  // One refusal decides, so the parts that accept need not stay in the way until the slowest has voted.
  std::vector<Key> prepared;
  const auto ask_one = [&](size_t index) -> Task<Result<Vote>> {
    if (parts_[index]->vouches_until) co_return Vote{Vote::Kind::accepted};  // It decides nothing yet.
    Result<Vote> vote = co_await ask(index, patience);
    if (vote && vote->kind == Vote::Kind::accepted) prepared.push_back(parts_[index]->keys.begin);
    refused_ |= vote && is_refusal(*vote);
    if (refused_ && !prepared.empty())
      announcements_.spawn(
          announce(context_.router, context_.env, txn_, std::exchange(prepared, {}), std::nullopt));
    co_return vote;
  };
  votes_ = co_await fan_out(context_.env, parts_.size(), ask_one, spacing_of(parts_, context_.catalog));
  for (size_t i = 0; i < parts_.size(); ++i) {
    if (parts_[i]->vouches_until) votes_[i] = co_await ask_voucher(*parts_[i], terms_.last_vote);
  }
  for (const Result<Vote>& vote : votes_) {
    if (vote && vote->shard) context_.router.learn(*vote->shard);
  }
  Result<Vote> outcome = decide(votes_);
  announce_outcome(outcome);
  co_return outcome;
}

// The other votes have fixed the time of the commit. This one records that no other shard changed before it.
Task<Result<Vote>> Ballot::ask_voucher(const Part& voucher, Instant until) {
  Result<Vote> so_far = decide(votes_);
  if (!so_far || so_far->kind != Vote::Kind::committed) co_return so_far;
  const Timestamp at = so_far->window.earliest;
  std::vector<Task<std::vector<KeyRange>>> canvasses;
  canvasses.reserve(voucher.premises.size());
  for (const Premise& premise : voucher.premises)
    canvasses.push_back(keys_changed_under(context_, premise.query, premise.at, at));
  const std::vector<std::vector<KeyRange>> changed = co_await all(context_.env, std::move(canvasses));

  auto part = std::make_shared<Part>(voucher);
  part->vouches_until = at;
  for (size_t i = 0; i < changed.size() && enforced("canvass-after-votes"); ++i) {
    const GridBox area = Predicate::area_of(voucher.premises[i].query);
    if (!std::ranges::all_of(changed[i], [&](KeyRange keys) { return has_parts_for(area, keys); }))
      part = nullptr;  // An inquiry, which makes it refuse.
  }
  co_return co_await context_.router.call(
      VoteRequest{voucher.keys.begin, txn_, std::move(part), terms_.expiry, false, terms_.planned_under},
      until);
}

bool Ballot::has_parts_for(const GridBox& area, KeyRange keys) const {
  for (auto key = next_key_in(area, keys.begin); key && *key < keys.end;) {
    charge(100ns);
    const auto part =
        std::ranges::upper_bound(parts_, *key, {}, [](const auto& each) { return each->keys.end; });
    if (part == parts_.end() || !(*part)->keys.contains(*key)) return false;
    if ((*part)->keys.end == kEndKey) break;
    key = next_key_in(area, (*part)->keys.end);
  }
  return true;
}

Task<Result<Vote>> Ballot::inquire(Error silence) {
  Env& env = context_.env;
  if (votes_.empty()) votes_.emplace_back(std::move(silence));
  // Side by side, since the deadline may have cut short many votes, and left few round trips.
  Scope scope;
  Meter meter(env);
  std::vector<std::pair<size_t, Future<Result<Vote>>>> inquiries;
  for (size_t i = 0; i < parts_.size() && env.now() < terms_.deadline; ++i) {
    if (votes_[i]) continue;
    co_await meter.pace();
    charge(5us);
    inquiries.emplace_back(
        i,
        start(env, scope, context_.router.call(VoteRequest{parts_[i]->keys.begin, txn_}, terms_.deadline)));
  }
  for (auto& [i, inquiry] : inquiries) {
    if (Result<Vote> vote = co_await inquiry) votes_[i] = std::move(vote);
    if (votes_[i] && votes_[i]->kind != Vote::Kind::accepted) break;
  }
  Result<Vote> outcome = decide(votes_);
  announce_outcome(outcome);
  co_return outcome;
}

void Ballot::announce_outcome(const Result<Vote>& outcome) {
  const bool decided = outcome ? outcome->kind != Vote::Kind::forgotten : !outcome.is(Errc::outcome_unknown);
  if (parts_.size() == 1 || !decided) return;
  std::vector<Key> untold;
  for (size_t i = 0; i < parts_.size(); ++i) {
    if (!refused_ || !votes_[i]) untold.push_back(parts_[i]->keys.begin);
  }
  const bool committed = outcome && outcome->kind == Vote::Kind::committed;
  announcements_.spawn(announce(context_.router, context_.env, txn_, std::move(untold),
                                committed ? std::optional(outcome->window.earliest) : std::nullopt,
                                spacing_of(parts_, context_.catalog)));
}

}  // namespace varde
