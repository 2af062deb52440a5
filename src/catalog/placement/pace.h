// How much copying one host may have under way, to or from it.
#pragma once

#include <cstdint>

namespace varde::catalog::placement {

enum class Pace : uint8_t { idle, serving, busy, saturated };

// For a host that uses this share of its core, and a shard that survives `margin` more failures. Even the
// slowest pace gets a repair done.
Pace pace_of_repair(double load, int margin);

// How much of its usual speed the repair of many nodes keeps, where the mean machine is this busy.
double share_of_wide_repair(double load);

// What it costs a shard's hosts to copy it, where an empty shard costs one.
double work_of_a_copy(uint64_t shard_bytes);

// The share of a host's budget that it takes to copy a shard so many times at once.
double share_of_copies(int copies, uint64_t shard_bytes, Pace pace);

}  // namespace varde::catalog::placement
