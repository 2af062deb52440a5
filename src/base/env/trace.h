// What a request was, and where its time went, for the metrics and the log of slow requests.
#pragma once

#include "base/types.h"

namespace varde {

enum class RequestKind : uint8_t;  // See api/request_kind.h.

struct RequestTrace {
  std::string_view route;  // Its pattern, which lives as long as the program.
  RequestKind kind{};
  uint32_t attempts = 0;  // To commit.
  Duration reading{};     // A page or a feed, from its shards.
  Duration planning{};    // Reading and checking what a commit changes.
  Duration voting{};      // Until a majority of each of its shards has logged it.
  Duration contending{};  // Between attempts, mostly behind other commits.
};

// Adds its lifetime to a total. It reads no clock, so it is right only to within a turn of the loop.
template <class Loop>
class StageTimer {
 public:
  StageTimer(Loop& loop, Duration& total) : loop_(loop), total_(total), began_(loop.turn_began()) {}
  StageTimer(const StageTimer&) = delete;
  StageTimer& operator=(const StageTimer&) = delete;
  ~StageTimer() { total_ += loop_.turn_began() - began_; }

 private:
  Loop& loop_;
  Duration& total_;
  Instant began_;
};

}  // namespace varde
