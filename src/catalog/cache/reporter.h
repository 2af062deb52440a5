// What a host's heartbeats say of the shards that it leads. Only those that have stirred are looked at, so a
// heartbeat costs what has changed.
#pragma once

#include "catalog/protocol.h"
#include "catalog/routing/router.h"
#include "replication/replicas.h"

namespace varde::catalog {

struct LedShards {
  // Those whose reports may have changed or ended since the last call. With `all`, every one that is led too.
  std::function<std::vector<GroupId>(bool all)> take_stirred;
  std::function<std::optional<ShardReport>(GroupId)> report;  // Nothing unless this host is to report it.
};

class Reporter {
 public:
  using Regrouping = std::function<bool(GroupId)>;  // As in Mover.
  Reporter(Rpc& rpc, Router& router, Replicas& replicas, LedShards shards, Regrouping regrouping);

  // The reports that the catalogue's leader lacks. They count as delivered until start_over().
  std::vector<LedShard> take_news(size_t nodes);
  void start_over();

 private:
  struct Digest {
    uint64_t urgent = 0, whole = 0;
  };

  [[nodiscard]] std::optional<LedShard> describe(GroupId id) const;

  Rpc& rpc_;
  Router& router_;
  Replicas& replicas_;
  LedShards shards_;
  Regrouping regrouping_;
  bool starts_over_ = true;
  std::map<GroupId, Digest> reported_;
  std::vector<GroupId> unfinished_;  // They have figures left to send, or their members are changing.
};

}  // namespace varde::catalog
