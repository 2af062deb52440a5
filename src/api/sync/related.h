// The clashes of a sync that come from references: see coordinator/rules/oversights.h.
#pragma once

#include "api/http/call.h"
#include "api/sync/step.h"
#include "coordinator/rules/oversights.h"

namespace varde::api {

// Makes each a clash of its step, or of the one that names that step's family.
Task<> contest_oversights(Env& env, std::vector<Oversight> oversights, std::vector<Step>& steps,
                          std::span<const FeatureName> names);

// The members that they add to a step's clash.
Task<std::vector<JsonText::Member>> describe_related(Call& call, const Step& step);

}  // namespace varde::api
