// The catalogue at one moment of a chain. It blocks.
#pragma once

#include "coordinator/archive/format.h"

namespace varde::archive {

// Inside a link it comes from the copies at both ends, and the dated changes between them. Where those are
// not known, as in a link of format 4, each collection gets what either copy promises.
Result<Manifest> catalogue_at(ObjectStore& objects, std::span<const Link> links, Timestamp at);

}  // namespace varde::archive
