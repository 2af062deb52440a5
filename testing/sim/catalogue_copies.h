// Looks inside the hosts, since a copy of the catalogue that is wrong may show that to no client for long.
#pragma once

#include "sim/cluster.h"

namespace varde::sim {

// Until the catalogue is stored and sent in pieces. False if a request failed.
bool make_catalogue_large(Cluster& cluster);

// Compares the contents of all running replicas and caches that have had the same edition.
class CopyWatch {
 public:
  explicit CopyWatch(Cluster& cluster) : cluster_(cluster) {}

  // Not before an override, after which lost editions may be made again.
  void start() { scope_.spawn(watch()); }
  // Once every fault is healed. Every cache must then follow the catalogue, too.
  std::vector<check::Violation> verdict();

 private:
  Task<> watch();
  void compare();

  Cluster& cluster_;
  std::map<uint64_t, std::pair<uint64_t, NodeId>> contents_;  // A hash for each edition, and who had it.
  std::vector<check::Violation> found_;
  Scope scope_;
};

}  // namespace varde::sim
