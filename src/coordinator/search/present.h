// Asking shards' leaders for the present.
#pragma once

#include "coordinator/context.h"

namespace varde {

GridBox around(const std::vector<GridBox>& areas);

// A time that is at or above every commit that the shards of `areas` with some of `keys` have acknowledged.
Task<Result<Timestamp>> ask_leaders_the_time(const Context& context, std::vector<GridBox> areas,
                                             std::vector<KeyRange> keys, Instant deadline);

}  // namespace varde
