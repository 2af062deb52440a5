// Takes a search to whichever replica of its shard is likely to answer first, and hedges a slow one.
#pragma once

#include <boost/container/static_vector.hpp>

#include "base/promptness.h"
#include "catalog/catalog.h"
#include "catalog/routing/router.h"
#include "coordinator/database.h"
#include "coordinator/search/arrears.h"
#include "shard/protocol/messages.h"

namespace varde {

class ReplicaReads {
 public:
  ReplicaReads(Rpc& rpc, Router& router, const Catalog& catalog)
      : env_(rpc.env()), clock_(rpc.clock()), self_(rpc.self()), router_(router), catalog_(catalog) {}

  // A search is `quick` if its time says more about the host than about its query.
  Task<Result<SearchReply>> search(SearchRequest request, ReadFrom from, bool quick, Instant deadline);
  // For a search of several shards by a session that has seen `floor`: the present, or a little before it if
  // followers can then answer.
  Task<Timestamp> common_time(GridBox area, Timestamp floor, ReadFrom from);

 private:
  struct Race;
  static constexpr size_t kFewShards = 6;
  using Groups = boost::container::static_vector<GroupId, kFewShards>;

  [[nodiscard]] bool has_choice(const ShardInfo& shard, ReadFrom from) const;
  ReaderChoice::Replica known_of(HostId host);
  bool may_spill(const ShardInfo& shard, ReadFrom from);  // Its searches are likely to go to a follower.
  // The other host of this node whose replica it should search as a guest, or kNoHost.
  HostId owner_to_visit(const ShardInfo& shard, ReadFrom from);
  Task<Result<SearchReply>> visit(HostId owner, SearchRequest request, ReadFrom from, bool quick,
                                  Instant deadline);
  Task<Result<SearchReply>> race(SearchRequest request, ReadFrom from, bool quick, Instant deadline,
                                 HostId nearest);
  Task<> try_at(HostId host, Race& race);
  Task<Result<SearchReply>> timed(HostId host, Task<Result<SearchReply>> call);

  Env& env_;
  ClusterClock& clock_;
  HostId self_;
  Router& router_;
  const Catalog& catalog_;
  // The last common_time(), and the shards that this host can answer for then as a follower.
  Timestamp covered_at_{};
  Groups covered_;
  ReaderChoice choice_;
  std::map<HostId, Promptness> hosts_;
  std::map<HostId, Arrears> arrears_;
};

}  // namespace varde
