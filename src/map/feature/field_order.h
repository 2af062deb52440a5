// A field that is cleared and set again goes last, which changes a feature's bytes and not its meaning.
#pragma once

#include "map/feature/feature.h"

namespace varde {

// Whether `is_it` accepts the feature with its last one or two properties put back among the others.
// It is shown at most 256 orders, and fewer of a large feature, so false proves nothing.
bool any_earlier_order(Feature feature, FunctionRef<bool(Feature)> is_it);

}  // namespace varde
