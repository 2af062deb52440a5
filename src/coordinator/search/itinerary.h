// The shards that a page of a wide search visits. At first that is each in turn. Once some have had nothing
// for it, a canvass tells which of the next ones have anything. With an index, it does so from the start.
#pragma once

#include "coordinator/search/canvass.h"

namespace varde {

class Itinerary {
 public:
  Itinerary(const Context& context, CollectionId collection, GridBox area, Sought sought)
      : context_(context), collection_(collection), area_(area), sought_(std::move(sought)) {}

  // As in cells.h.
  void for_each_cell(KeyRange within, FunctionRef<bool(Key, KeyRange)> visit) const;

  void note(const SearchReply& reply) { in_vain_ += reply.count == 0 && !reply.more ? 1 : 0; }
  [[nodiscard]] bool should_look_ahead(Key from) const;
  Task<> look_ahead(Key from, Timestamp at, std::optional<OverlayView> overlay);

 private:
  const Context& context_;
  CollectionId collection_;
  GridBox area_;
  Sought sought_;
  std::optional<std::vector<KeyRange>> stops_;
  Key looked_to_ = 0;
  size_t in_vain_ = 0;
  uint32_t most_ = 16;  // Shards for each host to name.
};

}  // namespace varde
