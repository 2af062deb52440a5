// Reads other nodes' wall clocks, so that a span that began at one of them is measured by one clock.
#pragma once

#include "rpc/rpc.h"

namespace varde {

struct WallClockRequest {
  static constexpr Verb kVerb = 117;
  using Reply = Timestamp;
};

class WallClocks {
 public:
  explicit WallClocks(Rpc& rpc);

  [[nodiscard]] HostId self() const { return rpc_.self(); }
  // How far that host's is surely ahead of this one's, or behind if negative. Nothing if it is slow to say.
  // Needs format 3.
  Task<std::optional<Duration>> offset_of(HostId host) const;

 private:
  Rpc& rpc_;
};

}  // namespace varde
