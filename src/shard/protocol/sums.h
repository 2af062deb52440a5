// A shard's part in an offline sync: a sketch of its matches, and those that are new to the client.
#pragma once

#include "map/feature/sketch.h"
#include "shard/protocol/messages.h"

namespace varde {

// It speaks for the matches whose positions lie from `key` up to the reply's end.
struct SumsRequest {
  static constexpr Verb kVerb = 94;
  static constexpr bool kCancellable = true, kAskedOnceForEachKey = true;
  struct Reply {
    Sketch sketch;
    std::vector<FeatureId> unsure;  // Stubs that may match. The rest of the reply leaves them out.
    Bytes news;                     // The rows whose versions are after `since`,
    std::vector<FeatureId> large;   // except for these, which are stubs here.
    bool too_much = false;          // They are more than `max_bytes`, and the reply is void.
    Key end = 0;
  };
  Key key = 0, end = kEndKey;
  Query query;
  ReadTime time;  // Exact.
  Timestamp since{};
  uint32_t width = 0;  // Of the sketch.
  uint32_t max_bytes = 0;
  std::optional<Witness> witness;

  [[nodiscard]] bool needs_witness() const { return time.is_a_guess; }
};

}  // namespace varde
