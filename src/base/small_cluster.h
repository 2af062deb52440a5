// Which replica to ask where every node has a replica of every shard.
#pragma once

#include "base/promptness.h"

namespace varde {

// As ReaderChoice::choose, but a swamped leader's copies take only what they have room for. They lead the
// other shards, so busy ones would only swap searches with it (journal/flat-profile.md).
size_t choose_in_small_cluster(const ReaderChoice& choice, std::span<const ReaderChoice::Replica> replicas,
                               bool popular, Random& random);

}  // namespace varde
