// One number counts the changes to everything that Varde stores or sends. See docs/operating/upgrades.md.
#pragma once

#include <cstdint>

namespace varde {

using Format = uint8_t;

inline constexpr Format kFirstFormat = 1;         // Data of every format from this one on opens.
inline constexpr Format kOldestServedFormat = 6;  // Earlier nodes are not heard. Clients wait for it.
inline constexpr Format kFormat = 7;              // The newest that this program knows.

// Says that `field` and those after it came in `format`. See base/codec.h.
template <class Member>
struct Added {
  Format format;
  Member field;
};
template <class Member>
Added(int, Member) -> Added<Member>;

}  // namespace varde
