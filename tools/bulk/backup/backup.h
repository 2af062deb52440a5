// Taking, checking and restoring backups, and the latter two for archives (docs/operating/backup.md). Each
// prints what the backup holds.
#pragma once

#include "base/env/objects.h"
#include "client/client.h"

namespace varde {

inline constexpr unsigned kMostParts = 256;  // Of a backup before format 4. Each has a thread of its own.

struct BackupOptions {
  ClientOptions cluster;
  Destination place;
  unsigned threads = 4;
  bool accepts_repeats = false;  // Of keyed writes, which an old backup may let apply twice.
  std::string at;                // A timestamp or a date. Empty for the latest.
  std::string collection, name;  // To restore only that one, under this name.
};

Status take_backup(const BackupOptions& options);
Status verify_backup(const BackupOptions& options);  // Needs no cluster.
Status restore_backup(const BackupOptions& options);

}  // namespace varde
