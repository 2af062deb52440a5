#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "store/cache/block_cache.h"
#include "store/coded_rows.h"
#include "store/memory/rtree.h"
#include "store/memory/timeline.h"
#include "store/run.h"

namespace varde::storage {

// The run that takes a store's new versions. Searches build its R-trees, a bounded piece each, and look
// through the remainder row by row, and look-ups build its indexes of ids. Searches for coded features keep a
// coded copy of each row that they find. So followers and bulk loads never pay for what nobody reads.
class Memtable final : public Run {
 public:
  Memtable(bool history, std::shared_ptr<BlockCache> cache) : cache_(std::move(cache)) {
    summary_.history = history;
  }

  // Copies the version, whose bytes may be in this table already.
  void add(const Layer& layer, const Version& version);
  // It stays coded, and is expanded each time that it is read plain.
  void add(const Layer& layer, const CodedRow& row, const std::shared_ptr<const Dictionary>& dictionary,
           Timestamp begin);
  // Ends the adding. Until then it has one reader, and so one bitmap of dead rows.
  void freeze() { frozen_ = true; }

  // A layer's rows fill slots in the order of their adding. Both require has(layer).
  [[nodiscard]] size_t slots(const Layer& layer) const { return tables_.at(layer).slots.size(); }
  void visit_slots(const Layer& layer, size_t first, size_t end, const Bitmap& dead,
                   FunctionRef<void(const Row&)> visit) const;
  [[nodiscard]] Row stored_in(const Layer& layer, size_t slot) const;  // It may be coded.
  bool scan(const Bitmap& rows, Search& search) const;                 // Only these, which are of one layer.

  [[nodiscard]] bool on_disk() const override { return false; }
  [[nodiscard]] std::vector<LayerPart> layers(const Bitmap& dead) const override;
  [[nodiscard]] bool has(const Layer& layer) const override { return table_of(layer) != nullptr; }
  [[nodiscard]] std::unique_ptr<Cursor> cursor(const Layer& layer, const Bitmap& dead) const override;
  bool scan(const Layer& layer, Search& search, const Bitmap& dead) const override;
  [[nodiscard]] std::optional<Row> find(const Layer& layer, FeatureId id, Timestamp at,
                                        const Bitmap& dead) const override;
  bool versions_of(const Layer& layer, FeatureId id, const Lifetimes& lifetimes, Form form,
                   const Bitmap& dead, FunctionRef<bool(const Version&)> visit) const override;
  void suggest(const Layer& layer, FeatureId id, const Bitmap& dead,
               FunctionRef<void(RowNumber)> visit) const override;
  [[nodiscard]] Version read(RowNumber row) const;
  [[nodiscard]] std::optional<Version> try_read(RowNumber row) const override { return read(row); }
  [[nodiscard]] std::vector<std::pair<Layer, Outline>> outlines() const override;
  void add_rows_of(const Layer& layer, Bitmap& rows) const override;
  void find_residents(std::span<Side> sides, const Bitmap& dead) const override;

 private:
  class SortedCursor;
  static constexpr uint32_t kNoSlot = UINT32_MAX;

  // In the arena, just before the feature.
  struct Header {
    Timestamp begin, end;
    uint32_t size;
    uint32_t plain_bytes = 0;  // Unless this is zero, it starts a CodedHeader.
  };
  struct CodedHeader {
    Header row;
    uint64_t hash;
    const Dictionary* dictionary;
  };
  struct CodedCopies {
    Coder coder;
    std::vector<const char*> rows;  // Null for one without a copy.
    Arena arena;
    Bytes scratch;
  };
  struct Slot {
    GridBox box;
    FeatureId id;
    RowNumber row;
    Timestamp newest;  // Neither it nor any slot before it began or ended after this.
  };
  struct Table {
    Bounds bounds;
    std::vector<Slot> slots;
    std::vector<GridBox> groups;  // Around each few slots. Rows that come in bulk are mostly neighbours.
    mutable RTree tree;
    mutable size_t indexed = 0;  // This many of the slots have been offered to the tree.
    mutable size_t tested = 0;   // Slots beyond those, by scans since the tree last grew.
    // The slots with one id form a chain, newest first. It covers as many slots as `previous` is long.
    mutable boost::unordered_flat_map<FeatureId, uint32_t, FeatureIdHash> newest;
    mutable std::vector<uint32_t> previous;
    mutable std::map<FeatureId, Timeline>
        timelines;  // Of long chains that find() has met. They cover as much.
  };

  template <class Head>
  static const char* place(Arena& arena, const Head& header, BytesView feature);
  static Row row_at(const char* place, RowNumber number);
  void enter(const Layer& layer, const char* place);
  [[nodiscard]] Version stored(RowNumber row) const { return row_at(rows_[row], row).version; }  // Or coded.
  [[nodiscard]] const Table* table_of(const Layer& layer) const;
  [[nodiscard]] const char* coded_copy(RowNumber row) const;
  // It makes a copy if there is none and `allowance` is not used up, and otherwise gives the row as it is.
  Version read_coded(RowNumber row, size_t& allowance) const;
  void index_ids(const Table& table) const;
  const Timeline& timeline_of(const Table& table, FeatureId id) const;
  // Visits the rows with this id, newest first, until `visit` returns false.
  void for_each_row(const Layer& layer, FeatureId id, const Bitmap& dead,
                    FunctionRef<bool(RowNumber)> visit) const;
  // The first slot that may have such a lifetime, if only a few come after it.
  [[nodiscard]] std::optional<size_t> start_of_recent(const Table& table, const Lifetimes& lifetimes) const;
  bool add_to(Search& search, std::span<RowNumber> rows, const Bitmap& dead, size_t& allowance) const;
  void index_some(const Table& table, const Bitmap& dead) const;

  std::map<Layer, Table> tables_;
  mutable const std::pair<const Layer, Table>* last_scanned_ = nullptr;  // Workspaces make `tables_` deep.
  std::vector<const char*> rows_;
  Arena arena_;
  std::vector<std::shared_ptr<const Dictionary>> dictionaries_;  // Of the rows that came coded.
  std::shared_ptr<BlockCache> cache_;
  mutable std::unique_ptr<CodedCopies> coded_;
  bool frozen_ = false;
  mutable int scans_under_way_ = 0;  // A visitor may scan too, and must not move the nodes under its caller.
};

}  // namespace varde::storage
