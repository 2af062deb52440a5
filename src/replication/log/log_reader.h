#pragma once

#include "base/function_ref.h"
#include "replication/log/records.h"
#include "replication/log/segment.h"

namespace varde::replica {

// Reads the log's segments back, oldest first. It blocks, and changes nothing on the disk.
class LogReader {
 public:
  // Visits the segment's intact records, and returns its size. A failure to read it is an error, and is never
  // taken for a loss.
  Result<uint64_t> read(Disk& disk, SegmentName name, FunctionRef<void(Record)> visit);

  [[nodiscard]] Batch last() const { return {last_, oldest_, records_}; }  // Number 0 if there was none.
  [[nodiscard]] BatchNumber last_missing() const { return last_missing_; }
  // Batches are missing that are needed, and that had been synced, since later ones exist.
  [[nodiscard]] bool lossy() const { return last_missing_ >= oldest_; }
  // Some of those were in a file that is gone or empty, which no bad block explains.
  [[nodiscard]] bool lacks_a_file() const { return last_without_file_ >= oldest_ && !ends_badly_; }

 private:
  BatchNumber last_ = 0, oldest_ = 1, last_missing_ = 0, last_without_file_ = 0;
  Bytes records_;
  bool ends_badly_ = false;    // What cannot be read there may have released the files that are gone.
  uint64_t last_segment_ = 0;  // That was not empty.
};

}  // namespace varde::replica
