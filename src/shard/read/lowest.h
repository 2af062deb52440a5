#pragma once

#include "map/feature/compact_block.h"
#include "map/feature/predicate.h"
#include "store/memory/arena.h"

namespace varde {

// Keeps the `limit` + 1 lowest matches of those offered, or one more than fill `bytes`, and narrows keys() so
// that scans skip the rest. While all of the area is in range and the rows are few, it needs no positions,
// and leaves rows in their blocks.
class Lowest {
 public:
  Lowest(const Predicate& read, Position from, Key end, size_t limit, size_t bytes);

  [[nodiscard]] const KeyRange& keys() const { return keys_; }
  [[nodiscard]] size_t batch() const { return 2 * keep_; }  // By their number, no fewer rows narrow keys().
  void offer(const VersionBatch& found);

  [[nodiscard]] size_t size() const { return rows_.size() + in_blocks_.count; }
  [[nodiscard]] bool fits() const { return size() < keep_ && offered_bytes_ < bytes_; }
  // After either of these, rows() has them all.
  void sort();
  void take_out_of_blocks();

  struct InBlocks {
    std::vector<BlockRows> blocks;
    size_t count = 0, bytes = 0;
    uint64_t hashes = 0;  // Their sum.
  };
  [[nodiscard]] const InBlocks& in_blocks() const { return in_blocks_; }
  [[nodiscard]] std::span<const Version> rows() const { return rows_; }
  [[nodiscard]] Position highest() const;  // Zero if it has needed no positions.

 private:
  struct Place {
    Key key;
    size_t row;
  };
  [[nodiscard]] auto by_position() const;
  void place_new_rows();  // Drops those that are out of range.
  void sort_places();
  void keep_first(size_t count);  // Of the places. It puts the rows in their order.
  void trim();
  void trim_to_bytes();

  const Predicate& read_;
  Position from_;
  KeyRange keys_;
  size_t keep_, bytes_;
  bool placed_;
  size_t offered_bytes_ = 0;
  size_t trimmed_at_ = 0, trimmed_to_ = 0;  // Bytes offered and rows kept, as of the last trim_to_bytes().
  InBlocks in_blocks_;
  storage::Arena features_;  // That have been taken out of blocks.
  std::vector<Version> rows_, spare_;
  std::vector<Place> places_;  // One for each row, once they are placed.
};

}  // namespace varde
