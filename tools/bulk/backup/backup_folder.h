// A backup from before format 4: parts that hold pages of versions, and an index, which is written last.
//
// Every file is a series of blocks (bulk/blocks.h). The index starts with a line that names the format, and
// its blocks make one value.
#pragma once

#include <filesystem>

#include "bulk/stream.h"
#include "coordinator/backup/manifest.h"

namespace varde {

// Binds a part to its index, so that a lost, cut or foreign one is noticed.
struct PartSummary {
  uint64_t pages = 0, digest = 0;
  bool operator==(const PartSummary&) const = default;
};

struct BackupIndex {
  Manifest manifest;
  std::vector<Key> cuts;  // Where shards began.
  std::vector<PartSummary> parts;
};

class PartWriter {
 public:
  static Result<PartWriter> create(const std::filesystem::path& folder, size_t part);
  Status add(BytesView page);
  Result<PartSummary> finish();  // Makes it durable.

 private:
  explicit PartWriter(Stream stream) : stream_(std::move(stream)) {}
  Stream stream_;
  PartSummary summary_;
};

// The backup is complete, and durable, when this returns.
Status write_index(const std::filesystem::path& folder, const BackupIndex& index);
Result<BackupIndex> read_index(const std::filesystem::path& folder);
Status for_each_page(const std::filesystem::path& folder, const BackupIndex& index, size_t part,
                     FunctionRef<Status(BytesView)> visit);

}  // namespace varde
