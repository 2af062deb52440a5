// What a third or more of this folder's files include. See CMakeLists.txt.
#pragma once

#include "catalog/catalog.h"
#include "shard/protocol/codecs.h"
#include "shard/protocol/messages.h"
#include "shard/protocol/overlay.h"
#include "shard/state/state.h"
#include "store/tests/test_host.h"
