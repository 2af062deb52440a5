#pragma once

#include "bulk/backup/backup_folder.h"

namespace varde {

// For the operator. `features` has the count of each collection that has any.
std::string summary_of(const Manifest& manifest, std::map<CollectionId, int64_t> features);

// Reads every page of an old backup, makes the checks that a node would make of it, and holds it against the
// index. Returns a summary for the operator.
Result<std::string> audit_backup(const std::filesystem::path& folder, const BackupIndex& index);

// A record of 0.2.0 is named by how its collection read the request, and its backups do not say that of the
// deleted ones. It fails for such a backup until its keys have run out.
Status check_keys_can_be_honoured(const Manifest& manifest, Duration retry_window, Timestamp now);

}  // namespace varde
