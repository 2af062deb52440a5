#pragma once

#include "base/env/async.h"
#include "replication/raft/types.h"

namespace varde::replica {

class Hub;

// Chooses when the proposals of all a host's groups leave. A round of replication costs two syncs and two
// packets however much it carries, so a host that is short of CPU spaces its rounds out, and one that has
// time to spare sends each proposal at once. This affects time only.
class Pacer {
 public:
  explicit Pacer(Hub& hub);

  void add(GroupId group);                   // It has a new proposal, and is hurried when the round leaves.
  std::optional<Future<Done>> next_round();  // As Group::next_round.
  // At the end of a turn. A round leaves early if the log is about to be synced anyway. False if it has only
  // woken those who wait for the round: call it again in this turn, when they have proposed.
  bool release_if_due(bool syncing);

  void note_round(Duration took);  // Until a majority had answered, or patience() ran out.
  // How long a round waits for the followers that it needs, before it asks the others too.
  [[nodiscard]] Duration patience() const;

 private:
  [[nodiscard]] Duration gap(size_t commits = 0) const;
  [[nodiscard]] Duration gap_of_slow_rounds() const;

  Hub& hub_;
  std::vector<GroupId> waiting_;  // One for each proposal.
  std::vector<Future<Done>> callers_;
  bool calling_ = false;  // They have been woken, and the round leaves in this turn.
  bool joined_ = false;   // The last round shared a sync that was due anyway.
  Instant released_at_;
  Duration usual_round_;  // About the median, unless that is quick.
  Duration lag_{};        // The last that was known, since a saturated loop cannot tell.
  Timer timer_;
  std::optional<Instant> timer_at_;
};

}  // namespace varde::replica
