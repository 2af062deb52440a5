#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <utility>
#include <vector>

namespace varde::storage {

// Memory that stays where it is, and is all freed at once.
class Arena {
 public:
  char* allocate(size_t size) {
    bytes_ += size;
    if (size > spare_.size()) {
      const size_t chunk = std::clamp(bytes_ / 4, kSmallestChunk, kLargestChunk);
      const bool alone = size > chunk / 4;
      char* fresh = chunks_.emplace_back(std::make_unique_for_overwrite<char[]>(alone ? size : chunk)).get();
      if (alone) return fresh;
      spare_ = {fresh, chunk};
    }
    return std::exchange(spare_, spare_.subspan(size)).data();
  }
  [[nodiscard]] size_t bytes() const { return bytes_; }  // That have been handed out.

 private:
  static constexpr size_t kSmallestChunk = 1024, kLargestChunk = size_t{256} << 10;

  std::vector<std::unique_ptr<char[]>> chunks_;
  std::span<char> spare_;
  size_t bytes_ = 0;
};

}  // namespace varde::storage
