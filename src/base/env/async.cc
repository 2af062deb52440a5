#include "base/env/async.h"

namespace varde {

Task<> sleep(Env& env, Duration delay) { co_await within(env, delay, Future<Done>(env), Done{}); }

Task<> take_turn(Env& env, Duty kind) {
  const Future<Done> turn(env);
  env.when_due(kind, [turn] { turn.set({}); });
  co_await turn;
}

Task<> give_way(Env& env) {
  const Future<Done> turn(env);
  env.when_idle([turn] { turn.set({}); });
  co_await turn;
}

Task<bool> Signal::wait_until(Instant deadline) {
  const Duration left = deadline - env_.now();
  if (left <= 0ns) co_return false;
  if (waiters_.size() == waiters_.capacity())
    std::erase_if(waiters_, [](auto& waiter) { return waiter.ready(); });
  co_return co_await within(env_, left, waiters_.emplace_back(env_), false);
}

void Signal::notify() {
  for (const Future<bool>& waiter : waiters_) waiter.set(true);
  waiters_.clear();
}

}  // namespace varde
