// Takes edits of tracks to the map by each way in, answers their clashes, and records every merge on the way.
#pragma once

#include "check/track_layer.h"

namespace varde::check {

enum class Way : uint8_t { workspace, sync, import, team /* A workspace with a co-editor. */ };
constexpr std::string_view name_of(Way way) {
  return std::array{"a workspace", "a sync", "an import", "a team"}[static_cast<size_t>(way)];
}

struct Conduct {
  std::function<Stroke(const Stretches&)> draw;
  std::function<Task<>()> wait;  // Before each try to land.
  // For a contested clash. With nothing, the whole edit is given up.
  std::function<std::optional<Choice>()> choose;
};

struct Outcome {
  bool is_done = false;  // It has landed, or the answers have left nothing to land.
  bool was_asked = false;
};

Task<Outcome> edit_by(Way way, User& user, TrackLayer& layer, Conduct conduct);
// It rests on ETags, and so merges nothing. Gives whether it has landed.
Task<bool> transact(User& user, TrackLayer& layer, const TrackMap& seen, Stroke stroke);
// It draws nothing.
Task<Outcome> revert(User& user, TrackLayer& layer, Timestamp commit, Conduct conduct);

}  // namespace varde::check
