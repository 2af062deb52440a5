// How a host learns of the overrides that have given up disks. The catalogue keeps the name of every
// override, and the name says which kind it was.
#pragma once

#include <set>

#include "base/rpc/rpc.h"

namespace varde::replica {

// The releases before format 5 made only odd names, for overrides of either kind.
constexpr uint64_t name_override(uint64_t random, bool gives_up_disks) {
  return (random & ~uint64_t{3}) | (gives_up_disks ? 2 : 4);
}
constexpr bool may_have_given_up_disks(uint64_t override_name) { return override_name % 4 != 0; }
constexpr bool is_of_an_earlier_release(uint64_t override_name) { return override_name % 2 == 1; }

// From a host to itself, again and again, if its copy of the catalogue has any.
struct OverridesKnown {
  static constexpr Verb kVerb = 29;
  std::set<uint64_t> names;
  bool at_start = false;  // They are as the disk had them.
};

// From a host to itself. The reply is as of the catalogue's leader.
struct AskOverrides {
  static constexpr Verb kVerb = 30;
  using Reply = std::set<uint64_t>;
};

}  // namespace varde::replica
