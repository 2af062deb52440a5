// What is kept beyond the recent window without a pin, and the dates that its timestamps stand for.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/format.h"
#include "base/types.h"
#include "rpc/clock.h"

namespace varde {

inline constexpr Format kHistoryFormat = 2, kMissedErasFormat = 3;

// From this timestamp on, cluster time was so far ahead of the wall clock. A restore makes it leap.
struct Era {
  Timestamp from{};
  Duration lead{};

  bool operator==(const Era&) const = default;
  [[nodiscard]] bool fits(Timestamp now, Timestamp wall) const;  // One host's clocks.
};

// Invariant: no horizon falls from one edition to a later one. A collection that begins to keep history
// starts at the view's own horizon. So whatever a shard has dropped, it is below the horizons of every view
// that is as new as its own.
struct LongHistory {
  static constexpr size_t kMostEras = 65'536, kMostErasInFormat2 = 256;

  // Every version of the collection that ended after this is kept. None is above the view's own horizon.
  std::map<CollectionId, Timestamp> horizons;
  Timestamp undo_horizon{};  // What a workspace that landed after this replaced and wrote is kept.
  Timestamp stamped_from{};  // An earlier commit may come from a node that did not stamp yet: see
                             // ../shard/stamps.h.
  std::vector<Era> eras;     // In order. Before the first there was no lead.
  // Operators' overrides, which may have torn commits, and whether each is mended: see ../db/mender.h.
  std::map<uint64_t, bool> overrides;
  static constexpr std::tuple kAdded{Added{3, &LongHistory::overrides}};

  [[nodiscard]] std::set<uint64_t> unmended() const {
    std::set<uint64_t> names;
    for (const auto& [name, mended] : overrides) {
      if (!mended) names.insert(name);
    }
    return names;
  }
  [[nodiscard]] Era last_era() const { return eras.empty() ? Era{} : eras.back(); }
  // Dates are readings of a wall clock.
  [[nodiscard]] Timestamp date_of(Timestamp at) const;
  [[nodiscard]] Timestamp time_of(Timestamp date) const;
  struct Clocks {
    Timestamp now{}, wall{};
    Instant at;
    std::span<const ClusterClock::Leap> leaps;  // Not empty.
  };
  // The era to begin if the last one no longer fits what one host's clocks say.
  [[nodiscard]] std::optional<Era> next_era(const Clocks& clocks) const;
  void begin(Era era, Format format = kFormat);  // In place of any that begin later.
  // A leap that the catalogue was down for may have got its era only later. This is the era that it lacks,
  // by a host that has kept cluster time since before `leaps`.
  [[nodiscard]] std::optional<Era> missed_era(std::span<const ClusterClock::Leap> leaps) const;
  bool insert(Era missed);  // False if it no longer fits between its neighbours.
};

}  // namespace varde
