// Which changes to the live map matter to a workspace.
#pragma once

#include "coordinator/workspace/draft.h"

namespace varde {

using Findings = std::vector<Finding>;  // In order, each feature once.

// The shards compare what they can see whole. What takes rows from several shards is decided here.
// The session's account pays for the findings. If `while_wanted`, it ends when that client has gone.
Task<Result<Findings>> review_changes(const Context& context, const Draft& draft, Timestamp since,
                                      Timestamp up_to, Leeway leeway, const Session& session,
                                      bool while_wanted);

// Whether a review that took this long, after one that took `before`, should be the last before the votes. A
// quick one leaves so little that nobody notices their pause. Those that have stopped getting quicker are all
// round trips, and another would leave no less.
inline bool leaves_little(Duration took, Duration before) { return took < 20ms || took > before / 2; }

inline FeatureKey key_of(const Finding& finding) { return {finding.collection, finding.id}; }
std::vector<FeatureKey> keys_of(std::span<const Finding> findings);

}  // namespace varde
