// What a host can tell of its peers that they cannot tell of themselves.
#pragma once

#include <map>
#include <vector>

#include "base/format.h"
#include "base/types.h"

namespace varde {

inline constexpr Format kReachFormat = 6;

// To a node that runs.
struct BrokenLink {
  NodeId to = 0;
  NodeId via = 0;  // Passes requests on. Zero if none can.
  bool operator==(const BrokenLink&) const = default;
};

// Of a voter that lacks what was committed seconds ago, so that its groups cannot spare another.
struct Arrear {
  uint32_t replicas = 0;
  uint64_t bytes = 0;  // At least.
  bool operator==(const Arrear&) const = default;
};

struct Reach {
  std::vector<BrokenLink> broken;
  std::map<NodeId, Arrear> behind;  // In the groups that this host leads.
  uint32_t cut_off = 0;             // Of its waiting replicas, those that only lack a way to their leader.
  bool operator==(const Reach&) const = default;
};

}  // namespace varde
