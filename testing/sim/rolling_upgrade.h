// Upgrades the nodes in turn from an earlier format to this one, whatever else is happening to them.
// A node of that format is this program playing an older one: it reports that format, drops messages
// of a later one, and stops at a log entry of a later one.
#pragma once

#include "sim/cluster.h"

namespace varde::sim {

inline const Release kOldRelease{"old", kFormat - 1}, kNewRelease{"new", kFormat};
// Only the catalogue plays these, and their nodes can be upgraded only all at once.
inline const Release kFirstRelease{"first", kFirstFormat}, kSecondRelease{"second", 2};
inline const Release kThirdRelease{"third", 3}, kFourthRelease{"fourth", 4};

// What /cluster says about versions.
struct Versions {
  Format cluster = 0;
  std::map<NodeId, Release> nodes;
};
Task<std::optional<Versions>> ask_versions(Cluster& cluster, NodeId asking);

// The newest format whose fields a message holds, however deep in log entries or rows. No program writes one
// beyond `last`, so that is damage in a data file, which is sent as it is and checked on arrival.
Format newest_format_in(BytesView message, Format last = kFormat);

class RollingUpgrade {
 public:
  // The cluster's first nodes run an earlier release. Most upgrades end within `duration`; some leave a node
  // behind. Nodes are killed, unless their stops are `planned`.
  RollingUpgrade(Cluster& cluster, uint64_t seed, Duration duration, bool planned = false);
  ~RollingUpgrade() { cluster_.world().watch = std::move(other_watch_); }

  // Call it when the faults have ended. With every node upgraded and alive, the format must have risen.
  std::vector<check::Violation> verdict(bool all_alive);

 private:
  Task<> upgrade_in_turn(Duration duration, bool planned);
  Task<> keep_inspecting(Duration period);
  void check_sent(HostId from, BytesView message);
  Task<std::optional<Versions>> inspect();

  Cluster& cluster_;
  Random random_;
  decltype(World::watch) other_watch_;
  std::vector<NodeId> behind_;
  std::vector<check::Violation> violations_;
  Scope scope_;
};

}  // namespace varde::sim
