// A workspace's rows in one shard. For each collection there are five layers:
//
//   images        the features as the workspace has them
//   edits         a note per written feature, over the box of its base image, with its Edit
//   dependencies  a note per search, over its area, with its Query
//   lookups       a note per read by id, at that id's home, with its Query
//   revivals      empty notes over the homes of deleted features that it keeps, which another may bring back
//   anywhere
//
// A feature with an edit and no image is deleted, even if the base never had it.
#pragma once

#include <set>

#include "map/feature/patch.h"
#include "shard/protocol/generated.h"
#include "shard/protocol/messages.h"
#include "shard/protocol/provenance.h"

namespace varde {

inline Layer live_layer(CollectionId collection) { return {kLiveMap, Layer::Kind::features, collection}; }
inline Layer image_layer(WorkspaceId space, CollectionId c) { return {space, Layer::Kind::features, c}; }
inline Layer edit_layer(WorkspaceId space, CollectionId c) { return {space, Layer::Kind::edits, c}; }
inline Layer dependency_layer(WorkspaceId space, const Query& query) {
  return {space, query.id ? Layer::Kind::lookups : Layer::Kind::dependencies, query.collection};
}

// The payload of a note in the edits layer.
struct Edit {
  FieldSet fields;
  // The workspace's searches saw the base under each earlier state of a partial edit, so those are kept
  // to tell whether a change to the other fields would have altered an answer.
  std::vector<std::pair<FieldSet, Bytes>> earlier;
  bool mergeable = true;  // False once it writes every field.
  // A revert's edit rests on what the commit left. If the base has something else, that clashes until a
  // rebase.
  struct Older {
    // See coordinator/history/reversal.h. The edit then rests on the base, and is contested all the same.
    enum class Tangle : uint8_t { none, known, forgotten };
    std::optional<Bytes> feature;
    Timestamp at{};  // It has seen the splits and joins up to this time.
    Tangle tangle = Tangle::none;
    static constexpr std::tuple kAdded{Added{7, &Older::at}};
  };
  std::optional<Older> older;
  // Around the states that were too many to keep. Before format 3, those ended `mergeable` instead.
  std::optional<GridBox> forgotten;
  bool restores = false;  // It is a revert's, so even another spelling of the same values is a change.
  bool is_void = false;   // It has deleted a feature that it made, so it may clash but changes nothing.
  // Who last changed each field, the latest last. A field that none names belongs to the one with `all`.
  struct Writer {
    std::string account;
    FieldSet fields;
  };
  std::vector<Writer> writers;
  // If it changes a line or polygon: the time of the map on which that was begun. No rebase moves it.
  Timestamp since{};
  GeneratedFields generated;
  Provenance provenance;
  static constexpr std::tuple kAdded{Added{2, &Edit::older}, Added{3, &Edit::forgotten},
                                     Added{4, &Edit::writers}, Added{6, &Edit::since}};
};

inline std::optional<Feature> feature_of(const std::optional<Version>& version) {
  return version ? std::optional(version->feature) : std::nullopt;
}

// Calls `test` with the feature as the workspace's searches saw it, and as they would have seen it over
// `theirs`, for each state that the edit has had. True if any call is.
bool any_merged_state(Edit edit, Feature image, Feature base, Feature theirs,
                      FunctionRef<bool(Feature seen, Feature merged)> test);

// A view, as of one time.
class Overlay {
 public:
  Overlay(const Store& store, WorkspaceId space, Timestamp at = kLatest)
      : store_(store), space_(space), at_(at) {}

  [[nodiscard]] std::vector<std::pair<Layer, Store::LayerInfo>> layers() const;
  [[nodiscard]] std::set<CollectionId> collections() const;
  // Every change to the collection that can have an effect has an image that touches this.
  [[nodiscard]] std::optional<GridBox> reach(CollectionId collection) const;

  // Visits the images and edits that touch the area, until `visit` returns false.
  void for_each_write(CollectionId collection, const GridBox& area, FunctionRef<bool(Feature)> visit) const;
  [[nodiscard]] bool writes(CollectionId collection, const GridBox& area) const;
  [[nodiscard]] bool writes(CollectionId collection, FeatureId id) const;
  // Also true where the feature only arrives, and so has an image but no edit.
  [[nodiscard]] bool has_row_of(CollectionId collection, FeatureId id) const;

 private:
  const Store& store_;
  WorkspaceId space_;
  Timestamp at_;
};

}  // namespace varde
