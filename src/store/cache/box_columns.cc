#include "store/cache/box_columns.h"

#include <array>

#include "base/vectorized.h"

namespace varde::storage {
namespace {

constexpr size_t kLanes = BoxColumns::kLanes, kGroups = 4;

using Edges [[gnu::vector_size(32)]] = int32_t;
using Lengths [[gnu::vector_size(32)]] = uint32_t;
using Sizes [[gnu::vector_size(32)]] = float;
using Times [[gnu::vector_size(32)]] = uint64_t;
using EightBits __attribute__((ext_vector_type(8))) = bool;
using FourBits __attribute__((ext_vector_type(4))) = bool;

struct Group {
  Edges min_x, min_y, max_x, max_y;

  [[gnu::always_inline]] static Group at(const char* columns, size_t index) {
    Group group{};
    std::memcpy(&group, columns + index * sizeof group, sizeof group);
    return group;
  }
  [[gnu::always_inline]] static Group all(const GridBox& box) {
    return {Edges{} + biased(box.min_x), Edges{} + biased(box.min_y), Edges{} + biased(box.max_x),
            Edges{} + biased(box.max_y)};
  }

  [[gnu::always_inline]] void take_in(const Group& other) {
    min_x = __builtin_elementwise_min(min_x, other.min_x);
    min_y = __builtin_elementwise_min(min_y, other.min_y);
    max_x = __builtin_elementwise_max(max_x, other.max_x);
    max_y = __builtin_elementwise_max(max_y, other.max_y);
  }
  [[gnu::always_inline]] void measure(Sizes& sizes) const {
    sizes = (__builtin_convertvector(Lengths(max_x) - Lengths(min_x), Sizes) + 1) *
            (__builtin_convertvector(Lengths(max_y) - Lengths(min_y), Sizes) + 1);
  }

  static int32_t biased(uint32_t edge) { return static_cast<int32_t>(edge ^ BoxColumns::kBias); }
};
static_assert(sizeof(Group) == BoxColumns::kGroupBytes);

template <class Bits, class Lanes>
[[gnu::always_inline]] inline uint32_t bits_of(const Lanes& holds) {
  return __builtin_bit_cast(uint8_t, __builtin_convertvector(holds, Bits));
}

uint32_t first_bits(size_t count) { return (uint64_t{1} << count) - 1; }

// Testing the last group again is quicker than a loop whose end the processor cannot guess.
VARDE_VECTORIZED BoxColumns::Contact test_boxes(const char* columns, size_t count, const GridBox& box) {
  const Group area = Group::all(box);
  uint32_t apart = 0, inside = 0;
#pragma unroll
  for (size_t index = 0; index < kGroups; ++index) {
    const Group own = Group::at(columns, std::min(index, (count - 1) / kLanes));
    apart |= bits_of<EightBits>((own.min_x > area.max_x) | (own.min_y > area.max_y) |
                                (own.max_x < area.min_x) | (own.max_y < area.min_y))
             << index * kLanes;
    inside |= bits_of<EightBits>((own.min_x > area.min_x) & (own.min_y > area.min_y) &
                                 (own.max_x < area.max_x) & (own.max_y < area.max_y))
              << index * kLanes;
  }
  return {~apart & first_bits(count), inside & first_bits(count)};
}

VARDE_VECTORIZED uint32_t test_times(const char* column, size_t count, uint64_t after, uint64_t by) {
  constexpr size_t kAtOnce = sizeof(Times) / sizeof(Timestamp);
  uint32_t within = 0;
  for (size_t first = 0; first < count; first += kAtOnce) {
    Times times;
    std::memcpy(&times, column + first * sizeof(Timestamp), sizeof times);
    within |= (bits_of<FourBits>((times > after) & (times <= by)) & first_bits(kAtOnce)) << first;
  }
  return within & first_bits(count);
}

VARDE_VECTORIZED size_t choose_box(const char* columns, size_t count, const GridBox& box) {
  constexpr float kWeightOfSize = 0x1p-16;
  constexpr uint32_t kLastPlace = kGroups * kLanes - 1;
  const Group added = Group::all(box);
  // Positive floats are ordered as their bits are, and the lowest bits can be spared for the place.
  Lengths least = ~Lengths{}, places{0, 1, 2, 3, 4, 5, 6, 7};
  for (size_t index = 0; index * kLanes < count; ++index, places += kLanes) {
    Group own = Group::at(columns, index);
    Sizes before, after;
    own.measure(before);
    own.take_in(added);
    own.measure(after);
    const Lengths cost = (Lengths(after - before + before * kWeightOfSize) | kLastPlace) - places;
    least = __builtin_elementwise_min(least, cost | Lengths(places >= static_cast<uint32_t>(count)));
  }
  return ~__builtin_reduce_min(least) & kLastPlace;
}

}  // namespace

BoxColumns::Contact BoxColumns::contact(const GridBox& area) const {
  return test_boxes(columns_, boxes_, area);
}

size_t BoxColumns::best_for(const GridBox& added) const { return choose_box(columns_, boxes_, added); }

uint32_t times_within(const char* times, size_t count, Timestamp after, Timestamp by) {
  return test_times(times, count, raw(after), raw(by));
}

}  // namespace varde::storage
