// Ends that a workspace's editor had drawn and has given up. Other edits may have been snapped to them, so
// the workspace keeps a note of each for whoever commits it. See coordinator/rules/junctions.h.
#pragma once

#include "coordinator/workspace/draft.h"

namespace varde {

bool is_in_a_network(const Context& context, CollectionId collection);
// `places` are from Junctions::note_of().
Task<Status> note_places(Reader& reader, Draft& draft, const std::set<FeatureKey>& places);
// Those that a client has named with its writes to these collections.
Task<Status> note_dropped_ends(Reader& reader, Draft& draft, const Session& session,
                               std::vector<CollectionId> collections);

}  // namespace varde
