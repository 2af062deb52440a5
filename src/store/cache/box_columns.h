#pragma once

#include <cstring>
#include <utility>

#include "map/geo/grid.h"

namespace varde::storage {

// A view of up to 32 boxes, in groups of four with each edge side by side. One group fills a cache line, and
// is tested at once.
class BoxColumns {
 public:
  static constexpr size_t bytes_for(size_t boxes) { return groups_for(boxes) * sizeof(Group); }

  static void set(char* columns, size_t index, const GridBox& box) {
    char* at = columns + place_of(index);
    for (const uint32_t edge : {box.min_x, box.min_y, box.max_x, box.max_y}) {
      const int32_t value = biased(edge);
      std::memcpy(std::exchange(at, at + sizeof(Lanes)), &value, sizeof value);
    }
  }

  BoxColumns(const char* columns, size_t boxes) : columns_(columns), boxes_(boxes) {}

  [[nodiscard]] GridBox operator[](size_t index) const {
    const auto edge = [at = columns_ + place_of(index)](size_t which) {
      uint32_t value = 0;
      std::memcpy(&value, at + which * sizeof(Lanes), sizeof value);
      return value ^ kBias;
    };
    return {edge(0), edge(1), edge(2), edge(3)};
  }

  // A bit for each box that touches the area.
  [[nodiscard]] uint32_t touching(const GridBox& area) const {
    Bits found{}, bits{1, 2, 4, 8};
    for (size_t index = 0; index < groups_for(boxes_); ++index, bits <<= kLanes) {
      Group group;
      std::memcpy(&group, columns_ + index * sizeof(Group), sizeof group);
      const Lanes apart = (group.min_x > biased(area.max_x)) | (group.min_y > biased(area.max_y)) |
                          (group.max_x < biased(area.min_x)) | (group.max_y < biased(area.min_y));
      found |= bits & ~reinterpret_cast<Bits>(apart);
    }
    return (found[0] | found[1] | found[2] | found[3]) & ((uint64_t{1} << boxes_) - 1);
  }

 private:
  static constexpr size_t kLanes = 4;
  static constexpr uint32_t kBias = 1U << 31;  // Every processor can compare signed lanes.
  using Lanes [[gnu::vector_size(16)]] = int32_t;
  using Bits [[gnu::vector_size(16)]] = uint32_t;
  struct Group {
    Lanes min_x, min_y, max_x, max_y;
  };

  static constexpr size_t groups_for(size_t boxes) { return (boxes + kLanes - 1) / kLanes; }
  static size_t place_of(size_t index) {
    return index / kLanes * sizeof(Group) + index % kLanes * sizeof(int32_t);
  }
  static int32_t biased(uint32_t edge) { return static_cast<int32_t>(edge ^ kBias); }

  const char* columns_;
  size_t boxes_;
};

}  // namespace varde::storage
