#include "shard/protocol/pins.h"

namespace varde {

GridBox world_in_degrees() {
  static const GridBox box = to_grid(Box{-180, -90, 180, 90});
  return box;
}

bool pin_covers(const std::optional<GridBox>& pinned, const GridBox& area) {
  return !pinned || !area.touches(world_in_degrees()) || pinned->contains(area.clipped(world_in_degrees()));
}

bool is_pinned_for(const CatalogView& view, WorkspaceId space, Timestamp at) {
  const auto [first, last] = view.pins.equal_range(at);
  return std::any_of(first, last, [&](const auto& held) {
    const Pin& pin = held.second;
    return pin.owner == space && (pin.kind == Pin::Kind::workspace || pin.kind == Pin::Kind::review);
  });
}

}  // namespace varde
