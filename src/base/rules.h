// The safety rules that a test build can switch off, one at a time, to prove that the history checker
// notices. In every other build enforced() is the constant true.
// No header may include this: that build compiles only the .cc files that do, and shares all others.
#pragma once

#include <string_view>

namespace varde {

#ifdef VARDE_BREAKABLE
inline std::string_view broken_rule;
inline bool enforced(std::string_view rule) { return rule != broken_rule; }
#else
constexpr bool enforced(std::string_view /*rule*/) { return true; }
#endif

}  // namespace varde
