// When a leader forgets votes. That takes an entry of the log, and a question to each shard that they name,
// whether they are few or many. Most shards of a large map vote only now and then, so they let old votes pile
// up first.
#pragma once

#include "shard/state/ledger.h"

namespace varde {

class OldVotes {
 public:
  // Counts those that have grown older than `long_ago` since the last call.
  [[nodiscard]] bool are_many(const Votes& votes, Timestamp long_ago, Duration recent_window);
  // Whether this round is to ask the other shards. If not, the votes that name them stay.
  bool start_round();

 private:
  Timestamp counted_below_{}, last_round_{};
  size_t many_ = 1;
  size_t votes_ = 0;  // Since the last round.
  size_t names_ = 0;  // Of other shards, since the last round that asked.
};

}  // namespace varde
