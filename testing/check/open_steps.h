// Kinds of step that meet an open bug, and so are played only on request. Each has an expected failure in
// sim/tests/open_steps_test.cc, and leaves this list with it.
#pragma once

#include <array>
#include <cstdint>

namespace varde::check {

enum class OpenStep : uint8_t { adjustments, co_editors, mine_by_two_ways, returns_by_sync, parted_ends };
inline constexpr std::array kOpenStepNames{"adjustments", "co-editors", "mine-by-two-ways", "returns-by-sync",
                                           "parted-ends"};

}  // namespace varde::check
