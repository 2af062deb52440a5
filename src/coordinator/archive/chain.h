// How links fit together, judged by their names alone.
#pragma once

#include "coordinator/archive/format.h"

namespace varde::archive {

// The times that some base and the links after it reach, in order.
std::vector<TimeSpan> restorable_in(const std::set<TimeSpan>& links);

// The longest links that lead up to that time without a gap, oldest first. Bases are not among them.
std::vector<TimeSpan> path_to(const std::set<TimeSpan>& links, Timestamp until);

// The ways to restore that time, the shortest first. Each is a base and the links after it.
std::vector<std::vector<TimeSpan>> chains_to(const std::set<TimeSpan>& links, Timestamp at);

}  // namespace varde::archive
