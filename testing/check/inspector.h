// Reads all that a restore brought to a new cluster: the map, each pin and each open workspace.
#pragma once

#include "check/gateway.h"
#include "check/history.h"

namespace varde::check {

// `at` is the backup's snapshot. The result is to be merged with the history of the backup's source.
// Without `map`, its searches have no box.
Task<History> inspect_restored(Gateway& gateway, Timestamp at, const History& source,
                               std::optional<Area> map = {});

}  // namespace varde::check
