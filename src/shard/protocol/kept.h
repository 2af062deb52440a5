// What outlives a request, in a shard's log or in a client's token. A message may carry these as they are, so
// that nothing is converted on the way to the log, but none of them holds a message.
#pragma once

#include <boost/container/static_vector.hpp>

#include "map/feature/patch.h"
#include "map/feature/predicate.h"
#include "shard/protocol/credits.h"
#include "store/coded_rows.h"
#include "store/store.h"

namespace varde {

struct RowKey {
  Layer layer;
  FeatureId id;
  auto operator<=>(const RowKey&) const = default;
};

// One attempt at a commit.
struct TxnId {
  Timestamp started{};
  uint64_t nonce = 0;
  auto operator<=>(const TxnId&) const = default;
};

struct RowWrite {
  // What the row's home must find there.
  enum class Expect : uint8_t { new_id = 1, absent, version };
  RowKey row;
  Expect expect{};
  Timestamp version{};
  std::optional<Bytes> image;  // Absent if the row is deleted, or will not reside in this shard.

  // Only in the log. Its image is then the next of Part::coded.
  [[nodiscard]] bool is_coded() const { return image && image->empty(); }
};

// A read of the live map that must still hold at the commit.
struct Premise {
  Query query;
  Timestamp at{};
};

// Makes a workspace's overlay part of the live map. Its changes were reviewed up to `reviewed`.
struct Landing {
  WorkspaceId space = kLiveMap;
  Timestamp reviewed{};
  std::optional<std::vector<CollectionId>> written;  // All that it changes, in any shard, if that is known.
  static constexpr std::tuple kAdded{Added{5, &Landing::written}};
};

// Rows that a huge commit has stored beforehand, in a space of their own (coordinator/commit/staging.h). For
// the live map they are an overlay, and the part has a Landing too: of that space, or from format 3 of a
// workspace whose merged features they are. For a workspace they are delivered into its layers.
struct Staged {
  WorkspaceId space = kLiveMap;
  WorkspaceId into = kLiveMap;
  Timestamp since{};  // Below all of them.
};

// A workspace's id is odd. A space that stages rows is a multiple of four.
inline bool is_staging(WorkspaceId space) { return space != kLiveMap && space % 2 == 0; }
// Where there is a note over each row of a workspace that the staged ones replace.
inline WorkspaceId removals_of(WorkspaceId staging) { return staging + 2; }

// What shards record of a commit beside its versions: see stamps.h.
struct Signature {
  uint64_t commit = 0;  // Tells it from others with the same timestamp.
  std::string author, approver;
  std::vector<CollectionId> collections;  // All that it changes, in order. Of a landing, those it merges.
  std::vector<CollectionId> lasting;      // Those whose versions keep their author, in order.
  Credits credits;
  // Of a workspace with several people. Each feature is credited to the writers that its edit names, or else
  // to this one.
  std::optional<std::string> unnamed_writer;
  static constexpr std::tuple kAdded{Added{4, &Signature::credits}, Added{5, &Signature::unnamed_writer}};
};

// Nothing is left of a commit that has expired, so a revert would take it for any other with its timestamp.
// Commits therefore share one only if both are workspaces or neither is, and they have their first collection
// in common. While one of them can be reverted, the other has then left a trace.
inline constexpr uint64_t kResidues = 1024;
inline constexpr uint64_t kResiduePeriod = (kResidues - 2) / 2;  // Collections so far apart share theirs.
inline uint16_t residue_of(CollectionId first, bool workspace) {
  return static_cast<uint16_t>(1 + 2 * (first % kResiduePeriod) + (workspace ? 1 : 0));
}

// One shard's share of a transaction.
struct Part {
  KeyRange keys;  // The shard's extent as the coordinator knew it.
  Timestamp after{};
  // Its age over all its attempts. Younger commits give way, and later holds stop it for a limited time.
  Timestamp first_tried{};
  std::vector<Premise> premises;
  std::vector<RowWrite> writes;  // Sorted by row, each row once.
  std::optional<Landing> landing;
  std::vector<Key> others;  // Where the other parts begin.
  // In a wide commit only the first part, its anchor, names all the others. The rest name just the anchor.
  bool anchored = false;
  std::optional<Staged> staged;
  uint64_t revision = 0;                       // Of the definitions under which it was planned.
  uint64_t holder = 0;                         // Of its own hold, if it has one: see zone_holds.h.
  std::shared_ptr<const Signature> signature;  // May be null.
  std::shared_ptr<const CodedRows> coded;      // See shard/state/coded_part.h. May be null.
  uint16_t residue = 0;                        // Of its timestamp, unless zero: see residue_of().
  std::map<RowKey, FieldSet> altered;          // What it changes of features that are only stubs here.
  // Of a part that votes last, for the shards that a canvass has found unchanged up to this time.
  std::optional<Timestamp> vouches_until;
  static constexpr std::tuple kAdded{Added{2, &Part::anchored}, Added{3, &Part::residue},
                                     Added{4, &Part::vouches_until}};

  [[nodiscard]] Timestamp first_time_from(Timestamp least) const {
    return residue == 0 ? least : Timestamp{raw(least) + (residue - raw(least)) % kResidues};
  }
  [[nodiscard]] bool delivers() const { return staged && staged->into != kLiveMap; }
  // Those that it lands, lowest first. Staged merges come with notes that hide the workspace's own versions.
  [[nodiscard]] boost::container::static_vector<WorkspaceId, 3> overlays() const {
    if (!landing) return {};
    if (!staged || staged->space == landing->space) return {landing->space};
    return {landing->space, removals_of(staged->space), staged->space};
  }
};

struct Window {
  Timestamp earliest{}, latest = kForever;

  [[nodiscard]] bool contains(Timestamp at) const { return earliest <= at && at <= latest; }
};

enum class VoteKind : uint8_t {
  accepted,
  committed,  // At window.earliest.
  aborted,
  forgotten,   // Too old to tell. If it committed, every part has finished.
  clashed,     // A premise no longer holds, or is too old to check.
  mismatched,  // An expected version, or the shard's extent, has changed.
  busy,        // Another commit or a hold is in the way.
  overloaded,
  disk_full,
  outdated,  // A collection has been redefined or deleted since the part was planned.
};

// Reads a workspace: its overlay at the request's time, over the live map at `base`.
struct OverlayView {
  WorkspaceId space = kLiveMap;
  Timestamp base{};
  uint64_t edition = 0;  // Views of one workspace with the same edition show the same features.
};

// A live feature that changed under a workspace: it clashes, or the workspace's edit must be merged with it.
struct Finding {
  CollectionId collection = 0;
  FeatureId id;
  bool clash = false;
  auto operator<=>(const Finding&) const = default;
};

}  // namespace varde
