// What a third or more of this folder's files include. See CMakeLists.txt.
#pragma once

#include "catalog/cache/view.h"
#include "catalog/catalog.h"
#include "catalog/routing/router.h"
#include "shard/protocol/codecs.h"
#include "shard/protocol/overlay.h"
#include "shard/read/walk.h"
#include "shard/state/state.h"
#include "shard/vote/region_locks.h"
