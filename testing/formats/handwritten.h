#pragma once

#include "base/codec_listing.h"

namespace varde {

// Golden bytes of what base/codec.h cannot see: layouts that code writes by hand, and the hashes and keys
// that stored data depends on. A sample never changes; a new layout gets a new one.
void list_handwritten(codec::Listing& listing);

}  // namespace varde
