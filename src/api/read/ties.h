#pragma once

#include "api/http/json_text.h"
#include "shard/protocol/pedigree.h"

namespace varde::api {

// Adds "splitFrom" or "joinedFrom", and "passedTo", as far as they apply.
void describe_ties(const Ties& all, std::vector<JsonText::Member>& members);

}  // namespace varde::api
