// A collection's indexes in requests and replies. The catalogue keeps them with its rules.
#pragma once

#include "api/http/call.h"
#include "api/http/json_object.h"
#include "api/http/json_text.h"

namespace varde::api {

bool concerns_indexes(const JsonObject& body);
Result<std::vector<Index>> amended_indexes(const JsonObject& body, std::vector<Index> indexes);
Status check_indexes(const std::vector<Index>& indexes);

Result<bool> drops_index(const JsonObject& body, const std::vector<std::string>& fields);  // By naming it.
JsonText describe_indexes(const std::vector<Index>& indexes);  // Absent if there are none.
// Gives the member "indexes" of a description the state of each, as the hosts that answer tell it.
Task<> add_progress(Call& call, const Collection& collection, std::vector<JsonText::Member>& members);

}  // namespace varde::api
