// A feature's history, and undoing a commit, as a client sees them.
#pragma once

#include "coordinator/database.h"
#include "shard/protocol/past.h"
#include "shard/protocol/pedigree.h"

namespace varde {

struct HistoryPage {
  std::vector<PastVersion> versions;  // Newest first.
  Timestamp since{};                  // Versions that had ended by then are no longer kept.
  std::string next;
  std::map<Timestamp, Ties> ties;  // Of the commits that split or joined it.
};

struct Revert {
  Timestamp at{};
  std::optional<uint64_t> pick;
  uint64_t batch = 0;     // Unless zero, it undoes all of this, which began after `at`.
  std::string name;       // Of the workspace.
  std::string retry_key;  // Empty, or stands for the whole request.
};

struct Reverted {
  std::optional<Workspace> workspace;
  std::map<uint64_t, CommitTrace> candidates;  // Otherwise these share the timestamp.
};

}  // namespace varde
