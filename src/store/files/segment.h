#pragma once

#include "store/cache/block_cache.h"
#include "store/cache/recipe.h"
#include "store/files/coded_leaf.h"
#include "store/files/id_table.h"

namespace varde::storage {

// A run in an immutable file of packed R-trees. It reads nothing until it is used, and throws Damaged for
// a block that cannot be read or fails its checksum. Destroy it on the host's thread.
//
// The cache may hold a coded leaf in either form or both, as searches have asked for it.
class Segment final : public Run, public std::enable_shared_from_this<Segment> {
 public:
  Segment(FileHandle file, const RunSummary& summary, std::shared_ptr<BlockCache> cache);
  // Of a file that has just been written.
  Segment(FileHandle file, const RunSummary& summary, std::shared_ptr<BlockCache> cache,
          const Directory& directory);
  Segment(const Segment&) = delete;
  Segment& operator=(const Segment&) = delete;
  ~Segment() override;

  [[nodiscard]] const FileHandle& file() const { return file_; }
  // Whether it has its directory. During the attempt of a PatientRead, one that has not seems empty.
  [[nodiscard]] bool is_open() const { return is_open_; }
  [[nodiscard]] bool try_to_open() const;

  // For a Fetch.
  void open(const Directory& directory) const;
  void note_read(bool was_cached) const;
  void note_damage(const Damaged& damage) const { damage_ = std::make_unique<Damaged>(damage); }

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
  [[nodiscard]] std::optional<Version> try_read(RowNumber row) const override;
  [[nodiscard]] std::vector<std::pair<Layer, Outline>> outlines() const override;
  void add_rows_of(const Layer& layer, Bitmap& rows) const override;
  void find_residents(std::span<Side> sides, const Bitmap& dead) const override;
  [[nodiscard]] uint64_t estimate(const Layer& layer, const GridBox& area, const Bitmap& dead) const;

 private:
  class LeafCursor;
  struct FilterPage {
    Extent extent;
    Block* cached = nullptr;
  };
  struct OpenTree : Tree {
    bool coded = false;
    std::array<Block*, 2> cached_root{};
    Block* cached_id_root = nullptr;
    IdTable ids;  // Not of history, where an id has many rows.
    std::vector<FilterPage> filter;
  };
  // A node of an R-tree, cached or not.
  struct Node {
    const Child* entry;
    Block** slots;  // One for a branch, and one for each Form of a leaf.
    Block* parent;  // Which has them, unless this is the root.
    RowRange rows;
    uint32_t height;
    bool coded;

    static Node root_of(OpenTree& tree) {
      return {&tree.root, tree.cached_root.data(), nullptr, tree.rows(), tree.height, tree.coded};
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
  // Likewise of an index of ids.
  struct IdNode {
    const IdChild* entry;
    Block** slot;
    Block* parent;
    uint32_t height;

    static IdNode root_of(OpenTree& tree) {
      return {&tree.id_root, &tree.cached_id_root, nullptr, tree.id_height};
    }
    [[nodiscard]] IdNode child(Block& branch, size_t index) const;
    [[nodiscard]] Recipe recipe() const;
  };

  [[nodiscard]] std::span<OpenTree> trees() const;
  [[nodiscard]] OpenTree* tree_of(const Layer& layer) const;
  [[nodiscard]] const Dictionary& dictionary_of(RowNumber row) const;
  [[nodiscard]] LeafShape shape_of(RowRange rows) const { return {rows.size(), summary_.history}; }
  [[nodiscard]] Recipe recipe_of(const Node& node, Form form) const;
  void miss(Block* parent, Block** slot, const Recipe& recipe, size_t rows) const;
  void keep(Block*& slot, const Recipe& recipe, const Stretch& stretch) const;
  // These seven come back empty only during the attempt of a PatientRead. `rows` is for its note_miss().
  [[nodiscard]] std::optional<Stretch> read_here(Extent first, Extent last) const;
  Block* load(Block* parent, Block*& slot, const Recipe& recipe, size_t rows) const;
  [[nodiscard]] Block* load_ids(const IdNode& node) const;
  [[nodiscard]] Block* load_branch(const Node& node, const Search* search = nullptr) const;
  [[nodiscard]] std::optional<CachedLeaf> load_leaf(const Node& node, Form form) const;
  [[nodiscard]] std::optional<CachedLeaf> load_cheapest(const Node& node) const;  // For a few of its rows.
  // The leaf that holds the row, or the first node on the way to it that has nothing of `lifetimes`.
  [[nodiscard]] std::optional<Node> locate(OpenTree& tree, RowNumber row, const Lifetimes& lifetimes) const;
  [[nodiscard]] OpenTree& tree_with(RowNumber row) const;
  [[nodiscard]] bool passes_filter(OpenTree& tree, IdKey key) const;  // False after a miss too.
  // Visits the rows that may have this id, until `visit` returns false or a block is missing.
  // It may skip the rows below `from`, which a visit may raise.
  void for_each_candidate(OpenTree& tree, FeatureId id, const Bitmap& dead,
                          FunctionRef<bool(RowNumber)> visit, const RowNumber& from = 0) const;
  template <class Visit>
  void for_each_row(const Layer& layer, FeatureId id, const Lifetimes& lifetimes, const Bitmap& dead,
                    Visit visit) const;
  [[nodiscard]] Version plain(Version version) const;
  void load_branches(const Node& parent, Block& branch) const;
  void load_leaves(const Node& parent, Block& branch, const Search& search, const Bitmap& dead) const;

  // `around` is the node's own bounds, or an ancestor's.
  bool scan(const Node& node, const Bounds& around, Search& search, const Bitmap& dead) const;
  bool scan_leaf(const Node& node, const Bounds& around, Search& search, const Bitmap& dead) const;
  // Visits the id entries from `first` on, a leaf at a time, until `visit` returns false.
  bool scan_ids(const IdNode& node, IdKey first, FunctionRef<bool(std::span<const IdEntry>)> visit) const;
  void find_at_home(const IdNode& node, Side& side) const;
  void find_covering(const Node& node, Side& side, const Bitmap& dead) const;
  [[nodiscard]] uint64_t estimate(const Node& node, const GridBox& area, const Bitmap& dead) const;

  FileHandle file_;
  std::shared_ptr<BlockCache> cache_;
  mutable bool is_open_ = false;
  mutable int warmth_;                   // While it is positive, the operating system probably has the file.
  mutable std::vector<OpenTree> trees_;  // Once it is open, this never moves.
  mutable std::map<RowNumber, Dictionary, std::greater<>> dictionaries_;
  mutable Bytes outlines_;                   // Encoded.
  mutable std::unique_ptr<Damaged> damage_;  // That a Fetch has found, and nobody has been told of.
};

// Null for a memtable.
inline const Segment* segment_of(const Part& part) { return dynamic_cast<const Segment*>(part.run.get()); }

}  // namespace varde::storage
