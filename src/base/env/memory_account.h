// The one account of a request's memory, apart from its page. Dispatch opens it for every request, and
// reserves what its input will become. Whatever fetches rows by id adds those.
//
// Invariant: the accounts of a node hold no more than its budget, apart from the one that has the overdraft.
// That one never waits again, so a request that is alone gets whatever it needs, and accounts that wait while
// they hold some cannot all be stuck.
#pragma once

#include "base/env/reply_memory.h"
#include "base/result.h"

namespace varde {

class MemoryAccount {
 public:
  // Each counts at the most that it has been.
  enum class Need : uint8_t {
    input,      // The parsed URL and body, and their copies.
    attempt,    // The features that an attempt to commit rewrites.
    kept,       // Features that it merges, or marks of them.
    inspected,  // What rules are checked on.
    pieces,     // Features that may have been split or joined.
    copies      // Of what it writes, for further shards.
  };

  explicit MemoryAccount(std::shared_ptr<ReplyMemory> memory) : reservation_(std::move(memory)) {}
  MemoryAccount(const MemoryAccount&) = delete;
  MemoryAccount& operator=(const MemoryAccount&) = delete;
  ~MemoryAccount() { close(); }

  bool try_hold(Need need, size_t bytes);
  // Errc::overloaded if its turn has not come within half of the time that is left.
  Task<Status> hold(Need need, size_t bytes, Instant deadline);
  void release(Need need);
  void close();  // Releases all.

 private:
  size_t& held_for(Need need) { return held_.at(static_cast<size_t>(need)); }
  [[nodiscard]] size_t charged(size_t more = 0) const;

  Reservation reservation_;  // Of no size while it has the overdraft, so that others keep all the room.
  std::array<size_t, 6> held_{};
};

}  // namespace varde
