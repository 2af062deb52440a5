// A new row of a table cannot tell null from absent, and a sync sends its empty cells as absent. The header
// Varde-Empty names their columns, so that a field which may be null does not get its default.
#pragma once

#include "api/collection/dataset.h"

namespace varde::api {

using EmptyColumns = std::map<std::string, std::set<std::string>>;  // By the name of their collection.

Result<EmptyColumns> read_empty_columns(const Call& call);

}  // namespace varde::api
