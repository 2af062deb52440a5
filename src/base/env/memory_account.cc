#include "base/env/memory_account.h"

#include <numeric>

namespace varde {
namespace {

// So much is part of what a request in progress costs, and Intake limits those. Ordinary requests never wait.
constexpr size_t kFreeBytes = 256 << 10;

}  // namespace

size_t MemoryAccount::charged(size_t more) const {
  const size_t sum = std::accumulate(held_.begin(), held_.end(), more);
  return sum > kFreeBytes ? sum : 0;
}

bool MemoryAccount::try_hold(Need need, size_t bytes) {
  size_t& held = held_for(need);
  if (bytes <= held) return true;
  if (const size_t sum = charged(bytes - held); sum > 0 && !reservation_.overdraft_) {
    if (!reservation_.has_room_for(sum)) return false;
    reservation_.resize(sum);
  }
  held = bytes;
  return true;
}

Task<Status> MemoryAccount::hold(Need need, size_t bytes, Instant deadline) {
  const Instant now = reservation_.now();
  if (!co_await reservation_.await_turn(MemoryUse::work, now + (deadline - now) / 2,
                                        [&] { return try_hold(need, bytes); }))
    co_return Error{Errc::overloaded, "other large requests have taken this node's memory"};
  held_for(need) = std::max(held_for(need), bytes);
  if (auto overdraft = std::move(reservation_.overdraft_)) {
    reservation_.resize(0);
    reservation_.overdraft_ = std::move(overdraft);
  }
  co_return Done{};
}

void MemoryAccount::release(Need need) {
  if (std::exchange(held_for(need), 0) == 0) return;
  const size_t sum = charged();
  if (reservation_.overdraft_ && sum > 0 && !reservation_.has_room_for(sum)) return;
  reservation_.repay();
  reservation_.resize(sum);
}

void MemoryAccount::close() {
  held_ = {};
  reservation_.repay();
  reservation_.resize(0);
}

}  // namespace varde
