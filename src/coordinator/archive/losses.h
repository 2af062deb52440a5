// Finds the links that a destination lists, and that cannot be restored all the same.
#pragma once

#include "coordinator/archive/format.h"

namespace varde::archive {

using Losses = std::map<TimeSpan, std::string>;  // With the reasons.

// These two block. They go by the names of parts, and do not check their bytes.
Status check_parts_are_there(ObjectStore& objects, TimeSpan span);
// A link that has been removed meanwhile is no loss.
Result<Losses> find_losses(ObjectStore& objects, std::span<const TimeSpan> links);

// The links whose moments the last archiver knew of, and did not list.
std::set<TimeSpan> unlisted_in(const ArchiveState& archive, const std::set<TimeSpan>& links);

// Keeps those of the spans that were once listed which `restorable` no longer has whole, and returns the last
// moment before the first such loss. What is before `kept_from` may have expired.
std::optional<Timestamp> keep_vanished(std::set<TimeSpan>& listed, std::span<const TimeSpan> restorable,
                                       Timestamp kept_from);

}  // namespace varde::archive
