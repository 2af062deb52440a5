// Whether a node is in touch with its cluster, as /ready tells a balancer.
#pragma once

#include "catalog/member.h"

namespace varde {

class Readiness {
 public:
  Readiness(Rpc& rpc, catalog::Member& member, uint32_t lanes);

  // It reaches the leaders of most of its shards, or the catalogue. Either sign is enough, so that neither a
  // stopped catalogue nor dead neighbours take a sound node out of a balancer. A connection may get any
  // thread, so one with few replicas or none counts those of the whole node.
  Task<bool> is_in_touch();

 private:
  // An only replica has a leader in any case. So with one replica, another node must answer too.
  Task<bool> has_company(Instant deadline);

  Rpc& rpc_;
  catalog::Member& member_;
  uint32_t lanes_;
};

}  // namespace varde
