// QGIS and OWSLib put a feature's id into a URL unescaped, and so would delete B in place of B#1. They are
// shown such ids escaped.
#pragma once

#include "api/write/edit.h"

namespace varde::api {

Task<> escape_ids(Env& env, const Dataset& dataset, Page& page);
// Takes the id that the client was shown out of a feature that it has sent back.
void drop_escaped_id(const Call& call, Stated& stated);

}  // namespace varde::api
