// Opening a layer while some shards are stranded: most of their hosts are silent, and nobody leads them.
#pragma once

#include "coordinator/search/canvass.h"

namespace varde {

// Takes their keys out of `answer.rest`.
Task<std::vector<KeyRange>> take_stranded(const Context& context, Canvassed& answer);

// Adds the traits that their other replicas have. Keys for which none answers go back into `answer.rest`.
Task<> add_remnants(const Context& context, const Question& question, std::vector<KeyRange> stranded,
                    Canvassed& answer, Instant deadline);

// A time above every acknowledged commit to the keys below `fresh_below`, where the first stranded shard
// begins.
struct PartlyFresh {
  Timestamp at{};
  Key fresh_below = kEndKey;
};
Task<Result<PartlyFresh>> partly_fresh_time(const Context& context, Instant deadline);

Task<bool> has_stranded_shards(const Context& context);  // False if that takes long to tell.

}  // namespace varde
