#pragma once

#include "base/env/async.h"
#include "base/finally.h"
#include "base/function_ref.h"

namespace varde {

// A question to every shard, asked once for all the requests that are waiting for its answer.
// Invariant: a caller's answer comes from a round that began after its call.
class SharedRound {
 public:
  explicit SharedRound(Env& env) : ended_(env) {}

  Task<Result<Timestamp>> join(Instant deadline, FunctionRef<Task<Result<Timestamp>>()> round) {
    const uint64_t needed = begun_ + 1;
    while (answered_ < needed) {
      if (running_) {
        if (!co_await ended_.wait_until(deadline)) co_return failure_;
        continue;
      }
      running_ = true;
      const Finally end([this] {
        running_ = false;
        ended_.notify();
      });
      ++begun_;
      const Result<Timestamp> answer = co_await round();
      if (!answer) co_return failure_ = answer.error();
      failure_ = too_slow();
      answer_ = *answer;
      answered_ = begun_;
    }
    co_return answer_;
  }

 private:
  static Error too_slow() {
    return {Errc::unavailable, "the request ran out of time while it waited for every shard to answer"};
  }

  uint64_t begun_ = 0, answered_ = 0;
  bool running_ = false;
  Timestamp answer_{};
  Error failure_ = too_slow();
  Signal ended_;
};

}  // namespace varde
