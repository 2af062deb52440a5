// Whoever commits or approves a workspace must have the right to make each of its changes.
#pragma once

#include "coordinator/rights.h"
#include "coordinator/workspace/draft.h"

namespace varde {

Task<Status> check_rights_to_edits(const Context& context, const Session& session, const Draft& draft,
                                   Instant deadline);

}  // namespace varde
