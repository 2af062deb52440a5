// The mix's requests and reply sizes, sent to servers that do no work (varde floor).
#pragma once

#include "bench/target.h"
#include "client/client.h"

namespace varde::bench {

// Each operation goes to a random server. `reply_bytes` is the mean of a search's.
TargetFactory floor_targets(const ClientOptions& servers, double reply_bytes);

}  // namespace varde::bench
