#include "base/env/reply_memory.h"

#include "base/finally.h"

namespace varde {

size_t Reservation::others_beside(size_t bytes) const {
  const std::atomic<size_t>& tally = budget().tally_for(bytes);
  return tally - (&tally == &budget().tally_for(bytes_) ? bytes_ : 0);
}

bool Reservation::has_room_for(size_t bytes) const {
  const size_t quarters = &budget().tally_for(bytes) == &budget().modest_ ? 1 : 3;
  return others_beside(bytes) + bytes <= budget().capacity_ / 4 * quarters;
}

bool Reservation::try_grow(size_t bytes) {
  if (bytes <= bytes_) return true;
  const bool jumps_queue = budget().waiting_ > 0 && &budget().tally_for(bytes) == &budget().large_;
  if (jumps_queue || !fits(bytes)) return false;
  resize(bytes);
  return granted_ = true;
}

Task<bool> Reservation::await_turn(MemoryUse use, Instant deadline, FunctionRef<bool()> is_served) {
  constexpr Duration kLookAtOtherHosts = 10ms;
  if (overdraft_ || is_served()) co_return true;
  Env& env = memory_->env_;
  auto place = std::make_unique<Overdraft::Place>(budget().overdrafts_.at(static_cast<size_t>(use)));
  while (!place->is_first()) {
    if (env.now() >= deadline) co_return false;
    co_await memory_->freed_.wait_until(std::min(deadline, env.now() + kLookAtOtherHosts));
    if (is_served()) co_return true;
  }
  overdraft_ = std::move(place);
  co_return true;
}

Task<bool> Reservation::await_resize(size_t bytes, Instant deadline, MemoryUse use) {
  resize(0);
  ++budget().waiting_;
  const Finally counted([this] { --budget().waiting_; });
  if (!co_await await_turn(use, deadline, [&] { return fits(bytes); })) co_return false;
  resize(bytes);
  co_return granted_ = true;
}

void Reservation::repay() {
  if (std::exchange(overdraft_, nullptr)) memory_->freed_.notify();
}

void Reservation::resize(size_t bytes) {
  if (bytes == bytes_) return;
  if (bytes < bytes_) {
    memory_->freed_.notify();
    if (bytes == 0 || (overdraft_ && has_room_for(bytes))) repay();
  }
  budget().tally_for(bytes_) -= bytes_;
  budget().tally_for(bytes) += bytes;
  bytes_ = bytes;
}

}  // namespace varde
