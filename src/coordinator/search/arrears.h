// Whether a host is so far behind with this one's searches that more would only time out. A host refuses what
// its loop has no time for, but it cannot see a queue in the network before it.
//
// One search at a time always goes, and a single prompt reply ends that.
#pragma once

#include <optional>

#include "base/types.h"

namespace varde {

class Arrears {
 public:
  void ask() { ++unanswered_; }
  void end() { --unanswered_; }
  void note_reply(bool is_late, Instant now) {
    if (!is_late || now >= replied_at_ + kMemory) late_since_.reset();
    if (is_late && !late_since_) late_since_ = now;
    replied_at_ = now;
  }
  [[nodiscard]] bool are_too_long(Instant now) const {
    return unanswered_ > 0 && late_since_ && replied_at_ >= *late_since_ + kLasting &&
           now < replied_at_ + kMemory;
  }

 private:
  // The replies that follow one stall come together, and a host that is silent may be about to be replaced.
  static constexpr Duration kLasting = 500ms, kMemory = 3s;

  size_t unanswered_ = 0;
  std::optional<Instant> late_since_;
  Instant replied_at_;
};

}  // namespace varde
