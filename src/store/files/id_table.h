#pragma once

#include "store/cache/block_cache.h"
#include "store/files/segment_format.h"

namespace varde::storage {

// A hash table of one tree's ids, which finds a row in one cache miss where the file's index takes six or
// more. It is a block of the cache. Once look-ups have been frequent enough to pay for it, each builds a
// piece from the index, and never waits for the disk to do so.
class IdTable {
 public:
  // Counts a look-up, and says whether the table can answer it. The table must not move after this.
  bool prepare(const Tree& tree, const File& file, BlockCache& cache);
  // Visits the rows that have this key, and seldom another, until `visit` returns false.
  void for_each_candidate(const Tree& tree, IdKey key, FunctionRef<bool(RowNumber)> visit) const;

  [[nodiscard]] Block* block() const { return block_; }

 private:
  struct Subtree {
    Extent extent;
    uint32_t height;
  };
  void build_some(const Tree& tree, const File& file, BlockCache& cache);

  Block* block_ = nullptr;
  uint32_t look_ups_ = 0;        // Without a block.
  uint32_t cleared_ = 0;         // Bytes of the block.
  std::vector<Subtree> unread_;  // Of the index. The next is last.
  bool crowded_ = false;         // Its ids collide as if they were chosen to, so it stays with the index.
};

}  // namespace varde::storage
