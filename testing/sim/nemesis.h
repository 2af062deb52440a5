// Makes things go wrong at random, within what the database promises to survive: any number of nodes may
// crash, pause or be cut off, but they lose what their disks had synced only as far as the DiskLedger admits.
#pragma once

#include "sim/disk_ledger.h"

namespace varde::sim {

enum class Fault : uint8_t {
  kill,
  power_loss,
  reboot,    // Or a move to another machine: all that was written stays, but the note is gone.
  brownout,  // Several nodes lose power at once.
  blackout,  // Every node loses power at once.
  planned_stop,
  saturation,  // Its loops report that they are never idle.
  absence,     // A node stays off for much of the run, or all the rest.
  pause,
  isolation,
  firewall,   // Isolation that only the others notice at once.
  refusals,   // Isolation in which every try to connect is refused, as if the other side had died.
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
  old_machine,  // An image with memory, or a machine that only seems one because it stood still.
  old_disk,
  join,
  growth,  // Several nodes join at once.
  drain,
  turnover,  // Several join, and as many of the oldest are drained.
  split,     // Cuts the map into small shards, which soon merge again.
  replicas,  // Changes their number between three and five.
};
inline constexpr std::array kFaultNames{
    "kill",         "power-loss",   "reboot",       "brownout",    "blackout",
    "planned-stop", "saturation",   "absence",      "pause",       "isolation",
    "firewall",     "refusals",     "partition",    "bad-network", "closed-connection",
    "clock-jump",   "racing-clock", "clock-drift",  "slow-disk",   "stuck-disk",
    "full-disk",    "failing-sync", "corrupt-disk", "empty-disk",  "old-machine",
    "old-disk",     "join",         "growth",       "drain",       "turnover",
    "split",        "replicas"};

struct FaultPlan {
  std::vector<Fault> faults;
  Duration mean_gap = 1s, longest = 6s;  // Between faults, and of one.

  [[nodiscard]] bool has(Fault fault) const { return std::ranges::count(faults, fault) > 0; }
  [[nodiscard]] bool loses_data() const;
};

struct Period {
  Duration from{}, to = Duration::max();  // By the world's clock.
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
  // When a disk was full, or an operator's override was on its way to the catalogue.
  [[nodiscard]] const std::vector<Period>& emergencies() const { return emergencies_; }

 private:
  using Undo = std::function<void()>;
  struct Image {
    SimNode::Image machine;
    uint32_t tolerance = 0;  // The ledger's, at that time.
    Duration taken{};
  };

  Undo strike(Fault fault, SimNode& node);
  Undo strike_process(Fault fault, SimNode& node);
  Undo strike_network(Fault fault, SimNode& node);
  Undo strike_clock(Fault fault, SimNode& node);
  void race_clock(SimNode& node, Duration gain, std::weak_ptr<Done> going);
  Undo strike_disk(Fault fault, SimNode& node);
  void send_away(SimNode& node);
  void bring_back(SimNode& node);
  void reshape(Fault fault, SimNode& node);
  SimNode& lie_in_wait();
  size_t add_nodes(size_t wanted);  // Returns how many there was room for.
  Task<> administer(HttpRequest request);
  Task<> drain(NodeId node);
  Task<> trust_the_survivors();
  SimNode& any_node() { return cluster_.node(1 + random_.below(cluster_.nodes())); }
  Duration draw_span(Duration shortest, Duration longest);  // Evenly over the orders of magnitude.
  Crash any_crash() { return random_.chance(0.5) ? Crash::process : Crash::power; }

  // nemesis_losses.cc
  void keep_images();
  void keep(const SimNode& node, SimNode::Image machine);
  Undo lose_data(Fault fault, SimNode& near);
  bool corrupt(SimNode& node);
  bool replace(SimNode& node);
  void stand_still(SimNode& node);
  void turn_back(SimNode& node, SimNode& behind, SimNode& ahead);
  bool roll_back(SimNode& node);
  bool roll_back_the_drained();
  void restore(SimNode& node, const Image& image, bool whole_machine);
  void return_alone(SimNode& node, const Image& image);
  void reboot(SimNode& node);
  void tend_castaway();

  Cluster& cluster_;
  World& world_;
  Random random_;
  FaultPlan plan_;
  Duration end_{};                               // Of the rage.
  std::optional<DiskLedger> ledger_;             // While it rages with faults that lose data.
  std::map<NodeId, std::vector<Image>> images_;  // Oldest first.
  std::multimap<Duration, Undo> undos_;
  std::map<char, std::pair<NodeId, NodeId>> last_of_kind_;  // Sender and receiver, by a message's first byte.
  NodeId absent_ = 0;
  bool founder_trusts_strangers_ = false;  // With the last image that it got from its days alone.
  std::optional<Duration> healed_at_;
  std::set<NodeId> drained_;
  std::vector<Period> emergencies_;
  Scope requests_;
};

}  // namespace varde::sim
