// A shard's part in backup and restore: versions leave from their homes, and come back to wherever they
// reside.
#pragma once

#include "base/rpc/rpc.h"
#include "catalog/state/definitions.h"
#include "map/feature/predicate.h"
#include "store/store.h"

namespace varde {

// A place in the order in which a shard gives out versions. It does not depend on the shard's extent.
struct ArchiveMark {
  Layer layer;
  Position position;
  Timestamp begin{};
  auto operator<=>(const ArchiveMark&) const = default;
};

// The next versions with homes in [key, end) that are visible at `at`, and the live map's features that
// are visible at one of the backup's earlier pins or that are kept for longer.
struct ArchiveRequest {
  static constexpr Verb kVerb = 92;
  struct Reply {
    Bytes versions;                   // A list of LayerVersion. Those that ended after `at` are live.
    std::optional<ArchiveMark> next;  // If more remains below `end`.
    Key end = 0;                      // Homes from here on are another shard's, and were not looked at.
  };
  Key key = 0, end = kEndKey;
  ArchiveMark from;
  uint64_t backup = 0;   // The owner of its pins,
  uint64_t edition = 0;  // which the catalogue has had since this edition.
  Timestamp at{};
  std::vector<WorkspaceId> workspaces;  // Those open at `at`, sorted.
  Definitions definitions;              // What had been deleted by then is left out.
  // With this, it asks for all versions that began in (since, at], but for staged rows. The shard gives what
  // it has, so the caller must see in the catalogue afterwards that they were still kept.
  std::optional<Timestamp> since;
  bool ends = false;             // Instead, for the ends in that time of versions that began before.
  std::set<CollectionId> whole;  // For these, `since` is kNever.
  CollectionId only = 0;         // Unless zero, it asks only for this collection of the live map.
  static constexpr std::tuple kAdded{Added{2, &ArchiveRequest::definitions},
                                     Added{4, &ArchiveRequest::since}};
};

// Such an entry of a page only says when the live version of an id ended. It is a note over that one's box.
inline bool is_an_end(const LayerVersion& version) { return version.begin == kNever; }
// Whether anyone can ask a restored cluster for the layer's ended versions.
bool has_a_past(const Layer& layer);

// Makes one list of LayerVersion of several.
class JoinedPages {
 public:
  void add(BytesView page);
  [[nodiscard]] size_t bytes() const { return versions_.size(); }
  [[nodiscard]] Bytes page() const { return encode(count_) + versions_; }

 private:
  size_t count_ = 0;
  Bytes versions_;
};

// As much as takes one slice of the loop. `pinned` has the times of the backup's pins, sorted.
ArchiveRequest::Reply archive_page(const Store& store, KeyRange keys, const ArchiveRequest& request,
                                   std::span<const Timestamp> pinned, const LongRetention& longer = {});

// Adds those of the versions that reside in the shard. Repeating it changes nothing.
struct RestoreRequest {
  static constexpr Verb kVerb = 93;
  struct Reply {
    Key end = 0;  // The shard's.
  };
  Key key = 0;
  Bytes versions;        // A list of LayerVersion, all whole. Each shard gets an empty one last.
  Timestamp at{};        // The backup's time.
  uint64_t edition = 0;  // Of the first catalogue with the pins that they need. Zero from the mender.
  uint64_t copy_bytes = 0;
  CollectionId arriving = 0;  // Unless zero, the cluster is in use, and all are of this shelved collection.
  static constexpr std::tuple kAdded{Added{4, &RestoreRequest::arriving}};

  // It puts back rows of a deleted collection, which takes no commit: see coordinator/backup/mender.h.
  [[nodiscard]] bool is_for_mending() const { return arriving != 0 && edition == 0; }
};

void restore_page(Store& store, KeyRange keys, BytesView page, uint64_t copy_bytes, bool replaces_retries);

}  // namespace varde
