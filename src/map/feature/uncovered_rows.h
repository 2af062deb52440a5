#pragma once

#include "map/feature/feature.h"

namespace varde {

// A quick expand_rows() for the first rows that a shard has sent, which need no checking. The features lack
// their covers. So they can be tested and drawn, but not stored, compared or put in order.
Result<Bytes> uncovered_rows(BytesView compact, size_t most = SIZE_MAX);

}  // namespace varde
