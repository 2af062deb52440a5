// What every node of every tree knows about the versions beneath it, and how searches prune by it.
#pragma once

#include <array>
#include <bit>

#include "store/store.h"

namespace varde::storage {

// The default holds nothing.
struct Bounds {
  GridBox box{UINT32_MAX, UINT32_MAX, 0, 0};
  Timestamp first_begin = kForever, last_begin = kNever, first_end = kForever, last_end = kNever;

  static Bounds of(const Version& version) {
    return {version.feature.box(), version.begin, version.begin, version.end, version.end};
  }
  void add(const Bounds& other) {
    box = box.merged(other.box);
    first_begin = std::min(first_begin, other.first_begin);
    last_begin = std::max(last_begin, other.last_begin);
    first_end = std::min(first_end, other.first_end);
    last_end = std::max(last_end, other.last_end);
  }
  [[nodiscard]] bool may_hold(const Lifetimes& lifetimes) const {
    return lifetimes.begun_after < last_begin && first_begin <= lifetimes.begun_by &&
           lifetimes.ended_after < last_end && first_end <= lifetimes.ended_by;
  }
  [[nodiscard]] bool holds_only(const Lifetimes& lifetimes) const {
    return lifetimes.admits(first_begin, first_end) && lifetimes.admits(last_begin, last_end);
  }
  [[nodiscard]] Timestamp newest() const { return last_end == kForever ? last_begin : last_end; }
};

// The most children that a branch of any R-tree has.
inline constexpr size_t kMaxFanout = 32;

}  // namespace varde::storage
