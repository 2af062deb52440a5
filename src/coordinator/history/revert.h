// Undoing a commit: a new workspace, on the present map, that writes back what the commit replaced.
#pragma once

#include "coordinator/history/past.h"
#include "coordinator/workspace/workspaces.h"

namespace varde {

struct Traces {
  std::map<uint64_t, CommitTrace> commits;
  size_t bare_landings = 0;     // Further workspaces, of which only the note is left.
  Instant deadline;             // The request's, put off by what there is to undo.
  std::vector<KeyRange> homes;  // Of all their changes.
};

// What is left of the commits with this timestamp, which must not be in the future. It asks every shard.
Task<Result<Traces>> trace_commits(const Context& context, const Session& session, Timestamp at,
                                   Instant deadline, uint64_t batch = 0);

Task<Result<Reverted>> revert_commit(const Context& context, Committer& committer, Workspaces& workspaces,
                                     Session& session, Revert revert);

}  // namespace varde
