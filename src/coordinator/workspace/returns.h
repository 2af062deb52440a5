// A rebase may bring back a feature that a colleague has deleted, or joined to another. What their commit did
// to the features that referred to it is then undone too, through any number of cascades and heirs. Only
// history tells that from their other work, so nothing is undone without it.
#pragma once

#include "coordinator/workspace/draft.h"

namespace varde {

struct Returning {
  std::map<FeatureKey, Bytes> images;  // The new base lacks them.
  Timestamp base{};                    // The new one.
  std::set<FeatureKey> answered;       // Their own clashes have decided what becomes of these.
};

struct Returned {
  std::optional<Row> live;  // In the new base.
  Bytes image;
  std::set<FeatureKey> causes;  // What it refers to, and comes back with.
};

// Before the draft's base moves. It leaves the features that the workspace has edited.
Task<Result<std::map<FeatureKey, Returned>>> find_returning(const Returning& returning,
                                                            const Context& context, const Draft& draft,
                                                            const Session& session, Leeway leeway);
// It is an edit of whoever has answered.
Task<Status> write_returned(const FeatureKey& key, Returned one, const Context& context, Draft& draft,
                            const Session& session);

}  // namespace varde
