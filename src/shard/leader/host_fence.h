// The fence that all of a host's shards share. See shard/README.md.
#pragma once

#include "catalog/catalog.h"
#include "replication/bulletin.h"

namespace varde {

class HostTree;

class HostFence {
 public:
  HostFence(const Catalog& catalog, const replica::BulletinRecord& posted)
      : catalog_(catalog), posted_(posted) {}

  // The newest definitions that this host knows of. Do not hold the reference across a suspension.
  const Definitions& definitions();
  void raise(const Definitions& definitions);  // A shard here has logged them.

 private:
  const Catalog& catalog_;
  const replica::BulletinRecord& posted_;
  Definitions newest_;
};

void serve_host_fences(HostTree& hosts, replica::Bulletin& bulletin);

}  // namespace varde
