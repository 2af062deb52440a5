// Whether an export's edits belong where they are to be imported: in the collection that it was made from, or
// in what a restore or an undeletion has made of that.
#pragma once

#include "bulk/export_base.h"
#include "bulk/import.h"

namespace varde {

inline constexpr const char* kOverwriteAllAdvice =
    "To write all its features as they are, pass --overwrite-all";

enum class ExportSource : uint8_t {
  this_collection,
  before_a_restore,  // Or an undeletion. The collection may lack edits that have been imported.
  diverged_node,     // The export has writes that the cluster never had.
};

// Fails if they do not belong there. `cluster` is the name of the client's.
Async<Result<ExportSource>> source_of(const ExportBase& base, Client& client, std::string cluster,
                                      const ImportOptions& options);

// Notes in the base which of the workspaces that earlier imports loaded have been committed.
Async<Status> follow_workspaces(ExportBase& base, Client& client);

}  // namespace varde
