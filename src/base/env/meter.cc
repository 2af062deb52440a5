#include "base/env/meter.h"

namespace varde {

Task<> Meter::refill() {
  co_await give_way(env_);
  restart();
}

Task<> Meter::pace() {
  if (spent()) co_await refill();
}

Task<Status> Meter::repeat(size_t count, FunctionRef<Status(size_t)> step) {
  for (size_t index = 0; index < count; ++index) {
    if (spent()) co_await refill();
    CO_TRY(step(index));
  }
  co_return Done{};
}

}  // namespace varde
