// The one way to do work whose size a client chooses: in slices, between which other requests go first. A
// single step that is too long for a slice runs on another thread.
#pragma once

#include "base/allowance.h"
#include "base/effort.h"
#include "base/env/async.h"

namespace varde {

// Counts its owner's effort. What others do while the owner waits is not counted.
class Meter {
 public:
  explicit Meter(Env& env) : env_(env), left_(env.slice()) {}

  [[nodiscard]] bool spent() { return left() <= 0ns; }
  // How many steps of this cost fit in the rest of the slice. At least one, so that work always advances.
  [[nodiscard]] size_t affords(Duration each) { return std::max<int64_t>(left() / each, 1); }
  // Waits for the next slice.
  Task<> refill();
  void restart() {  // For an owner that has let others go first in some other way.
    left_ = env_.slice();
    seen_ = effort.total;
  }
  // Waits for the next slice if this one is spent.
  Task<> pace();
  // Calls step(0) to step(count - 1) until one fails.
  Task<Status> repeat(size_t count, FunctionRef<Status(size_t)> step);

 private:
  Duration left() {
    left_ -= effort.total - std::max(std::exchange(seen_, effort.total), effort.at_resumption);
    return left_;
  }

  Env& env_;
  Duration left_;
  Duration seen_ = effort.total;
};

// Whether a step that cannot be cut is too long for the loop.
inline bool is_too_long(const Env& env, Duration cost) { return cost > 2 * env.slice(); }

// What a step whose cost shows only as it goes may spend on the loop, before it starts again elsewhere.
inline Duration allowance_on_the_loop(const Env& env) { return 4 * env.slice(); }

// Runs such a step where it belongs. `job` must own, or share ownership of, all that it touches. If it calls
// spend(), it may be begun twice, and it ends when its caller has stopped waiting.
template <class Job, class T = std::invoke_result_t<Job&>>
Task<T> run_whole(Env& env, Duration cost, Job job) {
  if (!is_too_long(env, cost)) {
    if (std::optional<T> result = spending_at_most(allowance_on_the_loop(env), job))
      co_return *std::move(result);
  }
  const auto waiting = std::make_shared<Done>();
  auto aside = [wanted = std::weak_ptr(waiting), job = std::move(job)]() mutable {
    return while_held(wanted, job);
  };
  co_return *co_await offload(env, Work::costly, std::move(aside));
}

}  // namespace varde
