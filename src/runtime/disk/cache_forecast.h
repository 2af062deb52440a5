// Tells whether the page cache is worth reading through, by imitating it on a sample of the pages. It goes by
// what is asked for, so it also sees a change for the better while nothing is read through that cache.
// See journal/direct-reads.md.
#pragma once

#include <atomic>
#include <mutex>

#include "base/env/direct_reads.h"

namespace varde {

// Any thread may call it.
class CacheForecast {
 public:
  explicit CacheForecast(uint64_t cache_bytes);

  void note(uint64_t file, ByteRange range);
  // False while most pages would only push others out.
  [[nodiscard]] bool is_worth_using() const { return is_worth_using_.load(std::memory_order_relaxed); }

 private:
  void note_sampled(uint64_t page);

  const uint64_t one_in_;
  std::mutex mutex_;
  std::vector<uint64_t> pages_;  // By their hashes. Zero is a free place.
  uint32_t noted_ = 0, displaced_ = 0;
  std::atomic<bool> is_worth_using_ = true;
};

}  // namespace varde
