// Large records, whose codecs only codecs.cc compiles. Precompiled headers include this.
#pragma once

#include "shard/protocol/codecs.h"

namespace varde {

struct Conflicts;
struct Manifest;
struct Refusal;
struct Workspace;

VARDE_CODEC(extern, Conflicts);
VARDE_CODEC(extern, Manifest);
VARDE_CODEC(extern, Refusal);
VARDE_CODEC(extern, Workspace);

}  // namespace varde
