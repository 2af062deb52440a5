#include "catalog/placement/borders.h"

#include <algorithm>

namespace varde::catalog::placement {
namespace {

constexpr uint32_t kProbesToASide = 3;

void lengthen(Borders& borders, size_t with) {
  auto found = std::ranges::find(borders, with, &Border::with);
  if (found == borders.end()) found = borders.insert(found, {static_cast<uint32_t>(with)});
  found->length += 0.5F / kProbesToASide;
}

}  // namespace

std::vector<Borders> borders_of(const std::vector<Group>& groups) {
  std::vector<Key> ends;
  ends.reserve(groups.size());
  for (const Group& group : groups) ends.push_back(group.keys.end);
  std::vector<Borders> borders(groups.size());
  for (size_t index = 0; index < groups.size(); ++index) {
    const KeyRange keys = groups[index].keys;
    if (keys.begin == keys.end || keys.end > kOffMap) continue;
    const auto probe = [&](GridPoint point) {
      if (point.x > kGridMax || point.y > kGridMax) return;
      const auto other = static_cast<size_t>(std::ranges::upper_bound(ends, key_of(point)) - ends.begin());
      if (other == groups.size()) return;
      lengthen(borders[index], other);
      lengthen(borders[other], index);
    };
    const GridBox box = bounds_of(keys);
    for (uint32_t step = 1; step < 2 * kProbesToASide; step += 2) {
      const uint32_t x = box.min_x + (box.max_x - box.min_x) / (2 * kProbesToASide) * step,
                     y = box.min_y + (box.max_y - box.min_y) / (2 * kProbesToASide) * step;
      for (const GridPoint outside :
           {GridPoint{x, box.min_y - 1}, {x, box.max_y + 1}, {box.min_x - 1, y}, {box.max_x + 1, y}})
        probe(outside);
    }
  }
  return borders;
}

}  // namespace varde::catalog::placement
