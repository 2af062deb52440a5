// A reader of the past: pinned snapshots, timestamps that others were given a while ago, and the change feed.
#pragma once

#include "check/user.h"

namespace varde::check {

// Pins a snapshot, reads it a few times over about `span`, releases it and reads it once more.
Task<> read_a_pin(User& user, Duration span);
// Repeats an earlier search at its own snapshot, or reads at the timestamp of an earlier commit.
Task<> revisit(User& user);
// Keeps a copy of an area in step by the change feed. After each commit, the copy counts as a search.
// With `kept_from`, it starts there, in a layer that has history since.
Task<> follow_changes(User& user, std::optional<Timestamp> kept_from = {});

}  // namespace varde::check
