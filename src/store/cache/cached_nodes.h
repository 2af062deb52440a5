// The nodes of an R-tree as the block cache holds them. What a search needs of every entry comes first, so
// that it reads the rest only of those that it finds.
#pragma once

#include "store/cache/box_columns.h"
#include "store/files/segment_format.h"

namespace varde::storage {

// Its children's boxes, their end rows, and then the branch as it is in the file.
class CachedBranch {
 public:
  CachedBranch(const char* block, size_t children) : block_(block), children_(children) {}

  static size_t head_bytes(size_t children) {
    return BoxColumns::bytes_for(children) + (children + 1) / 2 * 2 * sizeof(RowNumber);
  }
  static void unpack(BytesView branch, char* into);

  [[nodiscard]] BoxColumns boxes() const { return {block_, children_}; }
  [[nodiscard]] std::span<const RowNumber> end_rows() const {
    return {reinterpret_cast<const RowNumber*>(block_ + BoxColumns::bytes_for(children_)), children_};
  }
  [[nodiscard]] std::span<const Child> entries() const {
    return {reinterpret_cast<const Child*>(block_ + head_bytes(children_)), children_};
  }

 private:
  const char* block_;
  size_t children_;
};

struct LeafShape {
  uint32_t rows = 0;
  bool history = false;

  [[nodiscard]] size_t added_bytes() const { return BoxColumns::bytes_for(rows) + rows * sizeof(uint64_t); }
  // Of all that comes before the features.
  [[nodiscard]] size_t head_bytes() const {
    return added_bytes() + rows * (sizeof(uint32_t) + (history ? 2 : 1) * sizeof(Timestamp));
  }
};

// Its rows' boxes, their hashes, and then a Leaf. With a dictionary, the features are coded.
class CachedLeaf {
 public:
  CachedLeaf(const char* block, LeafShape shape, const Dictionary* dictionary = nullptr)
      : boxes_(block, shape.rows),
        hashes_(block + BoxColumns::bytes_for(shape.rows)),
        leaf_(block + shape.added_bytes(), shape.rows, shape.history),
        shape_(shape),
        dictionary_(dictionary) {}

  // From a plain leaf on the disk.
  static void unpack(BytesView packed, LeafShape shape, char* into);

  [[nodiscard]] BoxColumns boxes() const { return boxes_; }
  // A bit for each row with one of these lifetimes.
  [[nodiscard]] uint32_t admitted(const Lifetimes& lifetimes) const {
    const auto [rows, history] = shape_;
    const char* begins = hashes_ + rows * (sizeof(uint64_t) + sizeof(uint32_t));
    const uint32_t begun = times_within(begins, rows, lifetimes.begun_after, lifetimes.begun_by);
    if (!history) return lifetimes.ended_after < kForever && lifetimes.ended_by == kForever ? begun : 0;
    return begun &
           times_within(begins + rows * sizeof(Timestamp), rows, lifetimes.ended_after, lifetimes.ended_by);
  }
  [[nodiscard]] Version version(size_t index) const {
    Version version = leaf_.version(index);
    version.hash = load_fixed<uint64_t>(hashes_ + index * sizeof(uint64_t));
    version.dictionary = dictionary_;
    return version;
  }

  // Fills one row by row.
  class Builder {
   public:
    Builder(char* block, LeafShape shape) : block_(block), shape_(shape), next_(block + shape.head_bytes()) {}
    [[nodiscard]] char* next() const { return next_; }
    // Of the feature that has been written from next() to `end`.
    void add(char* end, const GridBox& box, Timestamp begin, Timestamp ended, uint64_t hash);

   private:
    char* block_;
    LeafShape shape_;
    char* next_;
    size_t index_ = 0;
  };

 private:
  BoxColumns boxes_;
  const char* hashes_;
  Leaf leaf_;
  LeafShape shape_;
  const Dictionary* dictionary_;
};

}  // namespace varde::storage
