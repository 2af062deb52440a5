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
  before_a_restore,  // Or an undeletion. The collection may lack edits that have been imported.
  diverged_node,     // The export has writes that the cluster never had.
};

// Fails if they do not belong there. `cluster` is the name of the client's.
Async<Result<ExportSource>> source_of(const ExportBase& base, Client& client, std::string cluster,
                                      const ImportOptions& options);

// Tells the base which of the features that earlier imports added a restored collection has.
Async<Status> follow_restore(ExportBase& base, Client& client, std::string collection);
// Whether the versions of a feature on the live map, back from the `present` one, show that none of the edits
// in doubt has landed. It is false if one of those versions is no longer kept.
Async<Result<bool>> never_landed(const EditOrigin& origin, EditOrigin present, Client& client,
                                 std::string collection);

// Notes in the base which of the workspaces that earlier imports loaded have been committed.
Async<Status> follow_workspaces(ExportBase& base, Client& client);

}  // namespace varde
