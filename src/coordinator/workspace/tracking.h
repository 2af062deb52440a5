// A workspace's policy of what it tracks, applied to one read.
#pragma once

#include "coordinator/search/reader.h"

namespace varde {

// What a read leaves a workspace depending on under its policy, given the collection's CRS and what a read by
// id found.
std::optional<Query> tracked_part(const Catalog& catalog, const Workspace& workspace, Query query,
                                  uint32_t storage, const Answer& answer);

}  // namespace varde
