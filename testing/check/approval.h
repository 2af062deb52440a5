// The parts of the workload that need accounts. Everyone but the reviewer works as the built-in admin.
#pragma once

#include "check/user.h"

namespace varde::check {

inline constexpr std::string_view kReviewer = "reviewer";

// Makes the reviewer's account, and the collection of deeds.
Task<bool> set_up_approval(User& user);
// A deed is outside the model, but makes its whole workspace need approval.
HttpRequest insert_deed(Random& random, const std::string& root, const std::string& collection);
// Makes a new collection require approval, and then tries at once to get round that at any node.
Task<> try_to_bypass_approval(User& user);

}  // namespace varde::check
