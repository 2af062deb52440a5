// What every host knows of the catalogue. It may be out of date, but is always one whole edition.
#pragma once

#include <algorithm>
#include <map>
#include <ranges>
#include <vector>

#include "base/hash.h"
#include "base/types.h"
#include "catalog/routing/shard_info.h"
#include "catalog/state/accounts.h"
#include "catalog/state/collection.h"
#include "catalog/state/definitions.h"
#include "catalog/state/long_history.h"
#include "catalog/state/pin.h"
#include "catalog/state/requests.h"
#include "catalog/state/safekeeping.h"
#include "catalog/state/settings.h"

namespace varde {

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
