#pragma once

#include "replica/protocol.h"

namespace varde::replica {

// Failure detection between hosts that share a group, and their testimony about each other's disks.
// Silence must also span several of this host's own ticks, so a host that was itself stalled suspects nobody.
class Peers {
 public:
  static constexpr Duration kTick = 250ms;

  // What this host has in common with a peer: digests of the groups that either leads for the other.
  struct Shared {
    uint64_t led = 0, followed = 0;
  };
  struct Listener {
    std::function<void(HostId)> changed;    // It came, went, restarted or changed its fitness.
    std::function<void(HostId)> disagrees;  // About which groups it leads for us.
    std::function<void()> vouched;          // The disk has lost nothing since this host's last life.
  };

  Peers(Rpc& rpc, Listener listener);

  // `last_life` is how the disk says that the last life ended: to_the_end if nothing is visibly missing.
  void start(Life life, Testimony last_life);
  void watch(const std::map<HostId, Shared>& peers);  // Replaces the earlier set.
  void tick();
  void heard(HostId from);
  void set_durable(BatchNumber durable);
  void set_fitness(Fitness fitness);

  // False if `peer` shares a group with this host and has fallen silent or closed its connection.
  [[nodiscard]] bool alive(HostId peer) const;
  [[nodiscard]] Fitness fitness(HostId peer) const;
  [[nodiscard]] bool has_testified(HostId peer) const;  // It has said what it knows of our last life.
  [[nodiscard]] bool rolled_back() const { return rolled_back_; }
  [[nodiscard]] uint64_t silences() const { return silences_; }  // How often a peer has fallen silent.

 private:
  struct Peer {
    std::optional<Shared> shared;  // Absent if only the peer watches.
    uint32_t silent_ticks = 0, disagreeing_ticks = 0;
    bool closed = false, silent = false, alive = true;
    Instant heard_at;
    std::optional<Ping> ping;  // The latest.
    Instant pinged_at;
    std::optional<Instant> down_at;  // When it was last seen to be down, since that ping.
    bool watched_to_the_end = false;
    std::optional<Testimony> last_life;

    void hear(Instant now);
    [[nodiscard]] bool audible() const { return !closed && !silent; }
  };

  void receive(HostId from, const Ping& ping);
  void closed(HostId host);
  void send_ping(HostId to, const Peer& peer);
  void ping_all();
  void suspect_the_silent();
  void update(HostId host, Peer& peer, bool changed = false);
  void weigh_testimony();

  Rpc& rpc_;
  Env& env_;
  Listener listener_;
  std::map<HostId, Peer> peers_;
  Instant born_at_ = env_.now();
  Life life_;
  std::optional<Testimony> last_life_;  // Until the peers have given their verdict.
  bool rolled_back_ = false;
  uint64_t silences_ = 0;
  BatchNumber durable_ = 0;
  Fitness fitness_ = Fitness::fit;
  Instant durable_at_;
  Timer suspicion_{env_};
};

}  // namespace varde::replica
