#pragma once

#include <boost/container/static_vector.hpp>

#include "store/bitmap.h"
#include "store/bounds.h"

namespace varde::storage {

// A mutable R-tree of row numbers. Nothing outside refers to its nodes, so it may split them at will.
class RTree {
 public:
  // A full leaf sheds its `dead` rows before it splits, so that a hot feature leaves no trail.
  void insert(const Bounds& bounds, RowNumber row, const Bitmap& dead);
  // Visits the rows that the search reaches, until `visit` returns false. `all` is around every row.
  bool scan(const Search& search, const Bounds& all, FunctionRef<bool(RowNumber)> visit) const;

 private:
  static constexpr size_t kFanout = 16;
  static_assert(kFanout <= kMaxFanout);

  struct Node;
  struct Entry {
    Bounds bounds;
    std::unique_ptr<Node> child;  // Null in a leaf.
    RowNumber row = 0;
  };
  struct Node {
    // What a search needs of each entry, in a quarter of the memory. Whoever changes `entries` calls
    // outline().
    std::array<char, BoxColumns::bytes_for(kFanout)> boxes{};
    union Target {
      const Node* child;
      RowNumber row;
    };
    std::array<Target, kFanout> targets{};
    uint32_t count = 0;
    bool leaf = true;

    boost::container::static_vector<Entry, kFanout + 1> entries;  // One too many only until it splits.

    void outline(size_t first = 0, size_t end = kFanout);
  };

  // Returns the new sibling if the node had to split.
  static std::unique_ptr<Node> insert(Node& node, Entry entry, const Bitmap& dead);
  static Entry& choose_subtree(Node& branch, const GridBox& box);
  static std::unique_ptr<Node> split(Node& node);
  static Entry entry_for(std::unique_ptr<Node> node);
  static bool scan(const Node& node, const Search& search, const Bounds& all,
                   FunctionRef<bool(RowNumber)> visit);

  std::unique_ptr<Node> root_;
};

}  // namespace varde::storage
