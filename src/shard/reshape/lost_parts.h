// A shard takes on lost keys only once no part is prepared in it. But a part may wait for a vote from those
// keys.
#pragma once

#include "catalog/routing/router.h"
#include "shard/state/ledger.h"

namespace varde {

// To the leader of a wide commit's anchor, which alone knows all its parts.
struct PartsRequest {
  static constexpr Verb kVerb = 118;
  using Reply = std::vector<Key>;  // The others. None unless it is prepared.
  Key key = 0;
  TxnId txn;
};

// Finishes each such part as it would end afterwards, when the lost keys answer that they never voted. The
// shard must be draining to take them on: then nobody has voted for them anew while the part is still
// prepared.
Task<> finish_parts_that_await(KeyRange lost, Env& env, Router& router, const Ledger& ledger);

}  // namespace varde
