// The catalogue's large types, whose codecs only codecs.cc compiles. Precompiled headers include this.
#pragma once

#include "base/codec.h"

namespace varde {

struct AccessPolicy;
struct Account;
struct Collection;
struct Definitions;
struct KeyedRequest;
struct LongHistory;
struct Pin;
struct ShardInfo;
struct Violation;

VARDE_CODEC(extern, AccessPolicy);
VARDE_CODEC(extern, Account);
VARDE_CODEC(extern, Collection);
VARDE_CODEC(extern, Definitions);
VARDE_CODEC(extern, KeyedRequest);
VARDE_CODEC(extern, LongHistory);
VARDE_CODEC(extern, Pin);
VARDE_CODEC(extern, ShardInfo);
VARDE_CODEC(extern, Violation);

}  // namespace varde
