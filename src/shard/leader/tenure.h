// One term of a shard's leader: the phase that it is in, its way into the log, and the ceiling on its reads.
//
//   serving -> draining -> changing -> serving      a split or a merge; draining may also give up
//   serving, draining -> handing_over -> serving    if the handover comes to nothing
//   any -> resigned
//
// A request keeps its leader alive, but not the shard: once it has resigned, nothing else may be touched. So
// every wait goes through this class, and fails from then on.
#pragma once

#include "base/rpc/clock.h"
#include "catalog/cache/view.h"
#include "catalog/catalog.h"
#include "replication/group.h"
#include "shard/leader/wait_queue.h"
#include "shard/state/state.h"
#include "shard/vote/commons.h"

namespace varde {

enum class Phase : uint8_t {
  serving,       // The only phase in which votes are cast.
  draining,      // Prepared parts are given time to finish.
  changing,      // A change of extent is in the log.
  handing_over,  // Another replica is about to lead.
  resigned,
};

class Tenure {
 public:
  Tenure(Env& env, ClusterClock& clock, const Catalog& catalog, Group& group, const ShardState& state);

  [[nodiscard]] Phase phase() const { return phase_; }
  [[nodiscard]] bool serving() const { return phase_ == Phase::serving; }
  void take(Seat seat) { seat_ = seat; }
  void enter(Phase next);
  [[nodiscard]] Status owns(Key key) const;

  WaitQueue& waiters() { return waiters_; }
  Task<Status> wait(Key key, Awaited awaited, Instant until);  // Timing out is not an error.
  Task<Status> pause(Key key);                                 // Between slices.
  Task<Status> pause(Key key, PatientRead& reads);             // Likewise, or for the disk.
  Task<Status> await(Future<Status> future);                   // Of the group.

  [[nodiscard]] Bytes entry_for(const Command& command) const {
    return encode_command(command, catalog_.format());
  }
  Task<Status> replicate(Command command);
  void applied(const Command& command);

  // These tasks end with the tenure.
  void spawn(Task<> task);
  Task<Status> finish_anyway(Task<Status> task);  // It goes on if its caller is cancelled.
  void report_damage(const Damaged& damage);

  Task<Status> confirm();  // As Group::confirm().

  // Whether a read at `at` may be served. Keeps the ceiling ahead of it.
  bool under_ceiling(Timestamp at);
  // Logs the present as the shard's own ceiling, where it stands in for all locks. Reads wait meanwhile.
  // False if the log refused.
  bool lower_ceiling();
  [[nodiscard]] bool lowering_ceiling() const { return lowerings_ > 0; }

 private:
  Task<> guarded(Task<> task);
  Task<> wake_at(Future<Done> change);

  Env& env_;
  ClusterClock& clock_;
  const Catalog& catalog_;
  Group& group_;
  const ShardState& state_;

  Seat seat_;
  Phase phase_ = Phase::serving;
  WaitQueue waiters_{env_};
  bool awaits_ceiling_ = false;
  int lowerings_ = 0;  // On their way into the log.
  std::optional<Scope> scope_{std::in_place};
};

ShardInfo describe_shard(const Group& group, const Ledger& ledger);

}  // namespace varde
