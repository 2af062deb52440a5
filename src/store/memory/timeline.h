// The ended versions of one feature that has many, by their times. Without it, looking at each of them in
// turn would take the square of their number.
#pragma once

#include <map>

#include "store/run.h"

namespace varde::storage {

class Timeline {
 public:
  static constexpr size_t kBytesPerRow = 64;

  void add(const Version& version, RowNumber row) {
    const auto next = rows_.lower_bound(version.end);
    overlaps_ |= next != rows_.begin() && std::prev(next)->second.end > version.begin;
    if (version.begin < version.end) rows_.emplace_hint(next, version.begin, Entry{version.end, row});
  }

  // Then it cannot tell. A merge of shards may leave a dead row beside a shorter copy of it.
  [[nodiscard]] bool overlaps() const { return overlaps_; }
  // The row may be dead.
  [[nodiscard]] std::optional<RowNumber> row_at(Timestamp at) const {
    const auto next = rows_.upper_bound(at);
    if (next == rows_.begin() || std::prev(next)->second.end <= at) return std::nullopt;
    return std::prev(next)->second.row;
  }

 private:
  struct Entry {
    Timestamp end;
    RowNumber row;
  };
  std::map<Timestamp, Entry> rows_;  // By their beginnings.
  bool overlaps_ = false;
};

}  // namespace varde::storage
