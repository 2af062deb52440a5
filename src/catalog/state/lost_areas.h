// Keys that no disk has after an override, until an operator accepts their loss: see
// shard/reshape/supersession.h.
#pragma once

#include <memory>
#include <vector>

#include "base/types.h"
#include "map/geo/grid.h"

namespace varde {

struct LostArea {
  GroupId heir = 0;  // The shard that would take them on.
  KeyRange keys;
  bool accepted = false;
};

// Those that one host's leaders have found. Each is listed for as long as its finder holds it.
class LostAreas {
 public:
  [[nodiscard]] std::shared_ptr<LostArea> add(LostArea area) {
    std::erase_if(areas_, [](const auto& each) { return each.expired(); });
    auto held = std::make_shared<LostArea>(area);
    areas_.push_back(held);
    return held;
  }

  [[nodiscard]] std::vector<std::shared_ptr<LostArea>> all() const {
    std::vector<std::shared_ptr<LostArea>> held;
    for (const auto& each : areas_) {
      if (!each.expired()) held.push_back(each.lock());
    }
    return held;
  }

 private:
  std::vector<std::weak_ptr<LostArea>> areas_;
};

}  // namespace varde
