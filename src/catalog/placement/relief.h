// A host that is short of time hands leaderships to followers that have room, without waiting for the
// catalogue. Nothing is copied. journal/slow-hosts.md has the measurements.
//
// Leaderships cannot go round: a follower takes one only if it stays well below the giver, and a host that
// has given some away takes none for a while.
#pragma once

#include "catalog/cache/client.h"

namespace varde::catalog {

class Relief {
 public:
  Relief(Rpc& rpc, Replicas& replicas, CatalogClient& catalog, const LedShards& shards);

 private:
  Task<> watch();
  void flee();              // Gives up all that it can, since its processor has slumped.
  bool shed(double share);  // Of the load of what it leads. False if no follower has room.
  [[nodiscard]] double share_to_shed(int round) const;
  [[nodiscard]] HostId heir_of(const Group& group, double load) const;

  Rpc& rpc_;
  Replicas& replicas_;
  CatalogClient& catalog_;
  const LedShards& shards_;
  std::map<HostId, double> given_;  // Load that their pings may not show yet.
  Scope scope_;
};

}  // namespace varde::catalog
