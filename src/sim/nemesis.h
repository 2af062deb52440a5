// Makes things go wrong at random, within what the database promises to survive: any number of nodes may
// crash, pause or be cut off, but only one of a replicated cluster ever loses what its disk had synced.
#pragma once

#include "sim/cluster.h"

namespace varde::sim {

enum class Fault : uint8_t {
  kill,
  power_loss,
  brownout,  // Several nodes lose power at once.
  blackout,  // Every node loses power at once.
  planned_stop,
  saturation,  // Its loops report that they are never idle.
  pause,
  isolation,
  firewall,   // Isolation that only the others notice at once.
  partition,  // Any set of one-way cuts.
  bad_network,
  closed_connection,
  clock_jump,
  racing_clock,  // The wall clock runs many times too fast.
  clock_drift,
  slow_disk,
  stuck_disk,
  full_disk,
  failing_sync,
  corrupt_disk,
  empty_disk,
  old_disk,
  join,
  drain,
  split,     // Cuts the map into small shards, which soon merge again.
  replicas,  // Changes their number between three and five.
};
inline constexpr std::array kFaultNames{
    "kill",         "power-loss",   "brownout",    "blackout",  "planned-stop", "saturation",
    "pause",        "isolation",    "firewall",    "partition", "bad-network",  "closed-connection",
    "clock-jump",   "racing-clock", "clock-drift", "slow-disk", "stuck-disk",   "full-disk",
    "failing-sync", "corrupt-disk", "empty-disk",  "old-disk",  "join",         "drain",
    "split",        "replicas"};

struct FaultPlan {
  std::vector<Fault> faults;
  Duration mean_gap = 1s, longest = 6s;  // Between faults, and of one.

  [[nodiscard]] bool loses_data() const;
};

class Nemesis {
 public:
  Nemesis(Cluster& cluster, uint64_t seed);
  ~Nemesis() { world_.watch = nullptr; }

  // Runs the world meanwhile. Faults overlap, and most end by themselves.
  void rage(const FaultPlan& plan, Duration duration);
  // Ends every fault, and starts every node that is down.
  void heal();
  // One node vanishes for good, while the others are still recovering. Requires that none has lost data.
  void destroy_a_node();

 private:
  using Undo = std::function<void()>;
  Undo strike(Fault fault, SimNode& node);
  Undo strike_process(Fault fault, SimNode& node);
  Undo strike_network(Fault fault, SimNode& node);
  Undo strike_clock(Fault fault, SimNode& node);
  void race_clock(SimNode& node, Duration gain, std::weak_ptr<Done> going);
  Undo strike_disk(Fault fault, SimNode& node);
  Undo lose_data(Fault fault);
  void reshape(Fault fault, SimNode& node);
  SimNode& lie_in_wait();
  void keep_disk_image();
  Task<> administer(HttpRequest request);
  Task<> trust_the_survivors();
  SimNode& any_node() { return cluster_.node(1 + random_.below(cluster_.nodes())); }
  Duration draw_span(Duration shortest, Duration longest);  // Evenly over the orders of magnitude.

  Cluster& cluster_;
  World& world_;
  Random random_;
  NodeId unlucky_;                                                        // The node that may lose data.
  std::vector<std::pair<Duration, std::vector<SimDisk::Image>>> images_;  // Of its disks, and when.
  std::multimap<Duration, Undo> undos_;
  std::map<char, std::pair<NodeId, NodeId>> last_of_kind_;  // Sender and receiver, by a message's first byte.
  bool drained_ = false;
  Scope requests_;
};

}  // namespace varde::sim
