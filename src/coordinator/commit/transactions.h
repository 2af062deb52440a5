#pragma once

#include "coordinator/workspace/workspaces.h"

namespace varde {

// A short transaction, on the live map or in a workspace.
Task<Result<Outcome>> run_transaction(const Context& context, Committer& committer, Workspaces& workspaces,
                                      Session& session, Transaction transaction, Instant deadline);

}  // namespace varde
