#include "coordinator/search/itinerary.h"

#include "coordinator/search/cells.h"

namespace varde {

void Itinerary::for_each_cell(KeyRange within, FunctionRef<bool(Key, KeyRange)> visit) const {
  if (!stops_) return varde::for_each_cell(context_.router, area_, within, visit);
  for (auto key = next_key_in(area_, *stops_, within.begin); key && *key < within.end;) {
    const KeyRange cell = context_.router.cell_of(*key);
    if (!visit(*key, cell)) return;
    key = next_key_in(area_, *stops_, cell.end);
  }
}

bool Itinerary::should_look_ahead(Key from) const {
  constexpr size_t kFewest = 3, kHostsToAShard = 8;
  return from >= looked_to_ &&
         (!sought_.empty() ||
          (in_vain_ >= kFewest && in_vain_ * kHostsToAShard >= context_.catalog.hosts().size()));
}

Task<> Itinerary::look_ahead(Key from, Timestamp at, std::optional<OverlayView> overlay) {
  constexpr uint32_t kMost = 1024;
  const Question question{.at = at,
                          .collections = {collection_},
                          .area = area_,
                          .overlay = overlay,
                          .from = from,
                          .most = most_,
                          .sought = sought_};
  Canvassed answer = co_await canvass(context_, question);
  stops_ = std::move(answer.rest);
  looked_to_ = answer.looked_to;
  in_vain_ = 0;
  most_ = std::min(4 * most_, kMost);
}

}  // namespace varde
