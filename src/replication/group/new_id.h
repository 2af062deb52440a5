#pragma once

#include "base/random.h"
#include "base/types.h"

namespace varde {

// Above the ids of the first groups, and exact in a JSON number.
inline GroupId new_group_id(Random& random) { return (random.next() >> 11) | (GroupId{1} << 52); }

}  // namespace varde
