// The one deadline of a request. Its steps have deadlines of their own, which give better answers, but they
// may add up, or be forgotten. This one ends whatever is left, and with it any work on other threads.
//
// Invariant: a change that it ends is in doubt. It is never said to have written nothing.
#pragma once

#include "api/routes.h"

namespace varde::api {

class TimeLimit {
 public:
  TimeLimit(Call& call, Instant began);

  void set_route(const Route& route) { route_ = &route; }
  // The work's reply, unless time runs out first, which cancels it.
  Reply enforce(Reply work);

 private:
  [[nodiscard]] Instant end() const;
  [[nodiscard]] Error error() const;

  Call& call_;
  Instant began_;
  const Route* route_ = nullptr;  // Null until it is known. Nothing is done before that.
};

}  // namespace varde::api
