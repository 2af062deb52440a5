// A quick look at an encoded feature from outside. Private to this folder.
#pragma once

#include "map/feature/feature.h"

namespace varde {

// True only of valid features, and of most: those with flat properties, no escapes in their text, and a small
// geometry of short decimals. It takes any bytes that hold a header, and allocates nothing.
bool is_plainly_valid(Feature feature);
// Likewise true only of text that is in its stored form already.
bool are_plain_properties(BytesView text);

}  // namespace varde
