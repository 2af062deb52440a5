// A host's immutable data files. Replicas share them after a split, so a file lives for as long as
// anything holds a handle to it: an open store, a durable checkpoint, a snapshot on its way out.
#pragma once

#include <map>

#include "base/env/env.h"
#include "base/format.h"

namespace varde {

class DiskWatch;

struct DataFile {
  uint64_t id = 0;  // Unique on this host only.
  std::shared_ptr<File> file;
  std::shared_ptr<DiskWatch> reads;  // For a worker's read that a request or a command waits for.
};
// Drop the last handle on the host's thread.
using FileHandle = std::shared_ptr<const DataFile>;

// An image of some state: a small description, and the files that it refers to by position.
struct Checkpoint {
  Bytes state;
  std::vector<FileHandle> files;
};

enum class CheckpointPurpose : uint8_t {
  routine,  // Nothing waits for it.
  urgent,   // Memory or room for the log is short, or a split is not complete without it.
  send,     // For a snapshot. It may do more work in order to be smaller.
};
// Whether something has come to wait for a routine checkpoint. It is asked now and then, for as long as the
// checkpoint is being written and its owner lives.
using IsAwaited = std::function<bool()>;

class FilePool {
 public:
  explicit FilePool(Env& env);

  static bool is_data_file(const std::string& name);

  // The caller writes it, and syncs it and the disk, before any checkpoint names it.
  // A write to it fails if it would leave less of the disk free than `to_leave`, or than leave_free() says.
  Result<FileHandle> create(std::optional<uint64_t> to_leave = {});
  // One that is to be sent leaves less, since moving replicas away is how a full disk is relieved.
  Result<FileHandle> create_for(CheckpointPurpose purpose) {
    return create(purpose == CheckpointPurpose::send ? to_leave_ / 16 : to_leave_);
  }
  void leave_free(uint64_t bytes) { to_leave_ = bytes; }
  Result<FileHandle> open(uint64_t id);
  // After recovery: removes the data files to which there is no handle.
  Status sweep();
  // Before the host shuts down: from now on, dropping a handle keeps the file.
  void keep_all() { *keep_ = true; }

  struct Hangs {
    bool read = false;   // One that is awaited.
    bool write = false;  // Or a sync.
  };
  Hangs hangs_after(Duration tick);  // For each tick.

  // That new files may have, since they can be sent to any node.
  std::function<Format()> format = [] { return kFirstFormat; };

 private:
  FileHandle adopt(uint64_t id, std::shared_ptr<File> file);

  Env& env_;
  std::shared_ptr<DiskWatch> reads_, writes_;
  uint64_t to_leave_ = 0;
  std::map<uint64_t, std::weak_ptr<const DataFile>> open_;
  std::shared_ptr<bool> keep_ = std::make_shared<bool>(false);
};

}  // namespace varde
