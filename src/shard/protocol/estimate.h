#pragma once

#include "shard/protocol/messages.h"

namespace varde {

// How many features an area has, by the branches of a replica's trees. Any replica answers, however far
// behind. So the reply must only guide work, and never be part of an answer.
struct EstimateRequest {
  static constexpr Verb kVerb = 181;
  static constexpr Format kFirstFormat = 6;
  using Reply = uint64_t;  // As of Store::estimate().
  Key key = 0;
  GroupId group = 0;
  CollectionId collection = 0;
  GridBox area;
};

}  // namespace varde
