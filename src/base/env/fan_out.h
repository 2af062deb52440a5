#pragma once

#include "base/env/meter.h"

namespace varde {

inline constexpr size_t kFewCalls = 64;

// Like all(), for as many calls as a client cares to cause: it starts call(0) to call(count - 1) in slices.
// Calls that cause much work elsewhere take a `spacing`: beyond the first few, each is due that much later.
template <class Call, class T = decltype(std::declval<Call>()(0).await_resume())>
Task<std::vector<T>> fan_out(Env& env, size_t count, Call call, Duration spacing = {}) {
  constexpr Duration kCall = 5us, kShortestPause = 3ms;
  Scope scope;
  Meter meter(env);
  std::vector<Future<T>> futures;
  futures.reserve(count);
  Instant due = count > kFewCalls ? env.now() : Instant{};
  for (size_t index = 0; index < count; ++index) {
    if (index >= kFewCalls && spacing > 0ns) {
      due += spacing;
      if (const Duration early = due - env.now(); early > kShortestPause) co_await sleep(env, early);
    }
    if (meter.spent()) co_await meter.refill();
    charge(kCall);
    futures.push_back(start(env, scope, call(index)));
  }
  std::vector<T> results;
  results.reserve(count);
  for (Future<T>& future : futures) results.push_back(co_await future);
  co_return results;
}

}  // namespace varde
