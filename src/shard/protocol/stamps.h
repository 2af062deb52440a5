// Which commit changed a feature, since a timestamp may be that of several, and who made it.
//
// A stamp is a note at the feature's home, under the feature's id, that begins with the commit. One that
// names an author in a collection with history is *lasting*: it ends with the version. Any other has ended a
// nanosecond later, so it is written straight to history, goes with the version that it replaced, and may
// speak for further features.
//
// A commit of one feature needs no stamp unless it is lasting. So a change without a stamp is a commit by
// itself.
#pragma once

#include "shard/protocol/kept.h"

namespace varde {

inline Layer stamp_layer(CollectionId collection) { return {kLiveMap, Layer::Kind::stamps, collection}; }
// Each shard that a landing or a batch's commit writes to has one note, around all its keys. Its stamp names
// the collections that it wrote there.
inline constexpr Layer kLandingsLayer{kLiveMap, Layer::Kind::landings};

// The payload of both. A landing's commit is its space.
struct Stamp {
  uint64_t commit = 0;
  std::string author, approver;
  std::vector<CollectionId> collections;
  BytesView others;  // The tags of further features, 8 bytes each. Their homes are in the note's box.
  Credits credits;   // A feature's stamp names only those who wrote that feature.
  static constexpr std::tuple kAdded{Added{4, &Stamp::credits}};
};

// When a part commits. Its landing's rows are not folded yet.
void stamp_part(Store& store, const Part& part, Timestamp at);
void rehearse_stamps(const Store& store, const Part& part, Timestamp at);  // Reads what that will.
// The earliest time whose versions stamp_feature() may read.
Timestamp stamp_looks_back_to(const Signature* signature, Timestamp at);
// At its home, when a feature has changed. `exists` is false for a deletion.
void stamp_feature(Store& store, const Signature* signature, const RowKey& row, bool exists, Timestamp at);

// At its home. It points into the store.
std::optional<Stamp> stamp_of(const Store& store, CollectionId collection, FeatureId id, Timestamp at);
// What tells the commit that made a change from others with its timestamp.
uint64_t commit_of(const std::optional<Stamp>& stamp, CollectionId collection, FeatureId id);
// When workspaces landed here after that time, in order.
std::vector<Timestamp> landings_after(const Store& store, Timestamp horizon);

}  // namespace varde
