// Commits that keep meeting at one row queue at its home, oldest first, and plan only when their turn comes.
// Like holds, turns only delay: the votes decide as they would without them.
#pragma once

#include "shard/leader/wait_queue.h"
#include "shard/protocol/messages.h"

namespace varde {

// A landing merges what others have changed under a hold instead, which stops the whole queue for a moment.
inline bool takes_turns(const Part& part, const RowKey& row) {
  return !part.landing || row.layer.space != kLiveMap || row.layer.kind != Layer::Kind::features;
}

class Turns {
 public:
  explicit Turns(WaitQueue& waiters) : waiters_(waiters) {}

  // Takes a place in the queue, or keeps it. Returns what to wait for, unless it is the first.
  std::optional<Awaited> take(const RowKey& row, Timestamp first_tried, Instant now);
  void leave(const RowKey& row, Timestamp first_tried, Instant now);
  void pass_on(const Part& part, Instant now);  // Leaves the queues of all its rows.
  [[nodiscard]] bool is_behind(const RowKey& row, Timestamp first_tried) const;
  // Drops the places that nobody has asked for lately.
  void expire(Instant now);

 private:
  struct Place {
    Instant lapses;
    Awaited turn;
  };

  WaitQueue& waiters_;
  std::map<std::pair<RowKey, Timestamp>, Place> places_;
  uint64_t serial_ = 0;
};

}  // namespace varde
