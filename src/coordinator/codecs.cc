#include "coordinator/codecs.h"

#include "coordinator/backup/manifest.h"
#include "coordinator/commit/retries.h"
#include "coordinator/database.h"

namespace varde {

VARDE_CODEC(, Conflicts);
VARDE_CODEC(, Manifest);
VARDE_CODEC(, Refusal);
VARDE_CODEC(, Workspace);

}  // namespace varde
