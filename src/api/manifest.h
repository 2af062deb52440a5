#pragma once

#include "db/manifest.h"

namespace varde::api {

// Refuses a backup's manifest unless the routes could have made all that it lists.
Status check_manifest(const Manifest& manifest);

}  // namespace varde::api
