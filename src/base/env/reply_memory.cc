#include "base/env/reply_memory.h"

#include "base/counted.h"

namespace varde {

Reservation::~Reservation() {
  if (overdraft_ != nullptr) *overdraft_ = false;
  resize(0);
}

bool Reservation::fits(size_t bytes) const {
  const size_t& tally = memory_->tally_for(bytes);
  const size_t others = tally - (&tally == &memory_->tally_for(bytes_) ? bytes_ : 0);
  if (&tally == &memory_->modest_) return others + bytes <= memory_->capacity_ / 4;
  return others == 0 || others + bytes <= memory_->capacity_ / 4 * 3;
}

bool Reservation::try_grow(size_t bytes) {
  if (bytes <= bytes_) return true;
  const bool jumps_queue = memory_->waiting_ > 0 && &memory_->tally_for(bytes) == &memory_->large_;
  if (jumps_queue || !fits(bytes)) return false;
  resize(bytes);
  return granted_ = true;
}

Task<bool> Reservation::await_resize(size_t bytes, Instant deadline, MemoryUse use) {
  resize(0);
  const Counted waiting(memory_->waiting_);
  bool& overdrawn = memory_->overdrawn_.at(static_cast<size_t>(use));
  while (!fits(bytes) && overdraft_ == nullptr) {
    if (!std::exchange(overdrawn, true)) overdraft_ = &overdrawn;
    if (overdraft_ == nullptr && !co_await memory_->freed_.wait_until(deadline)) co_return false;
  }
  resize(bytes);
  co_return granted_ = true;
}

void Reservation::resize(size_t bytes) {
  if (bytes < bytes_) memory_->freed_.notify();
  memory_->tally_for(bytes_) -= bytes_;
  memory_->tally_for(bytes) += bytes;
  bytes_ = bytes;
}

}  // namespace varde
