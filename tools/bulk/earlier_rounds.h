// What has become of the edits that earlier imports of an export have sent, as far as the cluster shows it.
#pragma once

#include "bulk/file_edits.h"
#include "client/client.h"

namespace varde {

// Notes in the base which of the workspaces that earlier imports loaded have been committed.
Async<Status> follow_workspaces(ExportBase& base, Client& client);
Async<Result<bool>> has_state(Client& client, std::string workspace, std::string state);

// Tells the base which of the features that earlier imports added a restored collection has. In the export's
// own cluster, as after an undeletion, one that its history shows as deleted has not been lost.
Async<Status> follow_restore(ExportBase& base, Client& client, std::string collection, bool is_own_cluster);
// Puts the edits of an earlier import in doubt if the map has none of them, as after its undo. One addition
// alone is more likely to have been deleted. It is the result, if it is all that the last import stored.
Async<Result<std::optional<ExportBase::Landing>>> follow_undos(ExportBase& base, Client& client,
                                                               std::string collection);
// Marks the additions in doubt that the map lacks, unless it is sure that they never landed. A resumed import
// repeats the requests of a killed run, and so needs no answer about those.
Async<Status> follow_additions(ExportBase& base, Client& client, std::string collection, bool is_resumed);
// Suspects that a surveyed file is another copy of the export if it lacks an addition that the map has.
Async<Status> follow_absences(FileEdits& edits, Client& client, std::string collection);

// Whether the versions of a feature on the live map, back from the `present` one, show that none of the edits
// in doubt has landed. It is false if one of those versions is no longer kept.
Async<Result<bool>> never_landed(const EditOrigin& origin, EditOrigin present, Client& client,
                                 std::string collection);

}  // namespace varde
