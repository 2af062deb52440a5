#pragma once

#include "cli/node_options.h"
#include "host/host.h"
#include "runtime/data_folder.h"

namespace varde {

// Who this node is. One with an empty folder joins a cluster or founds one, and then sets config.founding.
Result<Identity> identify(const NodeOptions& options, const DataFolder& folder, HostConfig& config);

}  // namespace varde
