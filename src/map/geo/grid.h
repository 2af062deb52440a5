// The plane that shards and indexes divide. Coordinates map to an integer grid by one fixed monotone
// function, fine enough for degrees and for metres, and grid points map to keys along the Z curve.
//
// Rows y >= 2^31 are off the map. They hold what has no place: the homes of client-chosen ids, and
// workspace records. Their keys are the upper half of the key space.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <limits>
#include <optional>

namespace varde {

// Closed, and never empty.
template <class Coordinate>
struct BoxOf {
  Coordinate min_x = 0, min_y = 0, max_x = 0, max_y = 0;

  [[nodiscard]] bool touches(const BoxOf& other) const {
    // Without branches: a search tests hundreds of boxes, and no outcome can be predicted.
    return int{min_x <= other.max_x} + int{other.min_x <= max_x} + int{min_y <= other.max_y} +
               int{other.min_y <= max_y} ==
           4;
  }
  [[nodiscard]] bool contains(const BoxOf& other) const {
    return min_x <= other.min_x && other.max_x <= max_x && min_y <= other.min_y && other.max_y <= max_y;
  }
  [[nodiscard]] BoxOf merged(const BoxOf& other) const {
    return {std::min(min_x, other.min_x), std::min(min_y, other.min_y), std::max(max_x, other.max_x),
            std::max(max_y, other.max_y)};
  }
  [[nodiscard]] BoxOf grown(Coordinate margin) const {
    return {min_x - margin, min_y - margin, max_x + margin, max_y + margin};
  }
  [[nodiscard]] BoxOf transposed() const { return {min_y, min_x, max_y, max_x}; }
  // Requires touches(other).
  [[nodiscard]] BoxOf clipped(const BoxOf& other) const {
    return {std::max(min_x, other.min_x), std::max(min_y, other.min_y), std::min(max_x, other.max_x),
            std::min(max_y, other.max_y)};
  }
  bool operator==(const BoxOf&) const = default;
};
using Box = BoxOf<double>;  // In a collection's own coordinates.
using GridBox = BoxOf<uint32_t>;

inline double size_of(const GridBox& box) {
  return (box.max_x - box.min_x + 1.0) * (box.max_y - box.min_y + 1.0);
}

inline constexpr double kFar = std::numeric_limits<double>::max();
inline constexpr Box kWholePlane{-kFar, -kFar, kFar, kFar};

// Monotone in each axis: if a <= b in x and in y, then key_of(a) <= key_of(b).
using Key = uint64_t;
inline constexpr Key kOffMap = Key{1} << 63;
inline constexpr Key kEndKey = UINT64_MAX;  // Above the key of every grid point.

struct KeyRange {
  Key begin = 0, end = kEndKey;  // Half open.
  [[nodiscard]] bool contains(Key key) const { return begin <= key && key < end; }
  auto operator<=>(const KeyRange&) const = default;
};

struct GridPoint {
  uint32_t x = 0, y = 0;  // x < 2^31.
};

inline constexpr uint32_t kGridMax = (1U << 31) - 1;
inline constexpr GridBox kWholeMap{0, 0, kGridMax, kGridMax};
inline constexpr GridBox kOffMapBox{0, kGridMax + 1, kGridMax, UINT32_MAX};
inline constexpr GridBox kEverywhere{0, 0, kGridMax, UINT32_MAX};

// Half of the grid covers [-256, 256] and the rest reaches to +-2^25; beyond that it clamps.
uint32_t to_grid(double coordinate);
GridBox to_grid(const Box& box);
Box from_grid(const GridBox& box);  // Contains every point that maps into `box`, which is on the map.

// Bits of x and y alternate, y's on top. Since x < 2^31, a key with bit 62 set belongs to no point.
constexpr Key key_of(GridPoint point) {
  const auto spread = [](uint64_t bits) {
    bits = (bits | bits << 16) & 0x0000ffff0000ffff;
    bits = (bits | bits << 8) & 0x00ff00ff00ff00ff;
    bits = (bits | bits << 4) & 0x0f0f0f0f0f0f0f0f;
    bits = (bits | bits << 2) & 0x3333333333333333;
    return (bits | bits << 1) & 0x5555555555555555;
  };
  return spread(point.x) | spread(point.y) << 1;
}
GridPoint point_of(Key key);
inline bool is_point(Key key) { return key_of(point_of(key)) == key; }
GridBox box_of(Key key);           // That one point.
GridBox bounds_of(KeyRange keys);  // The smallest box around a non-empty range.
Key off_map_key(uint64_t hash);
inline Key first_key(const GridBox& box) { return key_of({box.min_x, box.min_y}); }
inline Key last_key(const GridBox& box) { return key_of({box.max_x, box.max_y}); }

// The smallest key at or above `from` whose point is in the box.
std::optional<Key> next_key_in(const GridBox& box, Key from);
inline bool touches(const GridBox& box, KeyRange keys) {
  return next_key_in(box, keys.begin).value_or(kEndKey) < keys.end;
}

// The key in (low, high] with the most trailing zeros: cutting there leaves the squarest cells.
Key roundest_key(Key low, Key high);

}  // namespace varde
