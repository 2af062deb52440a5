#pragma once

#include "catalog/cluster_admin.h"
#include "catalog/placement/mover.h"
#include "catalog/placement/relief.h"
#include "catalog/routing/known_cluster.h"

namespace varde::catalog {

// What a host's shards look like to the layers below them.
struct ShardKeeper {
  std::function<Checkpoint(KeyRange)> first_checkpoint;
  std::function<Result<std::unique_ptr<Machine>>(Group&, const Checkpoint&)> open;
  LedShards led;
  ClusterAdmin::SplitAt split_at;
};

struct Founding {
  std::vector<NodeId> founders;
  Settings settings;
  Bytes secret;
};

// One host's membership of a cluster: its replicas, its view of the catalogue and its router, joined up.
class Member {
 public:
  struct Config {
    NodeInfo node;
    std::vector<NodeAddress> seeds;
    std::vector<std::string> awaited_urls;  // As in KnownCluster.
    std::optional<Founding> founding;
    ReplicaOptions replicas;
  };

  Member(Rpc& rpc, FilePool& files, Config config);
  ~Member() { stop(); }

  // Recovers from the disk, founds the cluster if so configured, and begins to report.
  Status start(ShardKeeper shards);
  // As abrupt as a crash. Destroys the machines, so call it before destroying what `shards` refers to.
  void stop();

  // These are valid until stop().
  Router& router() { return router_; }
  Replicas& replicas() { return *replicas_; }
  CatalogClient& catalog() { return catalog_; }
  Admin& admin() { return admin_; }

 private:
  Result<std::unique_ptr<Machine>> open(Group& group, const Checkpoint* checkpoint);
  [[nodiscard]] ReplicaOptions completed(ReplicaOptions options) const;
  void found(const CatalogState& state);

  Rpc& rpc_;
  FilePool& files_;
  std::optional<CatalogState> founding_;  // Until start().
  ShardKeeper shards_;
  Router router_;
  KnownCluster known_;
  CatalogServer server_;
  std::optional<Replicas> replicas_;
  CatalogClient catalog_;
  ClusterAdmin admin_;
  Mover mover_;
  std::optional<Relief> relief_;  // From start() until stop().
};

}  // namespace varde::catalog
