// A rebase may bring back a feature that the workspace had deleted. What that deletion did to the features
// which referred to it then lapses, through any number of cascades.
#pragma once

#include "coordinator/workspace/draft.h"

namespace varde {

// A feature as the workspace is to have it over its old base.
struct Restored {
  std::optional<Bytes> image;
  Provenance provenance;
  std::set<FeatureKey> causes;  // Whose deletions no longer affect it.
};

Task<Result<std::map<FeatureKey, Restored>>> without_effects_of(std::set<FeatureKey> lapsed,
                                                                const Context& context, const Draft& draft,
                                                                const Session& session, Leeway leeway);

}  // namespace varde
