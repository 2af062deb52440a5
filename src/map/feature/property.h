#pragma once

#include "map/feature/dictionary.h"

namespace varde {

// The stored JSON of one property, which may lie in `buffer`. Empty if the key, with its quotes, is absent.
// With a dictionary the feature is coded, and is not expanded.
BytesView find_property(Feature feature, const Dictionary* dictionary, BytesView key, Bytes& buffer);

}  // namespace varde
