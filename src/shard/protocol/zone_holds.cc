#include "shard/protocol/zone_holds.h"

#include "base/effort.h"
#include "base/env/promises.h"
#include "shard/protocol/overlay.h"

namespace varde {
namespace {

// A feature that moves out of a zone gets by, which costs the holder one more setback.
bool writes_in(const Part& part, const Store& store, CollectionId collection,
               std::span<const GridBox> zones) {
  for (const WorkspaceId space : part.overlays()) {
    const Overlay overlay(store, space);
    if (std::ranges::any_of(zones, [&](const GridBox& zone) { return overlay.writes(collection, zone); }))
      return true;
  }
  return std::ranges::any_of(part.writes, [&](const RowWrite& write) {
    if (write.row.layer != live_layer(collection)) return false;
    charge(50ns);
    const std::optional<Feature> row =
        write.image ? Feature(*write.image) : feature_of(store.find(write.row.layer, write.row.id));
    return row && std::ranges::any_of(zones, [&](const GridBox& zone) { return zone.touches(row->box()); });
  });
}

}  // namespace

void ZoneHolds::set(const ZoneHoldRequest& request, Timestamp now) {
  holds_[request.holder] = {request, now + request.lease};
  expire(now);
}

void ZoneHolds::expire(Timestamp now) {
  std::erase_if(holds_, [&](const auto& hold) { return hold.second.until <= now; });
}

Duration ZoneHolds::time_held(const Part& part, const Store& store, Timestamp now) const {
  const auto own = holds_.find(part.holder);
  const std::pair seniority(own == holds_.end() ? kForever : own->second.terms.taken, part.holder);
  for (const auto& [holder, hold] : holds_) {
    const Timestamp until = std::min(hold.until, part.first_tried + kStarvation);
    if (until <= now || seniority <= std::pair(hold.terms.taken, holder)) continue;
    for (const auto& [collection, zones] : hold.terms.zones) {
      if (writes_in(part, store, collection, zones)) return Duration(raw(until) - raw(now));
    }
  }
  return 0ns;
}

}  // namespace varde
