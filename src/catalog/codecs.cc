#include "catalog/codecs.h"

#include "catalog/routing/shard_info.h"
#include "catalog/state/accounts.h"
#include "catalog/state/collection.h"
#include "catalog/state/definitions.h"
#include "catalog/state/long_history.h"
#include "catalog/state/pin.h"
#include "catalog/state/requests.h"
#include "catalog/state/rules.h"

namespace varde {

VARDE_CODEC(, AccessPolicy);
VARDE_CODEC(, Account);
VARDE_CODEC(, Collection);
VARDE_CODEC(, Definitions);
VARDE_CODEC(, KeyedRequest);
VARDE_CODEC(, LongHistory);
VARDE_CODEC(, Pin);
VARDE_CODEC(, ShardInfo);
VARDE_CODEC(, Violation);

}  // namespace varde
