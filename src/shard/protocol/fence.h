#pragma once

#include "base/rpc/rpc.h"
#include "catalog/state/definitions.h"

namespace varde {

// Answered once the host has these definitions or newer ones on its disk, as the fence of all its shards.
struct HostFenceRequest {
  static constexpr Verb kVerbOfTree = 140;
  struct Reply {
    void merge(const Reply& /*other*/) {}
  };
  Definitions definitions;
};

}  // namespace varde
