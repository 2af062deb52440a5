// Decides whether a history keeps the promises of docs/reference/guarantees.md.
//
// The server's timestamps serve only as a proposed serial order. The checker runs the commits in that order
// on a plain model, and demands that the model give every answer that any client got. If it does, the history
// is serializable, whatever the timestamps meant; if a timestamp lies, some answer differs. The order is then
// held against what the clients know by themselves: which call ended before which began.
#pragma once

#include "check/history.h"

namespace varde::check {

// Empty if every promise held. One fault usually spoils much of what follows, so the first is the one to
// read.
std::vector<Violation> find_violations(const History& history);

}  // namespace varde::check
