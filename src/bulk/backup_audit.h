#pragma once

#include "bulk/backup_folder.h"

namespace varde {

inline bool is_live_feature(const LayerVersion& version) {
  return version.layer.space == kLiveMap && version.layer.kind == Layer::Kind::features &&
         version.end == kForever;
}

// Reads every page, makes the checks that a node would make of it, and holds it against the index. Returns a
// summary for the operator.
Result<std::string> audit_backup(const std::filesystem::path& folder, const BackupIndex& index);

}  // namespace varde
