#pragma once

#include "coordinator/archive/scribe.h"

namespace varde::archive {

// Runs on every host. That which leads the catalogue keeps the archive, and the others watch their disks.
Task<> keep_archive(const Context& context, Scribe& scribe, Outside& outside);

}  // namespace varde::archive
