// When a client may begin its next TLS handshake with one node. Each takes milliseconds of the client's own
// thread. If every request that had to wait began one, it would make more of them wait.
#pragma once

#include "base/types.h"

namespace varde {

class HandshakePace {
 public:
  void note_reply(Instant now) { standstill_at_ = now + kStandstill; }

  // Zero if one may begin, and then it counts. Otherwise when to ask again. There is no limit while the
  // connections that are open serve nobody.
  Duration ask(Instant now) {
    if (now >= standstill_at_) return 0ns;
    if (now < next_) return next_ - now;
    next_ = now + kGap;
    return 0ns;
  }

 private:
  static constexpr Duration kGap = 100ms, kStandstill = 200ms;

  Instant next_, standstill_at_;
};

}  // namespace varde
