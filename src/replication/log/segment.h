// The files of the write-ahead log. A segment is a run of batches, each written and synced as one, followed
// by zeros or by the remains of a batch that was being written. Each batch starts with the segment's random
// salt, so a reader finds its way past damage, and no stored data can pose as a batch.
#pragma once

#include <optional>

#include "base/env/env.h"

namespace varde::replica {

using BatchNumber = uint64_t;  // From 1, without gaps. A batch may be written again in a later segment.

struct SegmentName {
  uint64_t number = 0, salt = 0;

  static std::optional<SegmentName> parse(const std::string& file_name);
  [[nodiscard]] std::string file_name() const;
};

// An empty file, named for the newest segment that has held a batch. Nothing else would miss that segment.
inline constexpr std::string_view kNewestMark = "newest-log-";

struct Batch {
  BatchNumber number = 0;
  BatchNumber oldest = 0;  // With this batch durable, none before `oldest` is needed.
  BytesView records;
};

inline constexpr size_t kBatchHeaderBytes = 44;

// Fills in the first kBatchHeaderBytes of `framed`. The rest of it is the records.
void frame_batch(Bytes& framed, uint64_t salt, BatchNumber number, BatchNumber oldest);
// The intact batches in a segment's bytes. Fails only for an unknown format.
Result<std::vector<Batch>> intact_batches(BytesView segment, uint64_t salt);

}  // namespace varde::replica
