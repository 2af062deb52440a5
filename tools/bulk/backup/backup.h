// Taking, checking and restoring backups (docs/backup.md). Each prints what the backup holds.
#pragma once

#include "client/client.h"

namespace varde {

inline constexpr unsigned kMostParts = 256;  // Each has a thread of its own.

struct BackupOptions {
  ClientOptions cluster;
  std::string folder;
  unsigned threads = 4;
  bool accepts_repeats = false;  // Of keyed writes, which an old backup may let apply twice.
};

Status take_backup(const BackupOptions& options);
Status verify_backup(const BackupOptions& options);  // Needs no cluster.
Status restore_backup(const BackupOptions& options);

}  // namespace varde
