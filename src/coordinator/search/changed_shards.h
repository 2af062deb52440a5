// Checking a wide read without asking the shards in which nothing has happened.
#pragma once

#include "coordinator/context.h"

namespace varde {

size_t most_shards_of_a_narrow_read(const Context& context);
// Whether the keys below `end` have so many shards in the area that no request should visit them all.
bool is_wide(const Context& context, const GridBox& area, Key end = kEndKey);

inline Key end_of(const Query& read) { return read.before ? read.before->key + 1 : kEndKey; }

// The keys, in order, at which the read's answer may have changed after `since` and up to `at`. At all
// others, later commits to it go above `at`.
Task<std::vector<KeyRange>> keys_changed_under(const Context& context, const Query& read, Timestamp since,
                                               Timestamp at);

}  // namespace varde
