#pragma once

#include "store/cache/block_cache.h"
#include "store/files/coded_leaf.h"
#include "store/files/id_table.h"

namespace varde::storage {

// A run in an immutable file of packed R-trees. It reads nothing until it is used, and throws Damaged for
// a block that cannot be read or fails its checksum. Destroy it on the host's thread.
//
// The cache may hold a coded leaf in either form or both, as searches have asked for it.
class Segment final : public Run {
 public:
  Segment(FileHandle file, const RunSummary& summary, std::shared_ptr<BlockCache> cache);
  Segment(const Segment&) = delete;
  Segment& operator=(const Segment&) = delete;
  ~Segment() override;

  [[nodiscard]] const FileHandle& file() const { return file_; }

  [[nodiscard]] bool on_disk() const override { return true; }
  [[nodiscard]] std::vector<LayerPart> layers(const Bitmap& dead) const override;
  [[nodiscard]] bool has(const Layer& layer) const override { return tree_of(layer) != nullptr; }
  [[nodiscard]] std::unique_ptr<Cursor> cursor(const Layer& layer, const Bitmap& dead) const override;
  bool scan(const Layer& layer, Search& search, const Bitmap& dead) const override;
  [[nodiscard]] std::optional<Row> find(const Layer& layer, FeatureId id, Timestamp at,
                                        const Bitmap& dead) const override;
  bool versions_of(const Layer& layer, FeatureId id, const Lifetimes& lifetimes, Form form,
                   const Bitmap& dead, FunctionRef<bool(const Version&)> visit) const override;
  void suggest(const Layer& layer, FeatureId id, const Bitmap& dead,
               FunctionRef<void(RowNumber)> visit) const override;
  [[nodiscard]] Version read(RowNumber row) const override;
  [[nodiscard]] std::vector<std::pair<Layer, Outline>> outlines() const override;
  void add_rows_of(const Layer& layer, Bitmap& rows) const override;
  void find_residents(std::span<Side> sides, const Bitmap& dead) const override;

 private:
  class LeafCursor;
  struct OpenTree : Tree {
    bool coded = false;
    std::array<Block*, 2> cached_root{};
    Block* cached_id_root = nullptr;
    IdTable ids;  // Not of history, where an id has many rows.
  };
  // A node of an R-tree, cached or not.
  struct Node {
    const Child* entry;
    Block** slots;  // One for a branch, and one for each Form of a leaf.
    RowRange rows;
    uint32_t height;
    bool coded;

    static Node root_of(OpenTree& tree) {
      return {&tree.root, tree.cached_root.data(), tree.rows(), tree.height, tree.coded};
    }
    [[nodiscard]] Block*& slot(Form form) const {
      return slots[height == 0 && coded && form == Form::coded ? 1 : 0];
    }
    // Whether it can be had in this form without reading.
    [[nodiscard]] bool at_hand(Form form) const {
      return slot(form) != nullptr || slot(Form::coded) != nullptr;
    }
    [[nodiscard]] size_t slots_per_child() const { return height == 1 && coded ? 2 : 1; }
    [[nodiscard]] CachedBranch view(Block& branch) const {
      return {branch.data(), branch.child_count >> (slots_per_child() - 1)};
    }
    [[nodiscard]] Node child(Block& branch, size_t index) const;
  };

  [[nodiscard]] std::span<OpenTree> trees() const;
  [[nodiscard]] OpenTree* tree_of(const Layer& layer) const;
  [[nodiscard]] const Dictionary& dictionary_of(RowNumber row) const;
  [[nodiscard]] LeafShape shape_of(RowRange rows) const { return {rows.size(), summary_.history}; }
  // These six come back empty only during the attempt of a PatientRead.
  [[nodiscard]] std::optional<Stretch> fetch(Extent first, Extent last, size_t rows) const;
  [[nodiscard]] Block* load_ids(Block*& slot, Extent extent, uint32_t child_count) const;
  [[nodiscard]] Block* load_branch(const Node& node) const;
  [[nodiscard]] std::optional<CachedLeaf> load_leaf(const Node& node, Form form) const;
  [[nodiscard]] std::optional<CachedLeaf> load_cheapest(const Node& node) const;  // For a few of its rows.
  // The leaf that holds the row, or the first node on the way to it that has nothing of `lifetimes`.
  [[nodiscard]] std::optional<Node> locate(OpenTree& tree, RowNumber row, const Lifetimes& lifetimes) const;
  [[nodiscard]] OpenTree& tree_with(RowNumber row) const;
  // Visits the rows that may have this id, until `visit` returns false or a block is missing.
  // It may skip the rows below `from`, which a visit may raise.
  void for_each_candidate(OpenTree& tree, FeatureId id, const Bitmap& dead,
                          FunctionRef<bool(RowNumber)> visit, const RowNumber& from = 0) const;
  template <class Visit>
  void for_each_row(const Layer& layer, FeatureId id, const Lifetimes& lifetimes, const Bitmap& dead,
                    Visit visit) const;
  [[nodiscard]] Version plain(Version version) const;
  void cache_leaf(const Node& node, Form form, BytesView packed) const;
  void cache_expanded(const Node& node, BytesView coded) const;
  void load_leaves(const Node& parent, Block& branch, const Search& search, const Bitmap& dead) const;

  // `around` is the node's own bounds, or an ancestor's.
  bool scan(const Node& node, const Bounds& around, Search& search, const Bitmap& dead) const;
  bool scan_leaf(const Node& node, const Bounds& around, Search& search, const Bitmap& dead) const;
  // Visits the id entries from `first` on, a leaf at a time, until `visit` returns false.
  bool scan_ids(const IdChild& entry, Block*& slot, uint32_t height, IdKey first,
                FunctionRef<bool(std::span<const IdEntry>)> visit) const;
  void find_at_home(std::span<const IdChild> siblings, uint32_t height, Side& side) const;
  void find_covering(const Node& node, Side& side, const Bitmap& dead) const;

  FileHandle file_;
  std::shared_ptr<BlockCache> cache_;
  mutable std::vector<OpenTree> trees_;  // Empty until first used; then it never moves.
  mutable std::map<RowNumber, Dictionary, std::greater<>> dictionaries_;  // Likewise.
};

// Null for a memtable.
inline const Segment* segment_of(const Part& part) { return dynamic_cast<const Segment*>(part.run.get()); }

}  // namespace varde::storage
