// Builds the attribute indexes of the shards that a host leads, one run at a time. Followers have none.
#pragma once

#include <set>

#include "shard/protocol/index_progress.h"
#include "shard/shard.h"

namespace varde {

class Indexer {
 public:
  using Find = std::function<Shard*(GroupId)>;
  using Leaders = std::function<std::vector<GroupId>()>;
  Indexer(ShardContext context, Find find, Leaders leaders);

  void look_at(Shard& shard);  // Every so often. May throw Damaged.
  void stop() { worker_.reset(); }

 private:
  const std::shared_ptr<const WantedIndexes>& wanted();  // Null if there are none.
  Task<> work();
  Task<IndexProgressRequest::Reply> report(const IndexProgressRequest& request);

  ShardContext context_;
  Find find_;
  Leaders leaders_;
  uint64_t edition_ = 0;  // Of the catalogue that wants these:
  std::shared_ptr<const WantedIndexes> wanted_;
  std::set<GroupId> behind_;
  std::optional<Scope> worker_{std::in_place};
};

}  // namespace varde
