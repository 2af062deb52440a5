// Commits that keep meeting at one row queue at its home, oldest first, and plan only when their turn comes.
// Like holds, turns only delay: the votes decide as they would without them.
#pragma once

#include <map>

#include "env/async.h"
#include "shard/messages.h"

namespace varde {

class Turns {
 public:
  explicit Turns(Env& env) : env_(env) {}

  // Takes a place in the queue, or keeps it. Yields true once it is the first, or soon false.
  Task<bool> wait(const RowKey& row, Timestamp first_tried);
  void leave(const RowKey& row, Timestamp first_tried);
  void pass_on(const Part& part);  // Leaves the queues of all its rows.
  [[nodiscard]] bool is_behind(const RowKey& row, Timestamp first_tried) const;
  // Drops the places that nobody has asked for lately.
  void expire();

 private:
  struct Place {
    Instant lapses;
    Future<bool> first;
  };

  Env& env_;
  std::map<std::pair<RowKey, Timestamp>, Place> places_;
};

}  // namespace varde
