// One moment of an archive or a backup, of whichever format.
#pragma once

#include "bulk/backup/backup.h"
#include "bulk/progress.h"
#include "coordinator/archive/restore_plan.h"

namespace varde {

// A cluster that is to get versions.
struct RestoreTarget {
  ClientOptions cluster;
  size_t at_once = 1;  // How many parts.
  std::string path;    // Of the restore.
};

class RestoreSource {
 public:
  virtual ~RestoreSource() = default;
  // With only the chosen collection, if there is one.
  [[nodiscard]] virtual const Manifest& manifest() const = 0;
  [[nodiscard]] virtual const std::vector<Key>& cuts() const = 0;
  // Reads and checks all that is left to load, and sums it up for the operator. Helpers do the work if they
  // can.
  virtual Result<std::string> check(const RestoreTarget* helpers) = 0;
  // Gives the number of live features that it has added.
  virtual Result<uint64_t> load(const RestoreTarget& target, Progress& progress) = 0;
  // Whether the archive has merged or removed links since this was opened.
  virtual bool is_outdated() { return false; }
};

// The time that the options name, or else that of the restore under way, or else the latest.
Result<std::unique_ptr<RestoreSource>> open_chain(const BackupOptions& options,
                                                  const archive::Resumption& under_way);
Result<std::unique_ptr<RestoreSource>> open_old_backup(const BackupOptions& options);
Result<std::unique_ptr<RestoreSource>> open_source(const BackupOptions& options,
                                                   const archive::Resumption& under_way);  // Either.

std::string restore_path(uint64_t id);
// Each run has a copy of its own, and ends those of earlier runs for the same name.
Status restore_collection(const BackupOptions& options, RestoreSource& source, RestoreTarget target);

// Leaves only that collection, unless its name is empty.
Status narrow_to(Manifest& manifest, const std::string& collection);

class BlockingLine;
Status send_versions(BlockingLine& line, const RestoreTarget& target, std::span<const LayerVersion> versions);

}  // namespace varde
