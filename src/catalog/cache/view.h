// What every host knows of the catalogue. It may be out of date, but is always one whole edition.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <ranges>
#include <set>
#include <vector>

#include "base/env/env.h"
#include "base/hash.h"
#include "base/shared_bytes.h"
#include "base/types.h"
#include "catalog/state/accounts.h"
#include "catalog/state/definitions.h"
#include "catalog/state/long_history.h"
#include "catalog/state/requests.h"
#include "catalog/state/rules.h"
#include "catalog/state/safekeeping.h"
#include "map/geo/fixed_conversion.h"
#include "map/geo/grid.h"

namespace varde {

inline constexpr Format kDigestFormat = 5;  // From this one on, copies of the catalogue are compared.

// Of a collection that has the name of a deleted one.
struct Succession {
  CollectionId lineage = 0;  // The first with that name.
  Timestamp since{};         // Above every read and commit of its predecessors.
  bool operator==(const Succession&) const = default;
};

// When a rule or the need of approval last ended. No write that is free of it commits at or below `at`.
struct Ending {
  Timestamp at{};
  // Whether that is above every commit that had to obey. Until then it covers those before the request.
  bool fenced = true;
  bool operator==(const Ending&) const = default;
};

struct Collection {
  CollectionId id = 0;
  std::string name;
  bool client_ids = false;
  SharedBytes description;  // Owned by api/: title, storage CRS, schema.
  uint64_t request = 0;     // A digest of the request that made it, or random if that had no retry key.
  std::optional<Succession> succession;
  std::optional<Rules> rules;  // Every feature obeys them.
  std::optional<Proposal> proposal;
  Duration history{};           // How long a version stays after it has ended, if beyond the recent window.
  bool needs_approval = false;  // See coordinator/workspace/approvals.h.
  Ending ending;
  std::optional<FixedConversion> conversion;  // See catalog/state/conversions.h.
  bool confused = false;  // Some host has taken it for another. It is closed until an admin opens it.
  // Its versions after the first of these, up to the second, are from a cluster whose dates were others.
  Timestamp undated_after{}, undated_until{};
  static constexpr std::tuple kAdded{Added{2, &Collection::succession}, Added{4, &Collection::ending},
                                     Added{kDigestFormat, &Collection::confused}};
  bool operator==(const Collection&) const = default;

  [[nodiscard]] Terms terms() const { return {description, history, needs_approval}; }
  void set(const Terms& terms) {
    description = terms.description;
    history = terms.history;
    needs_approval = terms.needs_approval;
  }
  // See catalog/old/mending.h.
  [[nodiscard]] bool has_lost_terms() const {
    return proposal && proposal->terms && proposal->terms->description.size() == 0 && description.size() > 0;
  }
  [[nodiscard]] std::vector<const Rules*> binding_rules() const {
    std::vector<const Rules*> binding;
    if (rules) binding.push_back(&*rules);
    if (proposal && proposal->pending()) binding.push_back(&proposal->rules);
    return binding;
  }
};

// What is remembered of a deleted collection.
struct Tombstone {
  std::string name;
  CollectionId lineage = 0;
  uint64_t made_by = 0, deleted_by = 0;  // Digests of those requests, if they had retry keys.
  uint64_t revision = 0;
  Timestamp fenced{};  // When every shard knew. Until then the name cannot be used again.
  Bytes dialect;       // Owned by api/: what decided the meaning of a write to it.
};

// A collection that has no name, but whose rows the shards keep: a deleted one, or a copy that is arriving.
struct Shelved {
  Collection collection;
  Duration left{};            // Until it goes for good.
  Timestamp at{};             // Above its every commit. Of a deleted one, kNever until all shards know.
  uint64_t revision = 0;      // Of the definitions that deleted it.
  uint64_t restore = 0;       // Of a copy: names the work that fills it,
  CollectionId original = 0;  // and the deleted collection that it comes from, if any.
  std::map<CollectionId, std::string> lines;  // The names of those that its rules name, once they have gone.
  static constexpr std::tuple kAdded{Added{5, &Shelved::lines}};

  [[nodiscard]] bool is_arriving() const { return restore != 0; }
};

struct Pin {
  enum class Kind : uint8_t {
    snapshot,   // Made by a user.
    workspace,  // A workspace's base.
    review,     // The newest `upTo` of a workspace's conflicts.
    cursor,     // A long read in progress.
    backup,     // One of the times that a backup in progress copies.
  };
  Kind kind{};
  uint64_t owner = 0;  // A snapshot's or workspace's id. An owner may have several pins.
  Timestamp at{};
  std::optional<GridBox> area;  // Where it keeps history; absent for everywhere.
  Duration lifetime{};          // Real time from when it was last added; zero for no expiry.
  Timestamp until{};            // If this is later than `at`, it keeps every moment up to it.
  // Unless this is empty, it vouches only for these, whose own history reached back to `at`.
  std::set<CollectionId> collections;
  std::string holder;     // The account that made a snapshot.
  bool rationed = false;  // It counts towards a reader's quota.
  static constexpr std::tuple kAdded{Added{3, &Pin::until}, Added{4, &Pin::holder}};

  [[nodiscard]] Timestamp last() const { return std::max(at, until); }
  [[nodiscard]] bool vouches_for(std::optional<CollectionId> collection) const {
    return collections.empty() || (collection && collections.contains(*collection));
  }
};

struct ShardInfo {
  GroupId id = 0;
  KeyRange keys;
  // Above that of every shard that held any of these keys before, so the larger epoch is the newer claim.
  uint64_t epoch = 0;
  uint64_t members_version = 0;
  std::vector<HostId> replicas;  // The voters.
  uint64_t term = 0;
  HostId leader = kNoHost;
};

// The two shards that a new cluster starts with, at epoch 1. Shards never merge across kOffMap.
inline constexpr GroupId kFirstMapShard = 1, kFirstOffMapShard = 2;

struct Settings {
  uint32_t replicas = 3;  // 1, 3 or 5. A cluster with fewer nodes keeps 1 or 3 until it has grown.
  uint64_t shard_features = 250'000;    // A shard splits above this many rows,
  uint64_t shard_bytes = 256ULL << 20;  // or this many live bytes.
  uint64_t copy_bytes = 64 << 10;       // A larger feature is whole only at its home, and a stub elsewhere.
  Duration recent_window = 5min;        // Timestamps this young are readable without a pin.
  Duration retry_window = 7 * 24h;
  Duration repair_after = 20s;      // A node that is silent for this long has its replicas rebuilt elsewhere.
  Duration undo_window = 30 * 24h;  // A workspace that has landed can be reverted for this long.
  bool awaits_restore = false;      // The map is closed until a backup has been restored.
  Duration undelete_window = 24h;   // A deleted collection can be brought back for this long.
  static constexpr std::tuple kAdded{Added{2, &Settings::undo_window}, Added{4, &Settings::awaits_restore}};

  bool operator==(const Settings&) const = default;
};

// The times strictly between these belong to a history that a restore has left behind.
struct Gap {
  Timestamp at{}, resumed{};
  [[nodiscard]] bool contains(Timestamp time) const { return at < time && time < resumed; }
};

struct Restore {
  uint64_t backup = 0;
  Timestamp at{};
  uint64_t edition = 0;  // The first with the backup's pins.
  bool finished = false;
  // Where cluster time went on. The cluster that was backed up may have given out the times between.
  Timestamp resumed{};
  std::vector<Gap> earlier;  // Of the restores that the backup's own cluster came from.
  static constexpr std::tuple kAdded{Added{2, &Restore::resumed}, Added{3, &Restore::earlier}};

  [[nodiscard]] bool lost(Timestamp time) const {
    return Gap{at, resumed}.contains(time) ||
           std::ranges::any_of(earlier, [&](const Gap& gap) { return gap.contains(time); });
  }
  // For a time that is known to be another cluster's.
  [[nodiscard]] bool may_lack(Timestamp foreign) const { return foreign > at || lost(foreign); }
};

struct CatalogView {
  uint64_t edition = 0;
  Bytes secret;  // Signs receipts, cursors and session tokens.
  Settings settings;
  std::map<std::string, Collection, std::less<>> collections;
  // Every pin at or below the horizon that will ever be granted is in `pins`, or repeats one that is.
  // Horizons trail by time that really passed, so a clock that jumps does not move them.
  Timestamp horizon{};
  Timestamp retries_horizon{};
  std::multimap<Timestamp, Pin> pins;
  std::map<std::string, Account, std::less<>> accounts;
  std::optional<Restore> restore;
  Barred barred;
  bool forming = false;  // It was founded for several nodes, and some group is still on one.
  // The newest that every node has had. It never falls. What came with a later one must not be used yet.
  Format format = kFirstFormat;
  Definitions definitions;
  std::vector<Tombstone> tombstones;  // Those of the retry window or the last few thousand, oldest first.
  LongHistory history;
  KeyedRequests requests;
  std::optional<ArchiveState> archive;
  std::map<CollectionId, Shelved> shelved;
  std::optional<RestoreMark> restored_to;
  AccessPolicy access;
  uint64_t rights_edition = 0;  // From kRightsFormat on: the last that may have changed what a token allows.
  std::vector<StoppedArchive> stopped_archives;  // The last few, one for each place, oldest first.
  static constexpr std::tuple kAdded{Added{2, &CatalogView::forming}, Added{3, &CatalogView::requests},
                                     Added{4, &CatalogView::archive},
                                     Added{kDatedArchiveFormat, &CatalogView::stopped_archives}};

  [[nodiscard]] bool restoring() const { return restore && !restore->finished; }
  // How far ahead of the wall clock the restore put cluster time. A stop must not use that up.
  [[nodiscard]] Duration lead_of_restore() const {
    if (!restore || !restore->finished || restore->resumed == kNever) return 0s;
    const auto era = std::ranges::lower_bound(history.eras, restore->resumed, {}, &Era::from);
    return era == history.eras.end() ? 0s : era->lead;
  }
  [[nodiscard]] const Collection* collection_with(CollectionId id) const {
    const auto found = std::ranges::find(collections, id, [](const auto& named) { return named.second.id; });
    return found == collections.end() ? nullptr : &found->second;
  }
  [[nodiscard]] const Shelved* arrival_by(uint64_t restore_id) const {
    const auto found =
        std::ranges::find(shelved, restore_id, [](const auto& one) { return one.second.restore; });
    return found == shelved.end() || restore_id == 0 ? nullptr : &found->second;
  }
  [[nodiscard]] const Tombstone* last_tombstone(std::string_view name) const {
    const auto found = std::ranges::find(tombstones.rbegin(), tombstones.rend(), name, &Tombstone::name);
    return found == tombstones.rend() ? nullptr : &*found;
  }
  [[nodiscard]] const KeyedRequest* request_with(const RequestDigest& digest) const {
    const auto found = requests.find(digest);
    return found == requests.end() || found->second.at <= retries_horizon ? nullptr : &found->second;
  }
  // Whether `test` is true of a pin that keeps every moment from `first` to `last`.
  template <class Test>
  [[nodiscard]] bool any_pin_over(Timestamp first, Timestamp last, Test test) const {
    const std::ranges::subrange earlier(std::reverse_iterator(pins.upper_bound(first)), pins.rend());
    return std::ranges::any_of(
        earlier, [&](const auto& held) { return last <= held.second.last() && test(held.second); });
  }
  // Every version of the collection that ended after this is kept.
  [[nodiscard]] Timestamp horizon_of(CollectionId collection) const {
    const auto longer = history.horizons.find(collection);
    return longer == history.horizons.end() ? horizon : longer->second;
  }
  // Its history is complete from this on. That can be later than its horizon if it is a copy.
  [[nodiscard]] Timestamp history_since(CollectionId collection) const {
    return history.whole_since(collection, horizon_of(collection));
  }
};

// Tells clusters apart, also one from those restored from it. Zero until the host has heard from its own.
inline uint64_t cluster_digest(const CatalogView& view) {
  return view.edition == 0 ? 0 : hash128(view.secret)[0];
}

// The same for a cluster and all that are restored from it.
inline uint64_t origin_of(const CatalogView& view) {
  return view.history.origin != 0 ? view.history.origin : cluster_digest(view);
}

}  // namespace varde
