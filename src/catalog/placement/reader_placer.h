// Has the catalogue record who is to read each shard. Those hosts see that in their maps and fetch their
// copies by themselves, so there is nothing to see through.
#pragma once

#include "catalog/placement/cutter.h"
#include "catalog/placement/reader_plan.h"

namespace varde::catalog {

class ReaderPlacer {
 public:
  using Propose = std::function<Future<Status>(Command)>;
  ReaderPlacer(Env& env, const CatalogState& state, const Census& census, const Cutter& cutter,
               Propose propose);

 private:
  Task<> run();
  [[nodiscard]] std::vector<placement::ReaderCluster::Host> survey_hosts() const;
  Task<std::vector<placement::ReaderCluster::Shard>> survey_shards();
  Task<> record(std::vector<ShardInfo> shards);

  Env& env_;
  const CatalogState& state_;
  const Census& census_;
  const Cutter& cutter_;
  Propose propose_;
  Scope scope_;
};

}  // namespace varde::catalog
