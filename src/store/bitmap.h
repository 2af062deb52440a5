#pragma once

#include <bit>
#include <vector>

#include "base/result.h"
#include "base/types.h"

namespace varde::storage {

// A version's place in its run.
using RowNumber = uint32_t;

struct RowRange {
  RowNumber begin = 0, end = 0;  // Half open.
  [[nodiscard]] uint32_t size() const { return end - begin; }
};

// A set of rows. An empty one holds no memory.
class Bitmap {
 public:
  [[nodiscard]] bool contains(RowNumber row) const {
    return (word(row / kWordBits) >> row % kWordBits & 1) != 0;
  }
  // A bit for each of 32 rows.
  [[nodiscard]] uint32_t from(RowNumber row) const {
    return (word(row / kWordBits) | __uint128_t{word(row / kWordBits + 1)} << kWordBits) >> row % kWordBits;
  }
  // It will soon be asked about this row.
  void expect(RowNumber row) const {
    if (row / kWordBits < words_.size()) __builtin_prefetch(&words_[row / kWordBits]);
  }
  [[nodiscard]] bool contains_all(RowRange rows) const {
    return rows.size() == 0 || (contains(rows.begin) && contains_each(rows));
  }
  [[nodiscard]] uint32_t count() const { return count_; }
  [[nodiscard]] uint32_t count(RowRange rows) const;

  void add(RowNumber row) { add_bits(row / kWordBits, uint64_t{1} << row % kWordBits); }
  void add(RowRange rows);
  // Adds those of `rows` that are not in `spared`.
  void add_except(RowRange rows, const Bitmap& spared);

  // Visits the rows that are here but not in `earlier`.
  template <class Visit>
  void for_each_since(const Bitmap& earlier, Visit visit) const {
    for (size_t index = 0; index < words_.size(); ++index) {
      for (uint64_t bits = words_[index] & ~earlier.word(index); bits != 0; bits &= bits - 1) {
        visit(static_cast<RowNumber>(index * kWordBits + std::countr_zero(bits)));
      }
    }
  }

  [[nodiscard]] Bytes pack() const;
  static Result<Bitmap> unpack(BytesView packed, uint32_t rows);

 private:
  static constexpr size_t kWordBits = 64;

  // Calls visit(word index, the bits of `rows` in that word) until it returns false.
  template <class Visit>
  static bool for_each_word(RowRange rows, Visit visit);
  [[nodiscard]] bool contains_each(RowRange rows) const;
  [[nodiscard]] uint64_t word(size_t index) const { return index < words_.size() ? words_[index] : 0; }
  void add_bits(size_t index, uint64_t bits) {
    if (index >= words_.size()) words_.resize(index + 1);
    count_ += std::popcount(bits & ~words_[index]);
    words_[index] |= bits;
  }

  std::vector<uint64_t> words_;
  uint32_t count_ = 0;
};

}  // namespace varde::storage
