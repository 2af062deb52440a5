// Switches of a trial, which a script flips while the nodes run, and counters for it.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include <array>
#include <cstdint>
#include <cstdlib>

namespace varde::trial {

enum Knob { wait, hot, lanes, fine, teams, lines, per_node };

inline int knob(Knob which) {
  static const volatile int* const knobs = []() -> const volatile int* {
    const char* path = std::getenv("KNOBS");
    if (path == nullptr) return nullptr;
    return static_cast<int*>(mmap(nullptr, 4096, PROT_READ, MAP_SHARED, open(path, O_RDONLY), 0));
  }();
  return knobs != nullptr ? knobs[which] : 0;
}

enum Count { crossing, remote, blocked, blocked_us, stepped, packets, sleeps, parts, joint_parts, kCounts };
inline thread_local std::array<uint64_t, kCounts> counts{};
inline thread_local bool for_a_fix = false;

}  // namespace varde::trial
