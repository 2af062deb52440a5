// The clashes of a sync that come from references: see coordinator/rules/oversights.h.
//
// A client of 0.6.0 knows no "seen", and answers only by taking the listed ETag as that of its base. So that
// ETag is later than the feature's version, and than all that the clash lists. A base that is later than its
// feature's version then counts as that answer.
#pragma once

#include "api/http/call.h"
#include "api/sync/step.h"
#include "coordinator/rules/oversights.h"

namespace varde::api {

// Makes each a clash of its step, or of the one that names that step's family.
Task<> contest_oversights(Env& env, std::vector<Oversight> oversights, std::vector<Step>& steps,
                          std::span<const FeatureName> names);

void read_answer(Step& step);  // Such a one.

// The members that they add to a step's clash.
Task<std::vector<JsonText::Member>> describe_related(Call& call, const Step& step);

}  // namespace varde::api
