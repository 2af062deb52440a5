// Columns of a tree's node, which are tested many entries at a time. Results have a bit for each entry.
#pragma once

#include <cstring>
#include <utility>

#include "base/types.h"
#include "map/geo/grid.h"

namespace varde::storage {

// A view of 1 to 32 boxes, in groups of eight with each edge side by side.
class BoxColumns {
 public:
  static constexpr size_t kLanes = 8, kEdgeBytes = kLanes * sizeof(int32_t), kGroupBytes = 4 * kEdgeBytes;
  static constexpr uint32_t kBias = 1U << 31;  // Every processor can compare signed lanes.

  static constexpr size_t bytes_for(size_t boxes) { return (boxes + kLanes - 1) / kLanes * kGroupBytes; }

  static void set(char* columns, size_t index, const GridBox& box) {
    char* at = columns + place_of(index);
    for (const uint32_t edge : {box.min_x, box.min_y, box.max_x, box.max_y}) {
      const uint32_t value = edge ^ kBias;
      std::memcpy(std::exchange(at, at + kEdgeBytes), &value, sizeof value);
    }
  }

  BoxColumns(const char* columns, size_t boxes) : columns_(columns), boxes_(boxes) {}

  [[nodiscard]] GridBox operator[](size_t index) const {
    const auto edge = [at = columns_ + place_of(index)](size_t which) {
      uint32_t value = 0;
      std::memcpy(&value, at + which * kEdgeBytes, sizeof value);
      return value ^ kBias;
    };
    return {edge(0), edge(1), edge(2), edge(3)};
  }

  struct Contact {
    uint32_t touching = 0;
    uint32_t inside = 0;  // Strictly.
  };
  [[nodiscard]] Contact contact(const GridBox& area) const;
  [[nodiscard]] uint32_t touching(const GridBox& area) const { return contact(area).touching; }
  // The box that grows least by taking in another, and then the smallest. Ties go to the last.
  [[nodiscard]] size_t best_for(const GridBox& added) const;

 private:
  static size_t place_of(size_t index) {
    return index / kLanes * kGroupBytes + index % kLanes * sizeof(int32_t);
  }

  const char* columns_;
  size_t boxes_;
};

// Those of 1 to 32 times that are in (after, by]. It reads up to 24 bytes beyond them.
uint32_t times_within(const char* times, size_t count, Timestamp after, Timestamp by);

}  // namespace varde::storage
