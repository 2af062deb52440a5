// Readies a cluster for a load: the collection, and shards to receive it.
#pragma once

#include <span>

#include "client/client.h"
#include "map/rules/filler.h"

namespace varde {

struct CollectionShape {
  std::string name;
  bool client_ids = false;
  std::string crs;       // Such as "EPSG:3067", or empty for longitude and latitude.
  rules::Filler filler;  // To compare and merge by. It lacks what it would need to fill anything in.
  bool has_joints = false;
};

// "EPSG:3067" from any of the usual ways to write it, and empty for longitude and latitude. A system of
// heights is left out.
std::string short_crs_name(std::string_view name);

Async<Result<CollectionShape>> describe_collection(Client& client, std::string name);
// Creates it if it is missing, and returns it as it is.
Async<Result<CollectionShape>> ensure_collection(Client& client, CollectionShape wanted);

struct LoadEstimate {
  std::vector<Key> sample;  // Each stands for an equal share of the features.
  uint64_t features = 0, bytes = 0;
};

// Where to cut so that no shard has to split during the load, every host gets several and every place is
// spread (catalog/placement/grain.h), in key order. A small load gets no cuts.
std::vector<Key> plan_cuts(LoadEstimate estimate, size_t hosts);

// How many shards lack a leader, have one that leads more than its share, or have yet to leave their
// siblings.
size_t misplaced_shards(const ClusterMap& map);

// Waits until shards are cut as planned and have spread over the hosts, which is cheap while they are
// empty. Of several loaders with the same estimate, only one need `ask` for the cuts.
Async<Status> spread_shards(Client& client, LoadEstimate estimate, bool ask);
Async<Status> spread_shards_at(Client& client, std::vector<Key> cuts, bool ask);

}  // namespace varde
