#include "shard/leader/wait_queue.h"

#include "base/finally.h"

namespace varde {

Task<bool> WaitQueue::wait(Awaited awaited, Instant deadline) {
  const Duration left = deadline - env_.now();
  if (left <= 0ns) co_return false;
  const auto waiter = waiters_.emplace(awaited, env_);
  const Finally leave([&] { waiters_.erase(waiter); });
  co_return co_await within(env_, left, waiter->second, false);
}

void WaitQueue::wake(Awaited awaited) {
  for (auto [waiter, end] = waiters_.equal_range(awaited); waiter != end; ++waiter) waiter->second.set(true);
}

void WaitQueue::wake_all() {
  for (const auto& [awaited, woken] : waiters_) woken.set(true);
}

bool WaitQueue::waits_for_log() const { return !waiters_.empty() && waiters_.begin()->first < kRelease; }

}  // namespace varde
