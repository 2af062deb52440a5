#pragma once

#include "sim/nemesis.h"

namespace varde::sim {

// No seed loses a majority of disks, so once every shard has a leader, a copy that was set aside must go. Two
// kinds stay for an operator: one whose file was corrupted, so that nobody can tell its worth, and one with
// what the founder committed when it went on alone from an old disk.
bool copies_aside_go(Cluster& cluster, const std::vector<Fault>& faults);

}  // namespace varde::sim
