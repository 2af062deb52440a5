// An R-tree that is packed once, over boxes in the order of the curve.
#pragma once

#include "base/effort.h"
#include "map/geo/grid.h"

namespace varde {

class BoxIndex {
 public:
  // In the order of their first keys.
  void add(const GridBox& box) {
    for (size_t level = 0, place = levels_.front().size(); level < levels_.size();
         ++level, place /= kFanout) {
      std::vector<GridBox>& boxes = levels_[level];
      if (place == boxes.size()) boxes.push_back(box);
      boxes[place] = boxes[place].merged(box);
    }
  }

  // Calls visit(place) for each box that touches the area.
  template <class Visit>
  void search(const GridBox& area, const Visit& visit) const {
    std::ignore = any_of(area, [&](size_t place) {
      visit(place);
      return false;
    });
  }

  // Likewise, until `holds` is true of one.
  template <class Holds>
  [[nodiscard]] bool any_of(const GridBox& area, const Holds& holds) const {
    size_t top = 0;
    while (top + 1 < levels_.size() && levels_[top].size() > kFanout) ++top;
    return descend(top, 0, levels_[top].size(), area, holds);
  }

 private:
  static constexpr size_t kFanout = 16;

  template <class Holds>
  bool descend(size_t level, size_t first, size_t count, const GridBox& area, const Holds& holds) const {
    charge(30ns);
    const std::vector<GridBox>& boxes = levels_[level];
    for (size_t place = first; place < std::min(first + count, boxes.size()); ++place) {
      if (!boxes[place].touches(area)) continue;
      if (level == 0 ? holds(place) : descend(level - 1, place * kFanout, kFanout, area, holds)) return true;
    }
    return false;
  }

  std::array<std::vector<GridBox>, 6> levels_;  // From the leaves up.
};

}  // namespace varde
