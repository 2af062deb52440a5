// Runs searches on one replica, in slices, once their times are settled.
#pragma once

#include "shard/protocol/messages.h"
#include "shard/read/paused_sweeps.h"
#include "shard/state/state.h"

namespace varde {

class Searcher {
 public:
  Searcher(Env& env, const ShardState& state) : env_(env), state_(state) {}

  // Fills a reply that has its time and its end. `check` comes before each slice, and must fail if the
  // replica has gone, or no longer has those keys or that time.
  Task<Status> search(const SearchRequest& request, const Predicate& read, SearchReply& reply,
                      FunctionRef<Status()> check);

  // Reads that waited together would otherwise all hold their answers before the first could be sent.
  bool turn_is_full();
  void count(size_t bytes) { turn_bytes_ += bytes; }

 private:
  template <class Work, class... More>
  Task<Status> in_steps(const SearchRequest& request, const Predicate& read, SearchReply& reply,
                        FunctionRef<Status()> check, More... more);

  Env& env_;
  const ShardState& state_;
  PausedSweeps paused_sweeps_{env_};
  Instant counted_turn_;   // Of the loop,
  size_t turn_bytes_ = 0;  // and the rows that reads have copied in it.
};

}  // namespace varde
