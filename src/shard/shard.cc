#include "shard/shard.h"

#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include "replication/restart/rivals.h"
#include "shard/shards.h"
#include "shard/state/history.h"

namespace varde {

Shard::Shard(Shards& shards, Group& group, ShardState state)
    : shards_(shards), context_(shards.context_), group_(group), state_(std::move(state)) {
  shards_.add(*this);
  keep_log_for_readers();
  context_.fence.raise(ledger().fence);
  if (state_.folding()) shards_.fold_soon();
}

Shard::~Shard() {
  Shard::follow();
  if (follower_) follower_->close();
  shards_.remove(*this);
}

void Shard::apply(BytesView command) { apply(decode(command)); }

std::optional<Task<Status>> Shard::try_apply(BytesView command) {
  const Command decoded = decode(command);
  if (!state_.prepare_for(decoded, command_reads_)) return next_slice(context_.env, command_reads_);
  apply(decoded);
  return std::nullopt;
}

void Shard::apply(const Command& command) {
  shards_.wake(*this, Shards::kTicksAfterAChange);
  ++upkeep_owed_;
  const std::tuple shape(ledger().epoch, ledger().frozen, ledger().keys);
  std::visit(
      [&]<class Kind>(const Kind& held) {
        if constexpr (std::is_same_v<Kind, command::Split>) {
          ShardState upper = held.lost ? ShardState(ledger_for(*held.lost, ledger()),
                                                    std::make_unique<Store>(shards_.stores_))
                                       : state_.split(held);
          group_.fork(held.child, [&](Group& child) {
            auto shard = std::make_unique<Shard>(shards_, child, std::move(upper));
            ShardInfo info = shard->info();
            info.leader = group_.leader();
            info.term = 0;  // A guess, which must give way to any term's real leader.
            context_.router.learn(info);
            return shard;
          });
        } else {
          state_.apply(held);
        }
      },
      command);
  context_.fence.raise(ledger().fence);
  seat_.stir();
  if (leader_) leader_->applied(command);
  if (shape != std::tuple(ledger().epoch, ledger().frozen, ledger().keys)) shards_.changed(*this);
  if (state_.folding()) shards_.fold_soon();
}

bool Shard::has_settled(uint64_t override_name) const {
  const std::map<uint64_t, bool>& mended = context_.catalog.view().history.overrides;
  return mended.contains(override_name) && mended.at(override_name);
}

bool Shard::awaits_mending() const {
  return !std::ranges::all_of(group_.overrides(), [&](uint64_t name) { return has_settled(name); });
}

bool Shard::has_unreported_override() const {
  return !std::ranges::includes(std::views::keys(context_.catalog.view().history.overrides),
                                group_.overrides());
}

std::optional<Task<Status>> Shard::prepare_to_lead() {
  if (!term_reads_.has_at_hand(state_.store(), [&] { state_.rehearse_prepared(); }))
    return next_slice(context_.env, term_reads_);
  term_reads_.release();
  return std::nullopt;
}

void Shard::lead() {
  if (awaits_mending()) {
    Timestamp last = kNever;
    for (const auto& [layer, info] : state_.store().layers()) last = std::max(last, info.newest);
    const Duration date(raw(context_.catalog.view().history.date_of(last)));
    spdlog::warn("after an override, shard {} may lack what was committed there after {:%FT%T}Z", id_,
                 fmt::gmtime(static_cast<time_t>(date / 1s)));
  }
  leader_ = std::make_shared<Leader>(context_, group_, state_);
  leader_->take(seat_ = shards_.overview_.add(*this));
  shards_.changed(*this);
}

void Shard::follow() {
  if (!leader_) return;
  std::exchange(leader_, nullptr)->resign();
  seat_ = {};
  shards_.overview_.remove(*this);
  shards_.stop_serving(*this);
}

void Shard::caught_up() {
  if (group_.is_dismissed()) shards_.wake(*this, 1);
  if (follower_) follower_->caught_up();
  if (leader_) shards_.report_later(*this);  // Its members may have changed.
}

const std::shared_ptr<Follower>& Shard::follower() {
  if (!follower_)
    follower_ = std::make_shared<Follower>(context_.rpc, context_.router, context_.catalog, context_.compiler,
                                           static_cast<Source&>(*this), state_, shards_.follower_stats_);
  return follower_;
}

Task<std::optional<Grant>> Shard::ask_for_grant(Instant deadline) {
  Result<std::optional<Grant>> reply =
      co_await context_.router.call(GrantRequest{ledger().keys.begin, context_.rpc.self()}, deadline);
  co_return reply ? *std::move(reply) : std::nullopt;
}

void Shard::keep_log_for_readers() {
  const ShardInfo& listed = context_.router.map().at(ledger().keys.begin).shard;
  log_keeper_.look_at(group_, !listed.readers.empty(), context_.env.now());
}

Task<> Shard::prepare_handover() {
  if (const std::shared_ptr<Leader> leader = leader_) co_await leader->prepare_handover();
}

// It may never be dismissed, since those who held its tombstone may all have lost it.
Task<> Shard::go_if_replaced() {
  const bool dismissed = group_.is_dismissed();
  const Replaced replaced = co_await how_replaced(context_.rpc, context_.router, info(), dismissed);
  if (replaced != Replaced::no && !dismissed && leader_ && leader_->superseded()) {
    const Result<bool> may = co_await context_.rpc.call(context_.rpc.self(), replica::YieldToRivals{id_}, 1s);
    if (!may || !*may) co_return;
  }
  // Even if it must stay, since the new owner may be its parent, which waits for it until then.
  if (replaced != Replaced::no && !dismissed) group_.dissolve();
  if (replaced == Replaced::wholly) group_.leave();
}

void Shard::tick(Timestamp long_ago) {
  keep_log_for_readers();
  if (group_.leader() != context_.rpc.self()) term_reads_.release();
  if (group_.is_dismissed() && going_.size() == 0) going_.spawn(go_if_replaced());
  if ((leader_ ? leader_->superseded() : group_.leader() == kNoHost) && going_.size() == 0) {
    const ShardInfo& owner = context_.router.map().at(ledger().keys.begin).shard;
    if (owner.id != id_ && owner.epoch > ledger().epoch) going_.spawn(go_if_replaced());
  }
  try {
    // The mending tells a feature that was missed here from one that was deleted by what has been cleaned.
    state_.store().maintain([&] {
      if (awaits_mending()) return Retention{};
      Retention retention = retention_for(context_.catalog.view(), shards_.pins_, state_);
      if (group_.leader() == kNoHost) retention.horizon = std::min(retention.horizon, ledger().newest);
      return retention;
    });
    if (state_.store().wants_checkpoint()) group_.request_checkpoint();
    shards_.indexer_.look_at(*this);
    const Timestamp cleaned = state_.store().cleaned_horizon();
    if (std::exchange(cleaned_horizon_, cleaned) != cleaned) seat_.stir();
  } catch (const Damaged& damage) {
    return group_.report_damage(damage.what());
  }
  tick_leader(long_ago);
}

void Shard::tick_leader(Timestamp long_ago) {
  if (!leader_) return;
  try {
    leader_->tick(long_ago);
    if (leader_->superseded() || awaits_mending()) seat_.stir();
  } catch (const Damaged& damage) {
    group_.report_damage(damage.what());
  }
}

bool Shard::may_rest() const {
  constexpr double kNoLoad = 2e-5;
  if (group_.leader() == kNoHost || group_.is_dismissed() || !group_.overrides().empty() ||
      state_.store().awaits_upkeep())
    return false;
  return !leader_ ||
         (!leader_->superseded() && ledger().prepared.empty() && leader_->demand().estimate() < kNoLoad);
}

bool Shard::fold_some() {
  if (!folding() || fold_reads_.is_fetching() || !group_.has_room(/*bulky=*/true)) return false;
  try {
    state_.fold_some(fold_reads_);
  } catch (const Damaged& damage) {
    damaged_ = true;
    group_.report_damage(damage.what());
  }
  return true;
}

}  // namespace varde
