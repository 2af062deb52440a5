#include "map/feature/field_order.h"

#include <algorithm>

#include "base/effort.h"
#include "map/feature/json.h"
#include "map/feature/patch.h"

namespace varde {
namespace {

constexpr size_t kMostOrders = 256, kMostBytes = 256 << 10;

using Order = std::vector<json::Member>;

Order with_last_at(Order order, size_t place) {
  const std::span rest = std::span(order).subspan(place);
  std::ranges::rotate(rest, rest.end() - 1);
  return order;
}

}  // namespace

bool any_earlier_order(Feature feature, FunctionRef<bool(Feature)> is_it) {
  size_t left = std::min(kMostOrders, kMostBytes / feature.bytes().size());
  if (left == 0 || feature.is_stub()) return false;
  const auto passes = [&](const Order& order) {
    --left;
    charge(300ns + per_kilobyte(2us, feature.bytes().size()));
    json::ObjectWriter properties;
    for (const json::Member& member : order) properties.add(member);
    return is_it(Feature(with_properties(feature, properties.finish())));
  };
  const Order present = json::members(feature.properties());
  for (size_t place = 0; place + 1 < present.size() && left > 0; ++place) {
    if (passes(with_last_at(present, place))) return true;
  }
  for (size_t place = 0; place + 1 < present.size() && left > 0; ++place) {
    const Order half_way = with_last_at(present, place);
    for (size_t other = 0; other + 1 < present.size() && left > 0; ++other) {
      if (passes(with_last_at(half_way, other))) return true;
    }
  }
  return false;
}

}  // namespace varde
