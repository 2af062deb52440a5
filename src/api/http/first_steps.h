#pragma once

#include "api/http/call.h"

namespace varde::api {

// The request's later steps have that much less time, so that waits in turn still end within kAnswerWithin.
template <class T>
Task<T> as_a_first_step(Call& call, Task<T> step) {
  const Instant began = call.env.now();
  T result = co_await std::move(step);
  call.session.spent += call.env.now() - began;
  co_return std::move(result);
}

}  // namespace varde::api
