// One editor and one colleague take turns on a track, so the same race can be played by every way in.
#pragma once

#include "check/track_editor.h"

namespace varde::check {

// Each stroke is drawn on the map as its writer then has it.
struct Rehearsal {
  using Drawing = std::function<Stroke(const Stretches&)>;
  std::vector<Drawing> before;  // They cut up the whole tracks with which it starts.
  Drawing mine;
  std::vector<Drawing> theirs;  // They land while mine is being drawn.
  Choice choice = Choice::mine;
  std::function<void()> interlude = [] {};  // Between theirs and my first try to land.
};

// Of one track, with strokes that can go that way.
Rehearsal draw_rehearsal(Random& random, const Recorder& recorder, Way way, int track);

struct Finale {
  Outcome outcome;
  Stretches map;
};

// Nobody else may write to the layer, and the user has no token. Nothing if a read has failed.
Task<std::optional<Finale>> rehearse(User& user, TrackLayer& layer, Rehearsal rehearsal, Way way);
// Likewise, but `mine` has landed before theirs, and is then reverted. A question ends it.
Task<std::optional<Finale>> rehearse_revert(User& user, TrackLayer& layer, Rehearsal rehearsal);
// Invariant 6: whatever their ids, the features must be the same after the same answers.
bool agree(const Finale& one, const Finale& other);

}  // namespace varde::check
