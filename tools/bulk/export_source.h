// Whether an export's edits belong where they are to be imported: in the collection that it was made from, or
// in what a restore or an undeletion has made of that.
#pragma once

#include "bulk/file_edits.h"
#include "bulk/import.h"

namespace varde {

inline constexpr const char* kOverwriteAllAdvice =
    "To write all its features as they are, pass --overwrite-all";

enum class ExportSource : uint8_t {
  this_collection,
  // After these two, the collection may lack edits that have been imported.
  before_a_restore,  // Of the cluster.
  before_a_return,   // Of the collection alone, by a restore or an undeletion.
  diverged_node,     // The export has writes that the cluster never had.
};

// Fails if they do not belong there. `cluster` is the name of the client's.
Async<Result<ExportSource>> source_of(const ExportBase& base, Client& client, std::string cluster,
                                      const ImportOptions& options);

}  // namespace varde
