// Turns at an area, for the searches that fixes begin with.
//
// A fix fails if another commits in its area between its search and its commit. On a crowded host that span
// grows, so more fixes fail and try again, and it grows further. So while many of a host's fixes conflict, a
// search for a fix waits until the fixes that have searched nearby have ended. It is only advice, in memory:
// the votes decide as ever (journal/villages.md).
#pragma once

#include "base/env/async.h"
#include "map/geo/grid.h"

namespace varde {

class AreaTurns {
 public:
  struct Turn {
    GridBox area;
    Instant began, lapses;
    Signal ended;
    Timestamp seen = kNever;  // The search's time, which the taker notes.
  };

  explicit AreaTurns(Env& env) : env_(env) {}

  [[nodiscard]] bool are_wanted() const { return env_.now() < wanted_until_; }
  // Waits for a turn, but not long. It lasts until its commit ends, or would usually have.
  Task<std::shared_ptr<Turn>> take(GridBox area);
  void end(Timestamp seen, bool conflicted);  // Of any commit that rests on a search.

 private:
  Env& env_;
  std::vector<std::shared_ptr<Turn>> turns_;
  Duration usual_ = 50ms;  // Length of a turn.
  double conflicts_ = 0;   // The share of the latest fixes.
  Instant wanted_until_;
};

}  // namespace varde
