#pragma once

#include <sched.h>

#include <istream>
#include <optional>

#include "base/types.h"

namespace varde {

// How long the mean one of these processors has had nothing to run, by a text like that of /proc/stat.
std::optional<Duration> idle_time_of(const cpu_set_t& processors, std::istream& stat);

// The same for the processors that this thread may run on.
std::optional<Duration> idle_time_of_own_processors();

}  // namespace varde
