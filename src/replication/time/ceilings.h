// This host's ceiling, and what it and its peers have promised each other beneath theirs.
// replication/README.md has the argument, and pledges.h the part that each replica plays.
//
// Invariant: no promise is above the ceiling on this host's disk.
#pragma once

#include <set>

#include "replication/time/spare_ceiling.h"

namespace varde::replica {

class Ceilings {
 public:
  struct Listener {
    std::function<void(HostId)> ping;  // That peer should not wait for the next tick.
    std::function<void()> logged;      // Nor should the log.
  };

  Ceilings(Rpc& rpc, Wal& wal, Lives& lives, Listener listener);

  Status read() { return spare_.read(); }  // Before anything is written.
  void recover(CeilingRecord record);
  void write_record();
  // Above all that earlier lives promised, in whatever group.
  [[nodiscard]] Timestamp inherited() const { return inherited_; }
  // Later lives inherit `floor`, and their clocks start at the present, if they find what is logged next.
  void log(Timestamp floor = kNever);

  void tick();
  void add_to(Ping& ping, HostId to);
  void hear(HostId from, const Ping& ping);

  // As a follower.
  uint64_t pledge_to(HostId leader) { return peer(leader).given.pledge; }
  Timestamp withdraw(HostId leader, uint64_t pledge);  // Returns the most that was promised under it.

  // As a leader that wants to read at `at`, in this order. Both are kept ahead during the next seconds.
  Timestamp own(Timestamp at);
  Promise promise_of(HostId follower, Timestamp at);
  [[nodiscard]] Timestamp most_asked() const { return most_asked_; }
  Future<Done> next_change();  // Set at the next tick at the latest.

 private:
  struct Peer {
    Promise given, held;
    Timestamp wanted{}, asked{};  // By it, and by this host.
    Instant ask_until = Instant::min();
    bool in_a_hurry = false;
  };

  Peer& peer(HostId host);
  void raise();
  void made_durable(Timestamp ceiling);
  [[nodiscard]] bool may_raise() const { return durable_ == raised_ || wal_.failure(); }
  void notice_suspension();
  void wake();

  Rpc& rpc_;
  Env& env_;
  Wal& wal_;
  Lives& lives_;
  Listener listener_;
  SpareCeiling spare_{env_, lives_};
  std::map<HostId, Peer> peers_;
  std::set<HostId> unanswered_;  // They wait for the log.
  CeilingRecord logged_;
  Timestamp inherited_{}, raised_{}, durable_{}, most_wanted_{}, most_asked_{};
  Instant raise_until_ = Instant::min();
  Timestamp wall_at_tick_ = env_.wall_clock();
  std::vector<Future<Done>> waiters_;
};

}  // namespace varde::replica
