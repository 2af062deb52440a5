// How a node's warning begins if its disk may lack what it had confirmed. `varde status` knows them by their
// words, also from nodes of earlier releases.
#pragma once

#include <array>
#include <string_view>

namespace varde::replica {

inline constexpr std::string_view
    kOlder = "its disk was older than what it had confirmed",
    kAnotherCopy = "it runs from another copy of its folder than before, which may be older",
    kCorruptLog = "a part of its log was corrupt, and its disk may need replacing";
inline constexpr std::array kFindings{kOlder, kAnotherCopy, kCorruptLog};

}  // namespace varde::replica
