// One feature of a batch of offline edits, merged with the map.
#pragma once

#include "api/sync/offline_edit.h"
#include "coordinator/outlook.h"
#include "coordinator/pieces/descent.h"
#include "map/pieces/ground.h"

namespace varde::api {

struct Step {
  OfflineEdit edit;
  std::optional<Bytes> theirs;
  std::optional<Timestamp> version;
  Merged merged;
  bool writes = false;
  bool lacks_its_base = false;  // A restore has lost that, and the map is not known to be like it.
  bool is_shared = false;       // Another copy of the file has sent what it writes, and the map has gone on.
  bool is_previewed = false;    // Its version may become the condition of a write.
  Related related;              // What references tie to it or its family, and its writer has not seen.
  Timestamp newest_related{};
  // The rest is for features that are tied by splits or joins.
  std::optional<Sight> sight;  // From where the ties of others are traced, if they are.
  bool is_reshaped = false;    // The map has another shape, and nothing tells which ground the edit was for.
  bool is_unedited = false;    // The batch does not name it. Its `edit` has only its name.
  bool is_in_family = false;   // It was merged together with others.
  bool is_as_held = false;     // "mine" makes it what the client has, which is not known here.
  Timestamp tied_at{};         // Of such a one: its first split or join that the batch has not seen.
  bool writes_pieces = false;  // It names a family of which some member is written.
  std::vector<size_t> relatives;  // The other steps of the family that it names.

  [[nodiscard]] bool meets_its_base() const { return edit.base ? version && version == edit.etag : !theirs; }
  [[nodiscard]] bool may_have_landed() const { return writes && !(theirs && meets_its_base()); }
  [[nodiscard]] bool clashes() const {
    return !merged.contested.empty() && (!is_in_family || !relatives.empty());
  }
  // With a change of others. Of a family, only the step that names it.
  [[nodiscard]] bool is_merged() const {
    return is_in_family ? !relatives.empty() : !meets_its_base() || clashes();
  }
  [[nodiscard]] bool moves_ground() const {
    return varde::moves_ground(std::optional<Feature>(theirs), std::optional<Feature>(merged.feature));
  }
  void contest(const std::string& place) {
    if (std::ranges::count(merged.contested, place) == 0) merged.contested.push_back(place);
  }
  void become(Merged result) {
    merged = std::move(result);
    writes = merged.feature && theirs ? !same_feature(Feature(*merged.feature), Feature(*theirs))
                                      : merged.feature != theirs;
  }
};

}  // namespace varde::api
