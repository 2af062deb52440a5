// A set of hashes that may claim one which it lacks: about one time in 200, until it has more than it was
// made for. It takes two bytes for each, and a look-up reads one word. Copies share their bits.
#pragma once

#include <cstdint>
#include <cstdlib>
#include <memory>

#include "base/check.h"

namespace varde {

class BloomFilter {
 public:
  // The system clears a large one page by page, as it is used.
  explicit BloomFilter(size_t hashes = 0)
      : size_(hashes / kHashesToAWord + 1),
        words_(static_cast<uint64_t*>(std::calloc(size_, sizeof(uint64_t))), std::free) {
    VARDE_CHECK(words_ != nullptr);
  }

  void add(uint64_t hash) { word_of(hash) |= bits_of(hash); }
  [[nodiscard]] bool may_have(uint64_t hash) const { return (~word_of(hash) & bits_of(hash)) == 0; }

  [[nodiscard]] size_t capacity() const { return size_ * kHashesToAWord; }
  [[nodiscard]] size_t bytes() const { return size_ * sizeof(uint64_t); }

 private:
  static constexpr size_t kHashesToAWord = 4;

  static uint64_t bits_of(uint64_t hash) {
    uint64_t bits = 0;
    for (const int shift : {0, 6, 12, 18, 24}) bits |= uint64_t{1} << (hash >> shift & 63);
    return bits;
  }
  [[nodiscard]] uint64_t& word_of(uint64_t hash) const { return words_.get()[(hash >> 32) * size_ >> 32]; }

  size_t size_;
  std::shared_ptr<uint64_t> words_;
};

}  // namespace varde
