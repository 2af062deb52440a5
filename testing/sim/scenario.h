// One seed's story: a cluster, a workload and a mix of faults; then healing, and the verdict.
#pragma once

#include "check/user.h"
#include "sim/archive.h"

namespace varde::sim {

struct Scenario {
  uint64_t seed = 0;
  bool long_lived = false;
  ClusterOptions cluster;
  check::WorkloadOptions workload;
  Duration latency = 100us;
  FaultPlan plan;
  Duration duration = 10s;
  std::optional<Duration> backup_after;  // It is restored to another cluster in the end.
  bool troubled_restore = false;         // That cluster meets the same faults meanwhile.
  std::optional<ArchivePlan> archive;    // Likewise, to some of its moments.
  Duration lull{};           // The clients stop, and the faults of that moment stay for so much longer.
  bool destruction = false;  // Just after the healing, one node is lost for good.
  int zone_outages = 0;      // They come before the faults of the plan.
  bool zoning = false, succession = false, indexes = false;  // The workloads of check/side_show.h.
  bool projection = false, pieces = false, joints = false;   // Likewise.
  bool tablets = false;                                      // As in check/tablet.h.
  bool syncs = false;                                        // As in check/syncer.h.
  bool revival = false;                                      // And that of revival.h.

  // Each seed leaves out most faults, so that those it has meet each other often.
  static Scenario draw(uint64_t seed);
  // The same workload in three zones, with no other faults than those of zone_outages.h.
  static Scenario draw_zoned(uint64_t seed);
  void add_archive();
  [[nodiscard]] bool survives_destruction() const;
  [[nodiscard]] std::string describe() const;
};

struct Verdict {
  std::vector<check::Violation> violations;
  check::History history;
  uint64_t trace_hash = 0, events = 0;
  Duration simulated{};
};

Verdict play(const Scenario& scenario);

}  // namespace varde::sim
