#pragma once

#include "store/store_impl.h"

namespace varde::storage {

// One layer of one run, as it was at one moment.
struct Extract {
  Part part;
  Layer layer;
  size_t slots = 0;  // Of a memtable, which may grow meanwhile.

  [[nodiscard]] const Memtable* memtable() const { return dynamic_cast<const Memtable*>(part.run.get()); }
};

inline std::vector<Extract> extracts_of(std::initializer_list<const Tier*> tiers, Layer layer, Timestamp at) {
  const Lifetimes visible = Lifetimes::visible_at(at);
  std::vector<Extract> extracts;
  for (const Tier* tier : tiers) {
    for (const Part& part : tier->parts) {
      if (!part.run->summary().bounds.may_hold(visible) || !part.run->has(layer)) continue;
      Extract& extract = extracts.emplace_back(part, layer);
      if (const Memtable* table = extract.memtable()) extract.slots = table->slots(layer);
    }
  }
  return extracts;
}

}  // namespace varde::storage
