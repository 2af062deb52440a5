// The second half of a sync: how one snapshot differs from the client's copy. It needs no history. What is
// new to the client has a version above its snapshot, and what it must drop is missing from a sketch of the
// rest.
#pragma once

#include "api/sync/known_shapes.h"
#include "api/sync/push.h"

namespace varde::api {

// What the client has of one collection.
struct Holding {
  std::string name;
  Dataset dataset;
  Query query;
  Timestamp since = kNever;  // It has every match whose version is no later,
  size_t count = 0;          // among this many features.
  std::string identity;      // Tells the collection from others that have had its name.
};

struct OfflineCopy {
  std::vector<Holding> holdings;
  KnownShapes shapes;
  std::optional<Timestamp> foreign;  // Its time, if it is of another cluster.
};

// Those that the cluster comes from.
JsonText list_restores(const CatalogView& view);

Reply pull_changes(Call& call, OfflineCopy copy, const Pushed& pushed, Instant deadline);

}  // namespace varde::api
