// A time above every acknowledged commit, found by asking each host once and no shard.
//
// A commit's time comes from the clock of one of its shards' leaders, whose vote a majority of that shard has
// logged. Those hosts' clocks have passed it, and start beyond it after a restart. So it is enough to hear
// one host of each such majority that still has its disk. The slowest hosts are waited for only if the others
// cannot show that they include one.
#pragma once

#include "catalog/catalog.h"
#include "catalog/routing/router.h"
#include "coordinator/search/shared_round.h"

namespace varde {

class HostClocks {
 public:
  HostClocks(Rpc& rpc, Router& router, Catalog& catalog);

  [[nodiscard]] HostId self() const { return rpc_.self(); }
  // Fails if the nodes that are silent or in doubt could be a shard's majority, if the hosts do not agree on
  // who the hosts are, if some are silent and so is the catalogue, and before format 5.
  Task<Result<Timestamp>> fresh_time(Instant deadline);

 private:
  Task<Result<Timestamp>> ask_all();
  Task<bool> hear_every_majority();

  Rpc& rpc_;
  Router& router_;
  Catalog& catalog_;
  SharedRound round_;
  std::optional<Instant> all_were_quick_at_;
};

}  // namespace varde
