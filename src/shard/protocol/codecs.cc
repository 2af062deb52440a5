#include "shard/protocol/codecs.h"

#include "map/feature/predicate.h"

namespace varde {

VARDE_CODEC(, Query);

}  // namespace varde
