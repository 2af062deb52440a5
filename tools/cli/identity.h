#pragma once

#include "cli/node_options.h"
#include "host/host.h"
#include "runtime/node.h"

namespace varde {

// Who this node is. One with an empty folder joins a cluster or founds one, and then sets config.founding.
Result<Identity> identify(const NodeOptions& options, const DataFolder& folder, const NodeSetup& setup,
                          HostConfig& config);

}  // namespace varde
