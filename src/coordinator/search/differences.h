// How the map differs from an offline copy, at a cost that follows the changes.
#pragma once

#include "coordinator/context.h"

namespace varde {

Task<Result<Difference>> find_difference(const Context& context, Session& session, Comparison comparison);

}  // namespace varde
