#pragma once

#include "map/feature/predicate.h"
#include "map/feature/version.h"

namespace varde {

// Keeps the `limit` + 1 lowest matches of those offered, or one more than fill `bytes`, and narrows keys() so
// that scans skip the rest. While all of the area is in range and the rows are few, it needs no positions.
class Lowest {
 public:
  Lowest(const Predicate& read, Position from, Key end, size_t limit, size_t bytes);

  [[nodiscard]] const KeyRange& keys() const { return keys_; }
  [[nodiscard]] size_t batch() const { return 2 * keep_; }  // By their number, no fewer rows narrow keys().
  void offer(const VersionBatch& found);

  [[nodiscard]] bool fits() const { return rows_.size() < keep_ && offered_bytes_ < bytes_; }
  [[nodiscard]] size_t offered_bytes() const { return offered_bytes_; }
  void sort();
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
  std::vector<Version> rows_, spare_;
  std::vector<Place> places_;  // One for each row, once they are placed.
};

}  // namespace varde
