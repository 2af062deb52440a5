// Where and when the copies of features disagreed after an override. Those versions stay in the shards'
// history, so reads of them are refused. coordinator/backup/tear_finder.h finds them.
#pragma once

#include <span>
#include <vector>

#include "base/format.h"
#include "base/result.h"
#include "base/types.h"
#include "map/geo/grid.h"

namespace varde {

inline constexpr Format kTearsFormat = 4;

struct Tear {
  WorkspaceId space = kLiveMap;
  CollectionId collection = 0;
  GridBox area;
  KeyRange homes;
  Timestamp from{}, until{};  // The copies agree again at `until`.

  [[nodiscard]] bool lasts_into(Timestamp first, Timestamp last) const {
    return from <= last && first < until;
  }
};

// Nothing is left to compare of keys that no disk had, so all their past is torn.
Tear tear_of_lost_keys(CollectionId collection, KeyRange keys, Timestamp until);
// Whether keys within the extent have been lost since that time.
bool has_lost_keys(std::span<const Tear> tears, std::span<const GridBox> extent, Timestamp since);

// Joins neighbours if there are too many for the catalogue. The result covers all that they did.
void coarsen(std::vector<Tear>& tears);

// A read of every moment from `first` to `last`.
struct PastRead {
  WorkspaceId space = kLiveMap;
  CollectionId collection = 0;
  Timestamp first{}, last = first;
};

bool any_outlasts(std::span<const Tear> tears, Timestamp at);

// Both give Errc::history_gone if the read meets a tear.
Status check_untorn(std::span<const Tear> tears, const PastRead& read, const GridBox& area);
Status check_untorn(std::span<const Tear> tears, const PastRead& read, Key home);

}  // namespace varde
