#include "map/geo/grid.h"

#include <bit>
#include <cmath>

namespace varde {
namespace {

// A step is about 5 cm on the ground in both parts: degrees in the middle, metres outside it.
constexpr double kInnerReach = 256;
constexpr double kInnerSteps = 1 << 21;
constexpr double kOuterSteps = 16;
constexpr double kCentre = 1 << 30;
constexpr double kInnerHalf = kInnerReach * kInnerSteps;

constexpr Key kXBits = key_of({UINT32_MAX, 0});

// The coordinate at which a grid step begins.
double edge_of(double step) {
  const double offset = step - kCentre;
  const double inner = std::clamp(offset, -kInnerHalf, kInnerHalf);
  return inner / kInnerSteps + (offset - inner) / kOuterSteps;
}

uint32_t gather_even_bits(uint64_t bits) {
  bits &= 0x5555555555555555;
  bits = (bits | bits >> 1) & 0x3333333333333333;
  bits = (bits | bits >> 2) & 0x0f0f0f0f0f0f0f0f;
  bits = (bits | bits >> 4) & 0x00ff00ff00ff00ff;
  bits = (bits | bits >> 8) & 0x0000ffff0000ffff;
  return static_cast<uint32_t>(bits | bits >> 16);
}

}  // namespace

uint32_t to_grid(double coordinate) {
  if (std::abs(coordinate) < kInnerReach) {  // As below, without calls to floor().
    const double steps = coordinate * kInnerSteps;
    const auto whole = static_cast<int64_t>(steps);
    return static_cast<int64_t>(kCentre) + whole - (steps < static_cast<double>(whole) ? 1 : 0);
  }
  const double inner = std::clamp(coordinate, -kInnerReach, kInnerReach);
  const double step =
      kCentre + std::floor(inner * kInnerSteps) + std::floor((coordinate - inner) * kOuterSteps);
  return step > 0 ? static_cast<uint32_t>(std::min<double>(step, kGridMax)) : 0;
}

GridBox to_grid(const Box& box) {
  return {to_grid(box.min_x), to_grid(box.min_y), to_grid(box.max_x), to_grid(box.max_y)};
}

Box from_grid(const GridBox& box) {
  const auto low = [](uint32_t step) { return step == 0 ? -kFar : edge_of(step); };
  const auto high = [](uint32_t step) { return step >= kGridMax ? kFar : edge_of(step + 1.0); };
  return {low(box.min_x), low(box.min_y), high(box.max_x), high(box.max_y)};
}

GridPoint point_of(Key key) {
  return {std::min(gather_even_bits(key), kGridMax), gather_even_bits(key >> 1)};
}

GridBox box_of(Key key) {
  const GridPoint point = point_of(key);
  return {point.x, point.y, point.x, point.y};
}

GridBox bounds_of(KeyRange keys) {
  std::optional<GridBox> bounds;
  // Each aligned block of keys is a rectangle.
  for (std::optional<Key> key = next_key_in(kEverywhere, keys.begin); key && *key < keys.end;) {
    const int bits =
        std::min<int>({std::countr_zero(*key), static_cast<int>(std::bit_width(keys.end - *key)) - 1, 62});
    const Key last = *key + ((Key{1} << bits) - 1);
    const GridBox block = box_of(*key).merged(box_of(last));
    bounds = bounds ? bounds->merged(block) : block;
    key = next_key_in(kEverywhere, last + 1);
  }
  return bounds.value_or(box_of(keys.begin));
}

Key off_map_key(uint64_t hash) { return kOffMap | hash >> 2; }

// BIGMIN of Tropf and Herzog (1981): halve the box where its corners' keys first differ, and keep the
// half that `from` is in.
std::optional<Key> next_key_in(const GridBox& box, Key from) {
  Key low = first_key(box);
  Key high = last_key(box);
  // A walk through the shards of a large box nearly always asks from inside it.
  const auto is_between = [&](Key axis) {
    return (low & axis) <= (from & axis) && (from & axis) <= (high & axis);
  };
  if (is_between(kXBits) && is_between(~kXBits)) return from;
  std::optional<Key> upper_half;
  while (true) {
    if (from <= low) return low;
    if (from > high) return upper_half;
    const Key bit = std::bit_floor(low ^ high);
    const Key same_axis_below = ((bit & kXBits) != 0 ? kXBits : ~kXBits) & (bit - 1);
    const Key upper_low = (low | bit) & ~same_axis_below;
    if ((from & bit) != 0) {
      low = upper_low;
    } else {
      upper_half = upper_low;
      high = (high & ~bit) | same_axis_below;
    }
  }
}

Key roundest_key(Key low, Key high) { return high & ~(std::bit_floor(low ^ high) - 1); }

}  // namespace varde
