#pragma once

#include "store/bitmap.h"
#include "store/bounds.h"
#include "store/cache/box_columns.h"

namespace varde::storage {

class Search;

// A mutable R-tree of row numbers. Nothing outside refers to its nodes, so it may split them at will.
class RTree {
 public:
  // A full leaf sheds its `dead` rows before it splits, so that a hot feature leaves no trail.
  void insert(const Bounds& bounds, RowNumber row, const Bitmap& dead);
  // Visits the rows that the search reaches, until `visit` returns false. `all` is around every row.
  bool scan(const Search& search, const Bounds& all, FunctionRef<bool(RowNumber)> visit) const;

 private:
  static constexpr size_t kFanout = kMaxFanout;

  struct Node;
  union Target {
    Node* child;
    RowNumber row;  // In a leaf.
  };
  // A search of the present reads only what comes before the bounds.
  struct Node {
    uint32_t count = 0;
    std::array<char, BoxColumns::bytes_for(kFanout)> columns{};
    std::array<Target, kFanout> targets{};
    std::array<Bounds, kFanout> bounds;

    [[nodiscard]] BoxColumns boxes() const { return {columns.data(), count}; }
    [[nodiscard]] Bounds around() const;
    void set(size_t index, const Bounds& own, Target target);
    void add(const Bounds& own, Target target) { set(count++, own, target); }
    void shed(const Bitmap& dead);
  };

  Node& new_node() { return *nodes_.emplace_back(std::make_unique<Node>()); }
  // Returns the new sibling if the node had to split.
  Node* insert(Node& node, uint32_t height, const Bounds& bounds, RowNumber row, const Bitmap& dead);
  Node* split(Node& node);
  static bool scan(const Node& node, uint32_t height, const Search& search, const Bounds& around,
                   FunctionRef<bool(RowNumber)> visit);

  std::vector<std::unique_ptr<Node>> nodes_;  // None is empty or full.
  Node* root_ = nullptr;
  uint32_t height_ = 0;  // The levels of branches.
};

}  // namespace varde::storage
