// Takes a search to whichever replica of its shard is likely to answer first, and hedges a slow one.
#pragma once

#include "base/promptness.h"
#include "catalog/catalog.h"
#include "catalog/routing/router.h"
#include "coordinator/database.h"
#include "shard/protocol/messages.h"

namespace varde {

class ReplicaReads {
 public:
  ReplicaReads(Rpc& rpc, Router& router, const Catalog& catalog)
      : env_(rpc.env()), self_(rpc.self()), router_(router), catalog_(catalog) {}

  // A search is `quick` if its time says more about the host than about its query.
  Task<Result<SearchReply>> search(SearchRequest request, ReadFrom from, bool quick, Instant deadline);
  // Whether a search of this key is likely to go to a follower.
  bool may_spill(Key key, ReadFrom from);

 private:
  struct Race;
  [[nodiscard]] bool has_choice(const ShardInfo& shard, ReadFrom from) const;
  Duration delay_of(HostId host);
  Task<Result<SearchReply>> race(SearchRequest request, ReadFrom from, bool quick, Instant deadline);
  Task<> try_at(HostId host, Race& race);
  Task<Result<SearchReply>> timed(HostId host, Task<Result<SearchReply>> call);

  Env& env_;
  HostId self_;
  Router& router_;
  const Catalog& catalog_;
  ReaderChoice choice_;
  std::map<HostId, Promptness> hosts_;
};

}  // namespace varde
