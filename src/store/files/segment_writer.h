#pragma once

#include "store/files/coded_leaf.h"
#include "store/summary/examples.h"

namespace varde::storage {

// Packs rows into a segment file as they come, keeping about 20 bytes of memory for each. Any thread.
class SegmentWriter {
 public:
  // `expected_rows` only spaces the outlines. Nodes of `format` can read the file.
  SegmentWriter(File& file, bool history, uint64_t expected_rows, Format format = kFirstFormat);

  // Rows come by layer, and then by packing_key(). Returns the row's number. A version of Kind::features may
  // be coded, if its plain size comes with it and its dictionary outlives the writer.
  RowNumber add(const Layer& layer, const Version& version, uint32_t plain_bytes = 0);
  // After a failed write, further rows are wasted and finish() returns the error.
  [[nodiscard]] bool failed() const { return !status_; }
  // Syncs the file.
  Result<RunSummary> finish();
  [[nodiscard]] const Directory& directory() const { return directory_; }  // After that.

 private:
  void add_coded(const Version& version, size_t plain_bytes);
  void add_plain(const Version& version);
  void begin_tree(const Layer& layer);
  void finish_leaf();
  void finish_tree();
  Extent write_block(BytesView block);
  void drain();

  File& file_;
  Status status_ = Done{};
  Bytes buffer_;
  uint64_t written_ = 0;

  RunSummary summary_;
  Directory directory_;
  uint64_t outline_stride_;
  Format format_;

  std::optional<Tree> tree_;  // The one under way, with its leaves and ids.
  std::vector<Child> leaves_;
  std::vector<IdEntry> ids_;
  uint64_t tree_offset_ = 0;
  std::optional<Examples> examples_;

  Bounds leaf_bounds_;  // The leaf under way.
  uint32_t leaf_rows_ = 0;
  Coder coder_;
  std::vector<RowNumber> dictionary_starts_;
  CodedLeafPacker coded_leaf_;
  std::vector<uint32_t> limits_;
  std::vector<Timestamp> begins_, ends_;
  Bytes features_, leaf_, packed_;
};

}  // namespace varde::storage
