// The children of a fork that was outvoted. Nobody contradicts their logs, and their epochs may be above
// those of the groups that went on with their keys. replication/README.md has the argument.
#include <spdlog/spdlog.h>

#include "replication/group/hub.h"
#include "replication/restart/merges.h"

namespace varde::replica {
namespace {

// A holder that is not current may be a leftover, which waits for this very group to have a leader.
constexpr Duration kLongestObjection = 30s;
// One that has no leader, though it is sound or known to be behind, is likely to be that.
constexpr Duration kTimeToElect = 5s;
constexpr Duration kBetweenCampaigns = 2500ms;  // A longer silence is a pause, and does not count.

// One that needs a snapshot may get none until its child has a leader.
bool may_be_current(const Replica& replica) {
  return !replica.core().wants_snapshot() && !replica.is_dismissed();
}

// It has applied all that a living leader has told it of, so it has missed no fork for more than a moment.
bool is_current(const Replica& replica) {
  const raft::Core& core = replica.core();
  return may_be_current(replica) && !replica.machine()->is_frozen() && core.leader() != kNoHost &&
         core.sound() && replica.applied() == core.commit() &&
         core.log().id(core.commit()).term == core.term();
}

bool has_key(const Replica& replica, uint64_t key) {
  const std::optional<Claim> claim = replica.claim();
  return claim && claim->key <= key && key < replica.machine()->end_of_claim();
}

bool has_holder(const Hub& hub, uint64_t key, FunctionRef<bool(const Replica&)> counts) {
  return std::ranges::any_of(
      hub.replicas(), [&](const auto& each) { return has_key(*each.second, key) && counts(*each.second); });
}

}  // namespace

// Being sound proves nothing here, since the outvoted parent may have named the fork.
bool Replica::objects_to(const RaftMessage& message) {
  if (!message.claim || !core_.blank() || hub_.overrides.heir_of(id_) != kNoHost) return false;
  // What an override has just revived must yield to any later replica.
  const auto has_rival = [&](FunctionRef<bool(const Replica&)> counts) {
    return has_holder(hub_, message.claim->key,
                      [&](const Replica& holder) { return holder.overrides_.empty() && counts(holder); });
  };
  const auto deserves_time = [&](const Replica& holder) {
    if (!may_be_current(holder)) return false;
    if (holder.leader() != kNoHost) return objected_for_ < kLongestObjection;
    if (hub_.aside.has_outvoted()) return false;  // The holder is then the more likely one to be lost.
    const bool awaits_its_voters = !holder.core_.sound() && !holder.outdated();
    return objected_for_ < (awaits_its_voters ? kLongestObjection : kTimeToElect);
  };
  if (has_rival([](const Replica& holder) { return is_current(holder); })) {
    objected_for_ = {};
  } else if (has_rival(deserves_time)) {
    for (const auto& [id, holder] : hub_.replicas())
      holder->contested_ |= has_key(*holder, message.claim->key);
    objected_for_ += std::min<Duration>(hub_.env.now() - heard_at_, kBetweenCampaigns);
  } else {
    return false;
  }
  heard_at_ = hub_.env.now();
  return true;
}

bool Replica::is_displaced() const {
  if (!is<Staying>() || core_.leader() != kNoHost || !claim()) return false;
  const uint64_t key = claim()->key;
  if (!has_holder(hub_, key, [](const Replica& holder) { return is_current(holder); })) return false;
  // It may have been merged without its last commits, and no leader is left to contradict those.
  if (hub_.aside.was_outvoted_in_this_life() && leaders_version_ == 0) return true;
  return !has_holder(hub_, key - 1,
                     [&](const Replica& holder) { return holder.machine()->has_absorbed(id_); });
}

// A group ends only by a merge, which a current replica of the key before it would have recorded. The gate
// asks that key's leader, wherever it is, but not after an override or during an upgrade.
bool Replica::has_lost_to_a_rival() const {
  return contested_ && !core_.sound() && claim() && may_be_unseen() && dismissal_ &&
         dismissal_->version == kDissolved && has_holder(hub_, claim()->key - 1, [&](const Replica& holder) {
           return is_current(holder) && !holder.machine()->has_absorbed(id_);
         });
}

Task<Result<bool>> has_absorbed(Hub& hub, AskWhetherAbsorbed request) {
  Replica* holder = hub.find(request.holder);
  if (holder == nullptr) co_return Error{Errc::moved};
  CO_TRY(co_await holder->confirm());
  holder = hub.find(request.holder);
  if (holder == nullptr || !has_key(*holder, request.key)) co_return Error{Errc::moved};
  co_return holder->machine()->has_absorbed(request.group);
}

// It leaves as one that has diverged does, with a tombstone that dismisses nobody else.
void Replica::abandon_history() {
  if (is<Leaving>() || !may_go(Worth::outvoted)) return;
  spdlog::error("shard {} comes of a split that the other replicas have lost, and is given up", id_);
  fate_ = Leaving{};
  hub_.advance_soon(*this);
}

}  // namespace varde::replica
