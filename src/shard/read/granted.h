// What a grant lets its holder answer. These depend on nothing but their arguments, so a follower and a guest
// (guest.h) reckon alike. shard/README.md has the argument.
#pragma once

#include "shard/protocol/messages.h"

namespace varde {

// The newest time at which the grant covers a search of the area from `key` on, or kNever if that is before
// `oldest`.
Timestamp newest_covered(const Grant& grant, Key key, const GridBox& area, Timestamp oldest);

// The time at which to answer a search beneath the grant, if there is one. It is at least `floor`, and unless
// the request names it, at least `oldest`.
std::optional<Timestamp> time_beneath(const Grant& grant, const SearchRequest& request, const GridBox& area,
                                      Timestamp floor, Timestamp oldest);

}  // namespace varde
