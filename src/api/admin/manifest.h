#pragma once

#include "coordinator/backup/manifest.h"

namespace varde::api {

// Refuses a backup's manifest unless the routes could have made all that it lists.
// `all` starts with the collections that came ahead of it, each of which has passed check_collection().
Status check_manifest(const Manifest& manifest, std::vector<const Collection*> all = {});
Status check_collection(const Collection& collection);

}  // namespace varde::api
