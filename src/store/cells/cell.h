// A copy of all that one collection has in one square of the map, laid out for searching. It has no pointer
// into the store, so once nobody changes it, any thread may read it, and free it.
#pragma once

#include <atomic>
#include <boost/container/static_vector.hpp>

#include "store/cache/box_columns.h"
#include "store/store.h"

namespace varde::storage {

// One of the squares that the Z curve visits without leaving.
struct Square {
  static constexpr uint32_t kWholeMapSide = kGridMax + 1;
  uint32_t x = 0, y = 0, side = kWholeMapSide;

  [[nodiscard]] GridBox box() const { return {x, y, x + (side - 1), y + (side - 1)}; }
  // In the order of the curve.
  [[nodiscard]] Square quarter(size_t which) const {
    const uint32_t half = side / 2;
    return {x + (which % 2 == 1 ? half : 0), y + (which / 2 == 1 ? half : 0), half};
  }
  [[nodiscard]] size_t quarter_at(uint32_t at_x, uint32_t at_y) const {
    return (at_x >= x + side / 2 ? 1 : 0) + (at_y >= y + side / 2 ? 2 : 0);
  }
  bool operator==(const Square&) const = default;
};

// The memory of a host's cells. It counts until the last thread has let go.
using CellBytes = std::shared_ptr<std::atomic<int64_t>>;

class CountedBytes {
 public:
  CountedBytes(CellBytes total, size_t bytes)
      : total_(std::move(total)), bytes_(static_cast<int64_t>(bytes * 11 / 10)) {  // Allocators round up.
    total_->fetch_add(bytes_, std::memory_order_relaxed);
  }
  CountedBytes(const CountedBytes&) = delete;
  CountedBytes& operator=(const CountedBytes&) = delete;
  ~CountedBytes() { total_->fetch_sub(bytes_, std::memory_order_relaxed); }

 private:
  CellBytes total_;
  int64_t bytes_;
};

// A dictionary that cells share. Any thread may read that, and the one that made it may code with it.
class Codebook {
 public:
  Codebook(const Dictionary& dictionary, CellBytes total)
      : coder_(dictionary),
        counted_(std::move(total), sizeof(Codebook) + sizeof dictionary + dictionary.texts().size()) {}

  [[nodiscard]] const Dictionary& dictionary() const { return coder_.dictionaries().back(); }
  void code(Feature plain, Bytes& out) { coder_.code(plain, out); }

 private:
  Coder coder_;
  CountedBytes counted_;
};

// A coded feature follows it in memory.
struct CellRow {
  const Dictionary* dictionary;
  uint64_t hash;  // Of the plain feature.
  Timestamp begin;
  size_t size;

  [[nodiscard]] Feature feature() const { return Feature({reinterpret_cast<const char*>(this + 1), size}); }
};

// Rows that were coded together, one after the other. They never change, and cells share them.
class Slab {
 public:
  // Rows that were coded with another dictionary, or with none, are coded anew.
  Slab(std::span<const Version> versions, std::shared_ptr<Codebook> codebook, CellBytes total);

  [[nodiscard]] const CellRow* first() const { return reinterpret_cast<const CellRow*>(bytes_.data()); }
  [[nodiscard]] static const CellRow* after(const CellRow* row);

 private:
  std::shared_ptr<Codebook> codebook_;
  Bytes bytes_;
  CountedBytes counted_;
};

// Gathers what a search finds in cells, and hands it over in batches. The rows' cache misses overlap.
class Findings {
 public:
  Findings(size_t batch, FunctionRef<bool(const VersionBatch&)> visit);
  bool hand_over();  // False if the visitor has stopped the search.

 private:
  friend class Cell;
  size_t batch_, count_ = 0, count_on_edge_ = 0;
  FunctionRef<bool(const VersionBatch&)> visit_;
  std::array<const CellRow*, VersionBatch::kMost> rows_;
  std::array<Timestamp, VersionBatch::kMost> ends_;
  std::array<uint8_t, VersionBatch::kMost> on_edge_;
};

// Invariant: it has every version whose box touches its square, and that has not ended by since().
class Cell {
 public:
  static constexpr size_t kMostBuiltRows = 384, kMostAddedRows = 64;

  // It has room for so many `rows`, and no more than kMostAddedRows should be added later.
  Cell(Square square, Timestamp since, size_t rows, std::shared_ptr<Codebook> codebook,
       const CellBytes& total);
  Cell(const Cell& other, const CellBytes& total);

  [[nodiscard]] Timestamp since() const { return since_; }
  [[nodiscard]] const std::shared_ptr<Codebook>& codebook() const { return codebook_; }

  // Rows that lie near each other should be added one after the other.
  void add(const CellRow* row, Timestamp end);
  void keep(std::shared_ptr<const Slab> slab) { slabs_.push_back(std::move(slab)); }
  [[nodiscard]] bool is_full() const { return rows_ == most_rows_; }
  bool end(FeatureId id, const GridBox& box, Timestamp at);  // False if it has no such live row.

  // Finds the versions of that time whose part of the area has its lowest corner here. So of all the cells
  // that an area touches, one finds each. It may skip those that are wholly below the key `from`.
  bool scan(const GridBox& area, Timestamp at, Key from, Findings& findings) const;
  void expect_scan(const GridBox& area) const;  // Starts to fetch what it will read first.

  // Whether any thread has scanned it since the last call.
  [[nodiscard]] bool take_use() const { return take(kSinceSweep); }
  // Counts a change, and returns how many it has had since it was last scanned.
  int count_change() { return unread_changes_ = take(kSinceChange) ? 1 : unread_changes_ + 1; }

  uint64_t edition = 0;  // See Atlas.

 private:
  static constexpr size_t kGroupRows = 32, kMostGroups = (kMostBuiltRows + kMostAddedRows) / kGroupRows;

  static constexpr uint8_t kSinceSweep = 1, kSinceChange = 2, kJustUsed = kSinceSweep | kSinceChange;

  // Masks have a bit for each row.
  struct Group {
    uint32_t count = 0, live = 0;
    uint32_t from_the_left = 0, from_below = 0;  // Those that begin outside the square.
    Timestamp newest = kNever;                   // No row began or ended after this.
    std::array<char, BoxColumns::bytes_for(kGroupRows)> columns{};
    std::array<const CellRow*, kGroupRows> rows{};

    [[nodiscard]] BoxColumns boxes() const { return {columns.data(), count}; }
  };
  struct Ending {
    const CellRow* row;
    Timestamp at;
  };

  [[nodiscard]] bool take(uint8_t use) const {
    return (uses_.fetch_and(~use, std::memory_order_relaxed) & use) != 0;
  }
  [[nodiscard]] uint32_t groups_touching(const GridBox& area) const;
  [[nodiscard]] BoxColumns bounds() const { return {bounds_.data(), groups_.size()}; }
  [[nodiscard]] Timestamp end_of(const CellRow* ended) const;
  void find_in(const Group& group, const GridBox& area, Timestamp at, Findings& findings) const;

  Square square_;
  mutable std::atomic<uint8_t> uses_ = kJustUsed;
  int unread_changes_ = 0;
  Timestamp since_;
  std::vector<Group> groups_;
  std::array<char, BoxColumns::bytes_for(kMostGroups)> bounds_{};  // Of each group, within the square.
  size_t rows_ = 0, most_rows_;
  std::vector<Ending> endings_;
  std::vector<std::shared_ptr<const Slab>> slabs_;
  std::shared_ptr<Codebook> codebook_;  // For added rows.
  CountedBytes counted_;
};

}  // namespace varde::storage
