#pragma once

#include "base/env/meter.h"

namespace varde {

// Like all(), for as many calls as a client cares to cause: it starts call(0) to call(count - 1) in slices.
template <class Call, class T = decltype(std::declval<Call>()(0).await_resume())>
Task<std::vector<T>> fan_out(Env& env, size_t count, Call call) {
  constexpr Duration kCall = 5us;
  Scope scope;
  Meter meter(env);
  std::vector<Future<T>> futures;
  futures.reserve(count);
  for (size_t index = 0; index < count; ++index) {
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
