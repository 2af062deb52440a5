#pragma once

#include "replication/links.h"
#include "replication/restart/lives.h"
#include "replication/restart/sightings.h"
#include "replication/time/ceilings.h"
#include "replication/vitals.h"

namespace varde::replica {

// Failure detection between hosts that share a group. Their pings also carry what Lives, Ceilings and the
// clock need. Silence must also span several of this host's own ticks, so a host that was itself stalled
// suspects nobody.
class Peers {
 public:
  static constexpr Duration kTick = 250ms;

  // What this host has in common with a peer: digests of the groups that either leads for the other.
  struct Shared {
    uint64_t led = 0, followed = 0;
  };
  struct Listener {
    std::function<void(HostId)> changed;    // It came, went or restarted, or says something new.
    std::function<void(HostId)> disagrees;  // About which groups it leads for us.
  };

  Peers(Rpc& rpc, Lives& lives, Ceilings& ceilings, Vitals& vitals, Links& links, Listener listener);

  void watch(const std::map<HostId, Shared>& peers);  // Replaces the earlier set.
  void tick();
  void heard(HostId from);
  void set_durable(BatchNumber durable);
  void set_fitness(Fitness fitness, bool short_of_room);
  void ping(HostId peer);
  void ping_all();
  void on_beat(std::function<void(HostId)> beat) { beat_ = std::move(beat); }  // As in Quorums.

  // False if `peer` shares a group with this host and has fallen silent or closed its connection.
  [[nodiscard]] bool alive(HostId peer) const;
  [[nodiscard]] Fitness fitness(HostId peer) const;
  [[nodiscard]] bool has_retired_within(HostId peer, Duration span) const;  // By its last ping.
  [[nodiscard]] bool is_short_of_room(HostId peer) const;
  [[nodiscard]] std::optional<double> load(HostId peer) const;  // As in Vitals. Nothing if it has not said.
  [[nodiscard]] bool is_sated(HostId peer) const;               // Likewise.
  [[nodiscard]] bool is_swamped(HostId host) const;             // Its loop never rests. It may be this one.
  // How many of the voters that host has a broken link to, by the word of either end. It may be this one.
  [[nodiscard]] size_t obstacles(HostId host, const std::vector<HostId>& voters) const;
  // Whether most of its links lose packets, and no other host can make up for that.
  [[nodiscard]] bool is_walled_in() const;
  [[nodiscard]] std::optional<uint64_t> life_of(HostId peer) const;  // The nonce in its last ping.
  [[nodiscard]] bool has_spoken(HostId peer) const;  // It has told this life what it knows of earlier ones.
  [[nodiscard]] bool knows_run(HostId peer) const;   // It has this host's present incarnation on its disk.
  [[nodiscard]] bool is_unchecked(HostId peer) const { return sightings_.is_unchecked(peer); }
  [[nodiscard]] bool is_superseded(HostId peer) const;  // As in Lives, by its last ping. Or it is unchecked.
  [[nodiscard]] uint64_t silences() const { return silences_; }  // How often a peer has fallen silent.

 private:
  // It leaves just before a ping, in the same packet, unless the host is idle and all is well.
  struct Condition {
    static constexpr Verb kVerb = 203;
    Duration sent_at{};  // That ping's.
    uint8_t load = 0;    // In percent.
    bool sated = false;
    std::vector<BrokenLink> broken;
  };
  struct Peer {
    std::optional<Shared> shared;  // Absent if only the peer watches.
    uint32_t silent_ticks = 0, disagreeing_ticks = 0;
    bool closed = false, silent = false, alive = true;
    bool brisk = false;  // This host pings it twice in this tick.
    Instant heard_at, pinged_at;
    std::optional<Ping> ping;  // The latest.
    std::optional<LifeSeen> last_life, earlier_life;
    Condition condition;

    void hear(Instant now);
    [[nodiscard]] bool audible() const { return !closed && !silent; }
  };

  void check_for_an_image(HostId from, const Ping& ping);
  void receive(HostId from, const Ping& ping);
  void closed(HostId host);
  void send_ping(HostId to, const Peer& peer);
  void beat(HostId to, const Peer& peer);
  [[nodiscard]] const Ping* last_ping(HostId peer) const;
  [[nodiscard]] const Condition& condition_of(HostId peer) const;
  [[nodiscard]] bool tells_of_a_break(HostId host, HostId to) const;
  void ping_briskly();
  void suspect_the_silent();
  void update(HostId host, Peer& peer, bool changed = false);

  Rpc& rpc_;
  Env& env_;
  Lives& lives_;
  Ceilings& ceilings_;
  Vitals& vitals_;
  Links& links_;
  Listener listener_;
  Sightings sightings_{env_};
  std::function<void(HostId)> beat_ = [](HostId /*peer*/) {};
  std::map<HostId, Peer> peers_;
  bool short_of_room_ = false;
  uint64_t silences_ = 0;
  BatchNumber durable_ = 0, durable_at_tick_ = 0;
  Fitness fitness_ = Fitness::fit;
  Instant durable_at_;
  Timer suspicion_{env_}, half_tick_{env_};
};

}  // namespace varde::replica
