#pragma once

#include "replication/restart/aside_file.h"
#include "shard/state/state.h"

namespace varde {

// All that a copy which was set aside may have committed, with every landing folded: one state, and one more
// for each split in its entries. It cannot tell how its last entries and its undecided parts ended, and takes
// them for committed. Writes nothing, and may throw Damaged.
Result<std::vector<ShardState>> replay(const StoreContext& context, const replica::AsideFile& copy);

}  // namespace varde
