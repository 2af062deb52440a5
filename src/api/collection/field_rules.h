// Defaults, generated fields and references in requests and replies.
#pragma once

#include "api/collection/dataset.h"
#include "api/http/json_object.h"

namespace varde::api {

std::vector<JsonText::Member> describe_field_rules(const Call& call, const Collection& collection,
                                                   const Rules& rules);

// Gives `rules`, which have their indexes and schema, the fillings and references of `known` as the body
// amends them, and the indexes that those need. `description` has the body's schema.
Task<Status> amend_field_rules(Call& call, const JsonObject& body, const Collection& collection,
                               const Description& description, const Rules& known, Rules& rules);

// Whether `wanted` lacks a generated field or a reference of `known`, or has it otherwise.
bool ends_field_rules(const Rules& wanted, const Rules& known);

bool has_sound_field_rules(const Rules& rules);  // For a backup from outside.

}  // namespace varde::api
