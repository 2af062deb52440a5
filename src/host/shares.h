#pragma once

#include "api/http/http.h"
#include "base/fair_line.h"
#include "catalog/routing/shard_map.h"

namespace varde {

// With which others a request shares a line while it waits to start. Each shard has one for the searches that
// fixes begin with, one for bulk work, and one for the rest. Requests that name no place count as one shard.
Share share_of(const HttpRequest& request, const ShardMap& map);

}  // namespace varde
