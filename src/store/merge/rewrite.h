#pragma once

#include "store/files/segment.h"
#include "store/files/segment_writer.h"
#include "store/index/run_index.h"
#include "store/merge/sieve.h"

namespace varde::storage {

// Writes some runs of one kind as one segment: a flush, a merge or a clean-up. It works from its own copy
// of their dead rows, so the store goes on changing meanwhile. Only write_some() runs off the host's thread.
class Rewrite {
 public:
  // The inputs are frozen, and there is at least one. With a sieve, only what it keeps is written.
  Rewrite(std::vector<Part> inputs, FileHandle file, Format format, std::shared_ptr<const Sieve> sieve);

  // Goes on until it has used up the effort that is `left`, and says whether the file is then whole and
  // durable. May throw Damaged.
  Result<bool> write_some(Disk& disk, Duration& left);

  // The rest is for after that.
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

  // An input's next row.
  struct Head {
    size_t input;
    std::unique_ptr<Cursor> cursor;
    std::optional<Row> row;
    uint64_t key = 0;

    bool advance(bool has_rivals);
  };

  [[nodiscard]] std::optional<Bitmap> died_since(const std::vector<Part>& parts) const;
  void begin();
  bool merge_layer(const Layer& layer, std::span<const size_t> inputs, Duration& left);  // True at its end.

  std::vector<Part> inputs_;
  std::map<Layer, std::vector<size_t>> layers_;  // The inputs that have rows of each.
  FileHandle file_;
  Format format_;
  std::shared_ptr<const Sieve> sieve_;

  std::unique_ptr<SegmentWriter> writer_;
  std::optional<Layer> last_merged_;
  std::vector<Head> heads_;  // Of the next layer, once it is begun.
  bool is_written_ = false;

  RunSummary summary_;
  Directory directory_;
  std::vector<std::vector<RowNumber>> new_rows_;  // By input and old row.
  std::map<Layer, std::vector<CarriedIndex>> indexes_;
  uint64_t rows_seen_ = 0;
  bool dropped_any_ = false;
};

// Runs a job of rewrites on other threads. While nobody waits for it, it goes in short pieces and in spare
// time. A thread cannot raise its priority, so `is_awaited` is asked on this one before each piece. `piece`
// returns whether the job has ended.
void rewrite_in_pieces(Env& env, std::function<bool()> is_awaited, std::function<bool(Duration effort)> piece,
                       Env::Callback done);

}  // namespace varde::storage
