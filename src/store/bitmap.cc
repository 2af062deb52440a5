#include "store/bitmap.h"

#include <lz4.h>

namespace varde::storage {

template <class Visit>
bool Bitmap::for_each_word(RowRange rows, Visit visit) {
  for (size_t row = rows.begin; row < rows.end;) {
    const size_t bits = std::min(rows.end - row, kWordBits - row % kWordBits);
    if (!visit(row / kWordBits, UINT64_MAX >> (kWordBits - bits) << row % kWordBits)) return false;
    row += bits;
  }
  return true;
}

// After a split, a search meets the other shard's half of a file, which has thousands of words.
bool Bitmap::contains_each(RowRange rows) const {
  constexpr size_t kAtOnce = 16;
  if (count_ < rows.size() || !contains(rows.end - 1)) return false;
  const auto has_bits = [&](size_t index, uint64_t bits) { return (word(index) & bits) == bits; };
  size_t next = rows.begin / kWordBits + 1;
  if (next + kAtOnce > rows.end / kWordBits) return for_each_word(rows, has_bits);
  if (!for_each_word({rows.begin, static_cast<RowNumber>(next * kWordBits)}, has_bits)) return false;
  for (; next + kAtOnce <= rows.end / kWordBits; next += kAtOnce) {
    uint64_t common = UINT64_MAX;
    for (size_t index = 0; index < kAtOnce; ++index) common &= words_[next + index];
    if (common != UINT64_MAX) return false;
  }
  return for_each_word({static_cast<RowNumber>(next * kWordBits), rows.end}, has_bits);
}

uint32_t Bitmap::count(RowRange rows) const {
  uint32_t total = 0;
  for_each_word(rows, [&](size_t index, uint64_t bits) {
    total += std::popcount(word(index) & bits);
    return index < words_.size();
  });
  return total;
}

void Bitmap::add(RowRange rows) { add_except(rows, {}); }

void Bitmap::add_except(RowRange rows, const Bitmap& spared) {
  for_each_word(rows, [&](size_t index, uint64_t bits) {
    add_bits(index, bits & ~spared.word(index));
    return true;
  });
}

Bytes Bitmap::pack() const {
  if (count_ == 0) return {};
  const auto size = static_cast<int>(words_.size() * sizeof(uint64_t));
  Bytes packed(LZ4_compressBound(size), 0);
  packed.resize(LZ4_compress_default(reinterpret_cast<const char*>(words_.data()), packed.data(), size,
                                     static_cast<int>(packed.size())));
  return packed;
}

Result<Bitmap> Bitmap::unpack(BytesView packed, uint32_t rows) {
  Bitmap bitmap;
  if (packed.empty()) return bitmap;
  bitmap.words_.resize(rows / kWordBits + 1);
  const int size = LZ4_decompress_safe(packed.data(), reinterpret_cast<char*>(bitmap.words_.data()),
                                       static_cast<int>(packed.size()),
                                       static_cast<int>(bitmap.words_.size() * sizeof(uint64_t)));
  if (size < 0) return Error{Errc::invalid, "malformed bitmap of dead rows"};
  bitmap.words_.resize(size / sizeof(uint64_t));  // LZ4 leaves junk in the room that it does not need.
  bitmap.count_ = bitmap.count({0, rows});
  return bitmap;
}

}  // namespace varde::storage
