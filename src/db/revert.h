// Undoing a commit: a new workspace, on the present map, that writes back what the commit replaced.
#pragma once

#include "db/past.h"
#include "db/workspaces.h"

namespace varde {

struct Traces {
  std::map<uint64_t, CommitTrace> commits;
  std::vector<KeyRange> homes;  // Of all their changes.
};

// What is left of the commits with this timestamp, which must not be in the future. It asks every shard.
Task<Result<Traces>> trace_commits(const Context& context, Timestamp at, Instant deadline);

// A revert takes two commits: one opens the workspace, and one gives it all its writes. It goes on if the
// client has to be answered between them, so that no empty workspace stays behind while its node lives.
class Reverts {
 public:
  Reverts(const Context& context, Committer& committer, Workspaces& workspaces)
      : context_(context), committer_(committer), workspaces_(workspaces) {}

  Task<Result<Reverted>> revert(Session& session, Revert revert);

 private:
  struct Job;
  Task<> run(std::shared_ptr<Job> job, Revert revert);
  Task<Result<Reverted>> make_workspace(Job& job, Revert revert);

  const Context& context_;
  Committer& committer_;
  Workspaces& workspaces_;
  Signal ended_{context_.env};
  Scope running_;
};

}  // namespace varde
