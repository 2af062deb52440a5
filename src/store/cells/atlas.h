// The cells of one collection in one store, as a quadtree with gaps. A gap says nothing about its square.
//
// The tree is one small array, which share() copies. A cell that has been shared never changes again: a copy
// takes its place, and it is freed once the last who may see it has let go.
#pragma once

#include "store/cells/cell.h"

namespace varde::storage {

// The root comes first. The four quarters of a divided square lie side by side.
class QuadTree {
 public:
  class Link {
   public:
    Link() = default;  // A gap.
    explicit Link(Cell* cell) : bits_(reinterpret_cast<uintptr_t>(cell)) {}
    explicit Link(size_t first_quarter) : bits_(first_quarter << 1 | 1) {}

    [[nodiscard]] bool is_gap() const { return bits_ == 0; }
    [[nodiscard]] bool is_divided() const { return (bits_ & 1) != 0; }
    [[nodiscard]] size_t first_quarter() const { return bits_ >> 1; }
    [[nodiscard]] Cell* cell() const {
      return is_divided() ? nullptr : reinterpret_cast<Cell*>(bits_);  // NOLINT(performance-no-int-to-ptr)
    }

   private:
    uintptr_t bits_ = 0;
  };

  // Visits the cells and gaps that a box on the map touches, along the curve, until `visit` returns false.
  bool for_each_touching(const GridBox& box, FunctionRef<bool(size_t place, Square)> visit, size_t place = 0,
                         Square square = {}) const;

  std::vector<Link> links{1};
};

// The cells for one search, which has the same answer from them as from the store.
class CellSearch {
 public:
  static constexpr size_t kMostSquares = 64;

  // Of the versions of a time, whose part of the area begins below the key `end`.
  CellSearch(const QuadTree& tree, const GridBox& area, Timestamp at, Key end);

  [[nodiscard]] bool is_whole() const { return is_possible_ && gaps_.empty(); }
  // Those that keep it from being whole, or none if something else does.
  [[nodiscard]] std::span<const Square> gaps() const {
    return {gaps_.data(), is_possible_ ? gaps_.size() : 0};
  }
  // As Store::scan_in_batches() for coded rows. Requires is_whole().
  void scan(const KeyRange& keys, size_t batch, FunctionRef<bool(const VersionBatch&)> visit) const;

 private:
  struct Stop {
    const Cell* cell;
    Key first;
  };

  GridBox area_;
  Timestamp at_;
  bool is_possible_ = false;
  boost::container::static_vector<Stop, kMostSquares> stops_;
  boost::container::static_vector<Square, kMostSquares> gaps_;
};

class Atlas {
 public:
  explicit Atlas(CellBytes total) : total_(std::move(total)) {}
  Atlas(const Atlas&) = delete;
  Atlas& operator=(const Atlas&) = delete;
  ~Atlas();

  [[nodiscard]] const QuadTree& tree() const { return tree_; }
  [[nodiscard]] bool is_empty() const { return tree_.links.front().is_gap(); }
  std::shared_ptr<const QuadTree> share();  // Any thread may search it, for as long as it likes.

  // These two require a gap. The first makes four of it.
  void divide(Square gap);
  void fill(Square gap, std::unique_ptr<Cell> cell);
  // Calls `change` for each cell that the box touches. Where it returns false, a gap is left.
  void change(const GridBox& box, FunctionRef<bool(Cell&)> change);
  void drop_unused();  // The cells that nobody has scanned since the last call.
  void prune();        // Forgets the divisions that have only gaps.
  void let_go();       // Of what only shared trees still need.

 private:
  using Link = QuadTree::Link;
  // What was replaced after some tree was shared. Earlier trees may see that too.
  struct Retired {
    std::vector<std::unique_ptr<Cell>> cells;
    std::shared_ptr<Retired> later;
  };

  Link& link_to(Square gap);
  void replace(Link& link, Link by);
  void count_tree();

  CellBytes total_;
  QuadTree tree_;
  std::optional<CountedBytes> counted_;
  uint64_t edition_ = 0;  // Cells of earlier ones have been shared.
  std::shared_ptr<Retired> retired_;
  std::shared_ptr<const QuadTree> shared_;  // Until the next change.
};

}  // namespace varde::storage
