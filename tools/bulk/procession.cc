#include "bulk/procession.h"

#include <algorithm>

namespace varde {

void Procession::join(uint64_t chunk) {
  const std::scoped_lock lock(mutex_);
  reached_[chunk] = 0;
}

bool Procession::advance(uint64_t chunk, Key first, Key last) {
  std::unique_lock lock(mutex_);
  reached_[chunk] = first;
  moved_.notify_all();
  const auto has_passed = [&](const auto& earlier) { return earlier.second > last; };
  moved_.wait(lock,
              [&] { return called_off_ || std::all_of(reached_.begin(), reached_.find(chunk), has_passed); });
  return !called_off_;
}

void Procession::leave(uint64_t chunk) {
  const std::scoped_lock lock(mutex_);
  reached_.erase(chunk);
  moved_.notify_all();
}

void Procession::call_off() {
  const std::scoped_lock lock(mutex_);
  called_off_ = true;
  moved_.notify_all();
}

}  // namespace varde
