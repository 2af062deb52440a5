#pragma once

#include <bit>
#include <cstdint>
#include <map>

namespace varde::bench {

// Counts values to within 1 part in 64. Histograms from different machines add up exactly.
struct Histogram {
  static constexpr int kPrecisionBits = 7;

  std::map<uint64_t, uint64_t> counts;  // By the largest value of each bucket.
  uint64_t count = 0, sum = 0;

  void record(uint64_t value) {
    const int dropped = std::max(0, static_cast<int>(std::bit_width(value)) - kPrecisionBits);
    ++counts[value | ((uint64_t{1} << dropped) - 1)];
    ++count;
    sum += value;
  }

  void add(const Histogram& other) {
    for (const auto& [bucket, times] : other.counts) counts[bucket] += times;
    count += other.count;
    sum += other.sum;
  }

  // Never below the true quantile. Zero if empty.
  [[nodiscard]] uint64_t quantile(double share) const {
    uint64_t seen = 0;
    for (const auto& [bucket, times] : counts) {
      seen += times;
      if (static_cast<double>(seen) >= share * static_cast<double>(count)) return bucket;
    }
    return 0;
  }

  [[nodiscard]] double mean() const {
    return count > 0 ? static_cast<double>(sum) / static_cast<double>(count) : 0;
  }
};

}  // namespace varde::bench
