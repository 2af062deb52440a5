// Large parts of messages, whose codecs only codecs.cc compiles. Precompiled headers include this.
#pragma once

#include "catalog/codecs.h"

namespace varde {

struct Query;

VARDE_CODEC(extern, Query);

}  // namespace varde
