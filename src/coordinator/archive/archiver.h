#pragma once

#include "coordinator/archive/scribe.h"

namespace varde::archive {

// Runs on every host. The catalogue's leader or its deputy keeps the archive, and all watch their disks.
Task<> keep_archive(const Context& context, Scribe& scribe, Outside& outside);

}  // namespace varde::archive
