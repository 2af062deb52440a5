// What a pin keeps, as shards and coordinators both must reckon it.
#pragma once

#include "base/env/promises.h"
#include "catalog/cache/view.h"

namespace varde {

GridBox world_in_degrees();

// A pin's area is in longitude and latitude. It says nothing of projected collections, which lie
// elsewhere on the grid, nor of homes off the map, so every pin keeps all of those.
bool pin_covers(const std::optional<GridBox>& pinned, const GridBox& area);

// Whether it is that workspace's base or newest listing. Only such a pin is sure to reach as far as it does.
bool is_pinned_for(const CatalogView& view, WorkspaceId space, Timestamp at);

// No pin keeps staged rows. They stay for as long as a request can take, beyond the horizon.
inline bool may_drop_staged(Timestamp written, Timestamp horizon) {
  return written + kAnswerWithin < horizon;
}

}  // namespace varde
