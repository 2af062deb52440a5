#pragma once

#include "base/function_ref.h"
#include "base/types.h"

namespace varde {

// One lane's choice of which lane serves a connection. That is the one that its requests name, which has
// their shard, for as long as it has time. But sockets, TLS and HTTP are most of a request, so a busy lane
// lends connections to an idler one, and then does only its shards' part for them.
class LaneChoice {
 public:
  using Loads = FunctionRef<double(size_t lane)>;  // As RecentLoad gives them.

  LaneChoice(size_t here, size_t lanes) : here_(here), lanes_(lanes) {}
  size_t choose(size_t named, Instant now, Loads load);

 private:
  size_t here_, lanes_;
  Instant next_move_;
};

}  // namespace varde
