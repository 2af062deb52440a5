// Tells a call to the disk that hangs from one that is merely slow or waits for a thread. Only the time
// within one call counts, and it is counted by the host's ticks, so a pause of the process adds nothing.
#pragma once

#include <list>
#include <mutex>

#include "base/env/env.h"
#include "base/finally.h"

namespace varde {

class DiskWatch {
 public:
  // On any thread. The call may have to move so many bytes.
  template <class Call>
  auto during(uint64_t bytes, Call call) {
    std::unique_lock lock(mutex_);
    const auto left = patience_.insert(patience_.end(), kPatience + 1s * (bytes / kLeastBytesPerSecond));
    lock.unlock();
    const Finally end([&] {
      lock.lock();
      patience_.erase(left);
    });
    return call();
  }

  // For each tick. True while some call has lasted too long. It never waits for a thread of lower priority.
  bool hangs_after(Duration tick) {
    if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) {
      hangs_ = false;
      for (Duration& left : patience_) hangs_ |= (left -= tick) < 0s;
    }
    return hangs_;
  }

 private:
  static constexpr Duration kPatience = 15s;
  static constexpr uint64_t kLeastBytesPerSecond = 4 << 20;

  std::mutex mutex_;
  std::list<Duration> patience_;  // What is left of it, for each call that has not returned.
  bool hangs_ = false;
};

}  // namespace varde
