// The children of a fork that was outvoted. Nobody contradicts their logs, and their epochs may be above
// those of the groups that went on with their keys. replication/README.md has the argument.
#include <spdlog/spdlog.h>

#include "replication/group/hub.h"

namespace varde::replica {
namespace {

// The other holder may be a shard that was merged away, and waits for this very group to have a leader.
constexpr Duration kLongestObjection = 30s;
// One without a leader is either electing one, or a leftover that waits likewise.
constexpr Duration kTimeToElect = 5s;

// One that needs a snapshot may get none until its child has a leader.
bool may_be_current(const Replica& replica) {
  return !replica.core().wants_snapshot() && !replica.is_dismissed();
}

// It has applied all that a living leader has told it of, so it has missed no fork for more than a moment.
bool is_current(const Replica& replica) {
  const raft::Core& core = replica.core();
  return may_be_current(replica) && core.leader() != kNoHost && core.sound() &&
         replica.applied() == core.commit() && core.log().id(core.commit()).term == core.term();
}

bool has_holder(const Hub& hub, uint64_t key, FunctionRef<bool(const Replica&)> counts) {
  return std::ranges::any_of(hub.replicas(), [&](const auto& each) {
    const Replica& holder = *each.second;
    const std::optional<Claim> claim = holder.claim();
    return claim && claim->key <= key && key < holder.machine()->end_of_claim() && counts(holder);
  });
}

}  // namespace

bool Replica::objects_to(const RaftMessage& message) {
  if (!message.claim || !core_.blank() || core_.sound() || hub_.overrides.heir_of(id_) != kNoHost)
    return false;
  const Duration waited = hub_.env.now() - doubted_at_;
  // What an override has just revived must yield to any later replica.
  const auto is_rival = [&](const Replica& holder) {
    return may_be_current(holder) && holder.overrides_.empty() &&
           waited < (holder.leader() == kNoHost ? kTimeToElect : kLongestObjection);
  };
  if (!has_holder(hub_, message.claim->key, is_rival)) return false;
  heard_at_ = hub_.env.now();
  return true;
}

bool Replica::is_displaced() const {
  return is<Staying>() && core_.leader() == kNoHost && claim() &&
         has_holder(hub_, claim()->key, [](const Replica& holder) { return is_current(holder); });
}

// It leaves as one that has diverged does, with a tombstone that dismisses nobody else.
void Replica::abandon_history() {
  if (!may_go(Worth::outvoted)) return;
  spdlog::error("shard {} comes of a split that the other replicas have lost, and is given up", id_);
  fate_ = Leaving{};
  hub_.advance_soon(*this);
}

}  // namespace varde::replica
