#pragma once

#include "catalog/cache/client.h"

namespace varde::catalog {

// Carries out the catalogue's moves on the groups that this host leads. A late or repeated move costs only
// work, since none gives a shard to a node that is on its way out.
class Mover {
 public:
  Mover(Rpc& rpc, Replicas& replicas, CatalogClient& catalog);

  // Whether the group's members are being changed, which they may not show yet.
  [[nodiscard]] bool regrouping(GroupId id) const { return regrouping_.contains(id); }

 private:
  Task<> carry_out(Move move);
  [[nodiscard]] Group* led_group(GroupId id) const;

  Rpc& rpc_;
  Replicas& replicas_;
  CatalogClient& catalog_;
  std::map<GroupId, Move> under_way_;
  std::multiset<GroupId> regrouping_;
  Scope scope_;
};

}  // namespace varde::catalog
