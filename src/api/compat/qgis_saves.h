// A save from QGIS is one request for each change, with no condition and no key, and with values as QGIS has
// them. Its layer's opening tells what it may have seen, and a note of each write tells which versions are
// its own. journal/qgis-saves.md has the reasons.
#pragma once

#include "api/compat/qgis_tries.h"
#include "api/compat/qgis_vertices.h"
#include "api/profile.h"
#include "api/write/edit.h"
#include "map/feature/traits.h"
#include "map/rules/filler.h"

namespace varde::api {

class QgisSave final : public Save {
 public:
  explicit QgisSave(Call& call) : call_(call), tries_(call) {}

  // Makes `stated` what the user meant, and adds it to `edit`. Errc::stale if another has changed the
  // feature since the layer was opened.
  Task<Status> add(Edit& edit, Stated& stated) override;
  // Commits the edit, unless an earlier request has done its work.
  Task<Result<Outcome>> commit(Edit& edit) override;
  Task<> note_refusal() override;

 private:
  enum class Deed : uint8_t { inserted, changed, deleted };
  enum class Stage : uint8_t { sent, settled };
  // One of this layer's writes that give the feature the same content.
  struct Turn {
    uint64_t content = 0, number = 0;
  };

  Task<Result<Page>> read(FeatureId id, bool at_base = false);
  [[nodiscard]] Bytes note_of(Deed deed, FeatureId id, Timestamp version) const;
  Task<Result<bool>> has(Deed deed, FeatureId id, Timestamp version);
  Task<Result<bool>> wrote(FeatureId id, Timestamp version);
  [[nodiscard]] Bytes note_of(Stage stage, Turn turn) const;
  Task<Result<Turn>> open_turn(Feature result);
  Task<Result<Bytes>> result_of(const Write& write);
  Task<> note_outcome(Turn turn, std::optional<Timestamp> version);
  [[nodiscard]] Bytes name_of_shape(std::string_view relation, Feature result) const;
  Task<Status> keep_former_shape(Feature result);
  Task<Result<Box>> box_around(Feature sent);
  Task<Result<Bytes>> as_stored(Feature sent);
  Task<Result<bool>> was_shown(Timestamp version);
  Task<Status> check_seen(Feature old, Timestamp version);
  Task<Status> note_deletion();
  Task<Status> prepare_change(Stated& stated);
  Task<Result<bool>> choose_id(Stated& stated);  // Whether a colleague has deleted its feature.
  Task<Status> prepare_insert(Stated& stated);
  Task<Result<Bytes>> rows_around(Feature sent, std::optional<Timestamp> past = {}, bool at_base = false);
  Task<Result<Bytes>> kept_rows_before(BytesView present);
  Task<Result<Bytes>> former_rows_around(Feature sent, BytesView present);
  Task<Result<bool>> has_changed(FeatureId id);
  Task<Result<std::vector<SharedVertices>>> restore_vertices(Bytes& sent, double scale, Bytes known);
  Task<Status> note_joints(Bytes result);
  Task<Result<std::optional<SharedVertices>>> noted_joints(Feature feature);
  Task<Status> keep_added_joints(Bytes& patch, Bytes known);
  Task<Result<Bytes>> values_of_piece(BytesView sent, BytesView whole);
  Task<Result<bool>> means_json(BytesView key, ValueKind spelt, uint32_t kinds);
  Task<Result<Bytes>> restore_values(BytesView sent, BytesView source);

  Call& call_;
  InsertTries tries_;
  Instant deadline_ = call_.deadline();
  Dataset dataset_;
  std::shared_ptr<const rules::Filler> filler_;
  Crs crs_;
  Deed deed_ = Deed::changed;
  FeatureId id_;
  Timestamp base_{};              // Of the workspace.
  std::optional<Timestamp> own_;  // The feature's version, if this layer has written that.
  Bytes old_;                     // The feature that is changed.
  SharedVertices joints_;         // Those of the patch that are stored rounded.
  std::optional<Timestamp> done_;
};

}  // namespace varde::api
