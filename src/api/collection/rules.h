// A collection's rules in requests and replies.
#pragma once

#include "api/collection/dataset.h"
#include "api/http/json_object.h"

namespace varde::api {

// The members of a collection's description that tell its rules.
std::vector<JsonText::Member> describe_rules(const Call& call, const Collection& collection);

HttpResponse refuse_violations(const Call& call, const Violations& violations);  // 422.

// Gives a collection that is about to be made the rules of the body.
Task<Status> add_rules(Call& call, const JsonObject& body, Collection& wanted);
// Waits a while for the check of its proposal, if it has one, and gives the collection as it is then.
Task<Result<Collection>> await_rules(Call& call, Collection collection, Instant deadline);

// The rules that a request waits for, if any.
struct Asked {
  uint64_t proposal = 0;
  std::optional<Rules> rules;
  bool is_first = false;  // It has made the proposal, and not found it made.
};

// Gives `collection` the rules or the proposal that the body asks for, which may be what it has, and does not
// tell the catalogue. `description` has the body's schema. Errc::stale if it has waited for other rules.
Task<Result<Asked>> change_rules(Call& call, const JsonObject& body, Collection& collection,
                                 Description description, Instant deadline);
// Waits a while, and gives what the features have against the rules. If that is empty, they have come to
// stand or are still being checked. Errc::stale if there is no telling what became of them.
Task<Result<Violations>> await_verdict(Call& call, CollectionId id, Asked asked, Instant deadline);
// The answer to a repeat of a request that was refused, at once or by the check of its rules.
Result<HttpResponse> refusal_in(const Call& call, const KeyedRequest& record);

inline bool is_being_checked(const Collection& collection) {
  return collection.proposal && collection.proposal->pending();
}

// Whether its schema is kept with its rules, or will be unless the features are against them.
bool is_to_enforce(const Collection& collection);

// For a backup from outside.
bool has_sound_rules(const Collection& collection);

}  // namespace varde::api
