// A collection's rules in requests and replies.
#pragma once

#include "api/dataset.h"
#include "api/json_object.h"

namespace varde::api {

// The members of a collection's description that tell its rules.
std::vector<JsonText::Member> describe_rules(const CatalogView& view, const Collection& collection);

HttpResponse refuse_violations(const Violations& violations);  // 422.

// Gives a collection that is about to be made the rules of the body.
Task<Status> add_rules(Call& call, const JsonObject& body, Collection& wanted);
// Waits a while for the check of its proposal, if it has one, and gives the collection as it is then.
Task<Result<Collection>> await_rules(Call& call, Collection collection, Instant deadline);

// Changes the rules as the body says, which may be not at all. `description` has the body's schema. The
// result is what the features have against them. If it is empty, the rules stand or are still being checked.
// Errc::stale if the collection has changed meanwhile.
Task<Result<Violations>> change_rules(Call& call, const JsonObject& body, Collection& collection,
                                      Bytes description, Instant deadline);

inline bool is_being_checked(const Collection& collection) {
  return collection.proposal && collection.proposal->pending();
}

// For a backup from outside.
bool has_sound_rules(const Collection& collection);

}  // namespace varde::api
