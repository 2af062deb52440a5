// A coordinator that was down or paused as the cluster's format rose still plans by the old rules.
//
// Invariant: a leader accepts no plan that was made under an earlier format than it knows of. Its refusal
// carries the format, as every message does, so the next plan is made under that.
#pragma once

#include "shard/protocol/messages.h"

namespace varde {

inline std::optional<Vote> refusal_of_old_plan(const VoteRequest& request, Format present) {
  if (present < VoteRequest::kPlannedFormat || request.planned_under >= present) return std::nullopt;
  // After a clash the rows are staged anew.
  return Vote{request.part->staged ? Vote::Kind::clashed : Vote::Kind::aborted,
              {},
              "the cluster has just been upgraded"};
}

}  // namespace varde
