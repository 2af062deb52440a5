#pragma once

#include "store/files/segment.h"
#include "store/files/segment_writer.h"
#include "store/index/run_index.h"
#include "store/merge/sieve.h"

namespace varde::storage {

// Writes some runs of one kind as one segment: a flush, a merge or a clean-up. It works from its own copy
// of their dead rows, so the store goes on changing meanwhile. Only write() runs off the host's thread.
class Rewrite {
 public:
  // The inputs are frozen, and there is at least one. With a sieve, only what it keeps is written.
  Rewrite(std::vector<Part> inputs, FileHandle file, Format format, std::shared_ptr<const Sieve> sieve);

  // The file is durable once this succeeds. May throw Damaged.
  Status write(Disk& disk);

  // The rest is for after write() has succeeded.
  [[nodiscard]] const FileHandle& file() const { return file_; }
  [[nodiscard]] const RunSummary& summary() const { return summary_; }
  [[nodiscard]] uint64_t input_bytes() const;
  [[nodiscard]] bool dropped_any() const { return dropped_any_; }
  // Puts the segment in the place of its inputs, with the rows that have died since marked dead in it.
  // Does nothing, and returns false, if another rewrite or a clean-up has taken one of them first.
  bool install(std::vector<Part>& parts, const std::shared_ptr<BlockCache>& cache);
  // Likewise, but the inputs stay, for a rewrite of their other rows to be installed next.
  void install_beside(std::vector<Part>& parts, const std::shared_ptr<BlockCache>& cache);

 private:
  static constexpr RowNumber kDropped = UINT32_MAX;

  // An index that all the inputs have is made anew on the way, so that searches never lack it.
  struct CarriedIndex {
    const RunIndex* like;
    KeyMaker maker;
    SortedKeys keys;
  };

  [[nodiscard]] std::optional<Bitmap> died_since(const std::vector<Part>& parts) const;
  void merge_layer(const Layer& layer, std::span<const size_t> inputs, SegmentWriter& writer);

  std::vector<Part> inputs_;
  std::map<Layer, std::vector<size_t>> layers_;  // The inputs that have rows of each.
  FileHandle file_;
  Format format_;
  std::shared_ptr<const Sieve> sieve_;

  RunSummary summary_;
  Directory directory_;
  std::vector<std::vector<RowNumber>> new_rows_;  // By input and old row.
  std::map<Layer, std::vector<CarriedIndex>> indexes_;
  uint64_t rows_seen_ = 0;
  bool dropped_any_ = false;
};

}  // namespace varde::storage
