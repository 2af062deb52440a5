// What the answers to a workspace's clashes do to the features that refer to the clashing ones. A listing
// shows it and a rebase stores it, and both have it from Lander::aftermath_of().
#pragma once

#include "coordinator/workspace/lapses.h"
#include "coordinator/workspace/returns.h"
#include "map/rules/filler.h"

namespace varde {

using Outlooks = std::map<FeatureName, Outlook>;  // By clash.

struct Aftermath {
  std::map<FeatureKey, Restored> restored;  // Where the workspace's own deletions lapse,
  std::map<FeatureKey, Returned> returned;  // and where those of colleagues are undone.

  // What "mine" makes of a feature that is in no family.
  [[nodiscard]] Merged merge(const rules::Filler& filler, const FeatureKey& key, const Lookup& mine,
                             const Lookup& theirs) const;
};

}  // namespace varde
