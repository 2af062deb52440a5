// What a Database is made of, for the files that define its calls. Those in database.cc only pass theirs on.
#pragma once

#include "coordinator/backup/backups.h"
#include "coordinator/rules/proposals.h"
#include "coordinator/search/summaries.h"
#include "coordinator/tiles/tiles.h"
#include "coordinator/workspace/keys.h"
#include "coordinator/workspace/workspaces.h"

namespace varde {

class Lander;

struct Database::Parts {
  Context context;
  Backups backups{context};
  Committer committer{context};
  Workspaces workspaces{context, committer};
  Keys keys{context, committer, workspaces};
  Proposals proposals{context};
  Summaries summaries{context};
  std::unique_ptr<Tiles> tiles;
  Scope mender;

  template <class T, class... Args>
  Task<T> with_lander(Session& session, WorkspaceId id, Task<T> (Lander::*step)(Args...), Args... args);
};

}  // namespace varde
