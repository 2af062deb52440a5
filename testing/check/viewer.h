// Reads vector tiles. One that names a snapshot has the promises of a search.
#pragma once

#include "check/user.h"

namespace varde::check {

Task<> view_a_tile(User& user);

// Its features' ids and fields, and its snapshot unless it is an overview.
Result<Document> parse_tile(const HttpResponse& response);

}  // namespace varde::check
