// How a host learns of the overrides that have given up disks. The catalogue keeps the name of every
// override, and the name says which kind it was.
#pragma once

#include <set>

#include "base/rpc/rpc.h"

namespace varde::replica {

// The releases before format 5 made only odd names.
constexpr uint64_t name_override(uint64_t random, bool gives_up_disks) {
  return gives_up_disks ? (random | 2) & ~uint64_t{1} : random | 1;
}
constexpr bool gave_up_disks(uint64_t override_name) { return override_name % 2 == 0; }

// From a host to itself, again and again, if its copy of the catalogue has any.
struct OverridesKnown {
  static constexpr Verb kVerb = 29;
  static constexpr Format kSince = 5;
  std::set<uint64_t> names;
};

// From a host to itself. The reply is as of the catalogue's leader.
struct AskOverrides {
  static constexpr Verb kVerb = 30;
  static constexpr Format kSince = 5;
  using Reply = std::set<uint64_t>;
};

}  // namespace varde::replica
