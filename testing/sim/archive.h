// The archive of a simulated cluster, and restores from it by the routes that `varde restore` uses.
#pragma once

#include "coordinator/archive/restore_plan.h"
#include "sim/nemesis.h"

namespace varde::sim {

struct ArchivePlan {
  Duration after{};  // When it is started.
  Duration step = 1s, retention = 24h, hold = 24h;
  double failures = 0;  // As in SimObjects.
};

Task<Status> start_archive(Cluster& cluster, ArchivePlan plan);
// Mends the destination, and waits until the archive has all that has been committed. Nothing if it never
// does.
std::vector<TimeSpan> await_archive(Cluster& cluster, const check::History& history);
// Often that of a commit or of a change to a workspace, or just before.
Timestamp draw_moment(Random& random, const std::vector<TimeSpan>& restorable, const check::History& history);

// To a new cluster in a world of its own, under those faults. It adds what clients find there to the history.
void restore_and_inspect(const SimObjects& archive, Timestamp at, uint64_t seed,
                         const ClusterOptions& options, check::History& history,
                         const std::vector<Fault>& faults = {});

}  // namespace varde::sim
