// Reply buffers that this thread has lately used, and that are likely still in the processor's cache.
#pragma once

#include <vector>

#include "base/types.h"

namespace varde {

class SpareBuffers {
 public:
  // Empty.
  static Bytes take() {
    if (spares_.empty()) return {};
    Bytes buffer = std::move(spares_.back());
    spares_.pop_back();
    buffer.clear();
    return buffer;
  }

  static void give(Bytes buffer) {
    if (spares_.size() < kMost && kSmallest <= buffer.capacity() && buffer.capacity() <= kLargest)
      spares_.push_back(std::move(buffer));
  }

 private:
  static constexpr size_t kMost = 16, kSmallest = 4 << 10, kLargest = 512 << 10;
  static inline thread_local std::vector<Bytes> spares_;
};

}  // namespace varde
