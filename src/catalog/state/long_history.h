// What is kept beyond the recent window without a pin, and the dates that its timestamps stand for.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/format.h"
#include "base/result.h"
#include "base/rpc/clock.h"
#include "base/types.h"
#include "catalog/state/tears.h"

namespace varde {

inline constexpr Format kHistoryFormat = 2, kMendedAtFormat = 7;

// From this timestamp on, cluster time was so far ahead of the wall clocks of a majority. One begins where
// cluster time has leapt, as over a restore or a stop, and where those clocks were set back.
struct Era {
  static constexpr Duration kPrecision = 900ms;

  Timestamp from{};
  Duration lead{};
  Timestamp after{};  // How far the one before was seen to run. Format 3 did not record that.
  static constexpr std::tuple kAdded{Added{4, &Era::after}};

  bool operator==(const Era&) const = default;
  [[nodiscard]] bool fits(Duration measured) const { return std::chrono::abs(measured - lead) <= kPrecision; }
};
static_assert(ClusterClock::kLargestDebt < Era::kPrecision);

// Invariant: no horizon falls from one edition to a later one. A collection that begins to keep history
// starts at the view's own horizon. So whatever a shard has dropped, it is below the horizons of every view
// that is as new as its own.
struct LongHistory {
  static constexpr size_t kMostEras = 65'536, kMostErasInFormat2 = 256;

  // Every version of the collection that ended after this is kept. None is above the view's own horizon.
  std::map<CollectionId, Timestamp> horizons;
  Timestamp undo_horizon{};  // What a workspace that landed after this replaced and wrote is kept.
  Timestamp stamped_from{};  // An earlier commit may come from a node that did not stamp yet: see
                             // shard/protocol/stamps.h.
  std::vector<Era> eras;     // In order. Before the first there was no lead.
  // Operators' overrides, which may have torn commits, and whether each is mended: see
  // coordinator/backup/mender.h.
  std::map<uint64_t, bool> overrides;
  uint64_t origin = 0;  // The cluster_digest() of the cluster that began the map, if that was another.
  std::set<uint64_t> compared;  // The overrides whose tears have been looked for.
  std::vector<Tear> tears;
  // Spans of dates, first to last, in which some nodes went by wrong clocks apart from the others.
  std::map<Timestamp, Timestamp> misdated;
  // Of copies that arrived without the versions which had ended by then, until their horizons pass that.
  std::map<CollectionId, Timestamp> whole_from;
  Timestamp mended_at{};  // Of the last override.
  static constexpr std::tuple kAdded{Added{3, &LongHistory::overrides}, Added{4, &LongHistory::origin},
                                     Added{5, &LongHistory::whole_from},
                                     Added{kMendedAtFormat, &LongHistory::mended_at}};

  // The collection has every version that ended after this, if none after `horizon` has been dropped.
  [[nodiscard]] Timestamp whole_since(CollectionId collection, Timestamp horizon) const {
    const auto found = whole_from.find(collection);
    return found == whole_from.end() ? horizon : std::max(horizon, found->second);
  }

  [[nodiscard]] std::set<uint64_t> unmended() const {
    std::set<uint64_t> names;
    for (const auto& [name, mended] : overrides) {
      if (!mended) names.insert(name);
    }
    return names;
  }
  // Also those that were mended during an upgrade, or by an earlier release.
  [[nodiscard]] std::set<uint64_t> uncompared() const {
    std::set<uint64_t> names;
    for (const auto& [name, mended] : overrides) {
      if (!compared.contains(name)) names.insert(name);
    }
    return names;
  }
  // No override has lost a part of a later commit. Only features are mended, and not their notes.
  [[nodiscard]] Timestamp intact_since() const { return unmended().empty() ? mended_at : kForever; }
  [[nodiscard]] Era last_era() const { return eras.empty() ? Era{} : eras.back(); }
  // Dates are readings of a majority's wall clocks.
  [[nodiscard]] Timestamp date_of(Timestamp at) const;
  [[nodiscard]] bool is_misdated(Timestamp date) const;
  void note_misdated(Timestamp first, Timestamp last);
  // Errc::invalid if that is so, or the clocks have shown that date twice by `now`.
  [[nodiscard]] Result<Timestamp> time_of(Timestamp date, Timestamp now) const;
  // For the catalogue's leader: the era that its clock calls for. Earlier leaders have `watched` so far.
  [[nodiscard]] std::optional<Era> next_era(ClusterClock& clock, Timestamp watched) const;
  void begin(Era era, Format format = kFormat);  // In place of any that begin later.
  bool insert(Era missed);                       // For a command of format 3. False if it does not fit.
};

}  // namespace varde
