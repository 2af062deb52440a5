// Backups of a simulated cluster, by the routes that `varde backup` and `varde restore` use.
#pragma once

#include "coordinator/backup/manifest.h"
#include "sim/nemesis.h"

namespace varde::sim {

struct Backup {
  Manifest manifest;
  std::vector<Bytes> pages;
};

// Repeats it at any node, until it has an answer.
Task<Result<Bytes>> insist(Cluster& cluster, HttpRequest request);

// Goes on asking, at any node, until it has the whole backup.
Task<Result<Backup>> take_backup(Cluster& cluster);
Task<Result<Manifest>> begin_backup(Cluster& cluster);  // Its two halves.
Task<Result<Backup>> finish_backup(Cluster& cluster, Manifest manifest);

// For a new cluster without faults. False if it refuses a request.
[[nodiscard]] bool restore_into(Cluster& cluster, const Backup& backup);

// Restores it to a new cluster in a world of its own, under those faults, and adds what clients find there
// afterwards to the history.
void restore_and_inspect(const Backup& backup, uint64_t seed, const ClusterOptions& options,
                         check::History& history, const std::vector<Fault>& faults = {});
// Likewise, for whatever `load` restores.
void load_and_inspect(FunctionRef<Task<Status>(Cluster&)> load, Timestamp at, uint64_t seed,
                      const ClusterOptions& options, check::History& history,
                      const std::vector<Fault>& faults);

}  // namespace varde::sim
