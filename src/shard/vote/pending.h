#pragma once

#include "map/feature/index_keys.h"
#include "shard/protocol/messages.h"
#include "shard/protocol/overlay.h"
#include "shard/state/ledger.h"
#include "shard/vote/region_locks.h"

namespace varde {

// A part as its leader sees it, from the vote until the outcome has been applied.
struct Pending {
  // Live rows that the part writes must have been folded.
  Pending(const Store& store, TxnId txn, std::shared_ptr<const Part> part, std::vector<Region> reads);

  // A part that is alone is decided already, and only waits for replication.
  [[nodiscard]] bool alone() const { return part->others.empty(); }
  [[nodiscard]] bool delivers_to(WorkspaceId space) const {
    return part->delivers() && part->staged->into == space;
  }
  // These may say yes when only the boxes meet.
  [[nodiscard]] bool writes_in(const Region& region) const;
  // False only if no version that it adds or ends is sought.
  [[nodiscard]] bool may_write(CollectionId collection, const Sought& wanted) const;
  [[nodiscard]] bool writes_near(const GridBox& area) const;
  [[nodiscard]] bool writes_row(const RowKey& row) const;
  [[nodiscard]] bool writes_to(WorkspaceId space) const;
  [[nodiscard]] bool writes_what_is_read_by(const Pending& reader) const;
  // Outcomes may arrive in any order, so of two such parts only one may be pending, even at a mere copy.
  [[nodiscard]] bool shares_a_row_with(const Pending& other) const;

  const Store& store;
  TxnId txn;
  std::shared_ptr<const Part> part;
  std::vector<Region> reads;      // One per premise.
  std::vector<Sought> sought;     // Likewise, unless no index serves any of them.
  std::vector<Touch> touches;     // One per write, in the same order.
  std::optional<GridBox> bounds;  // Around the touches.
  uint64_t row_bits = 0;          // One for each row written. Parts that share a row share a bit.
  // Points into the store, so it is good only until the part's vote is proposed.
  command::AllReplaced replaced;

  Window window;
  uint64_t serial = 0;  // Order of arrival at this leader.
  Instant since;
  bool finishing = false;  // Its outcome is in the log.
  bool recovering = false;
  std::string trouble;  // Why recovery cannot finish it.
};

}  // namespace varde
