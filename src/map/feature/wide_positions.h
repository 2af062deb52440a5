// Writes GeoJSON positions eight at a time, straight from their stored steps. It knows only the commonest
// case, in which nothing but the decimals changes, and stops where that ends. Private to this folder.
#pragma once

#include <array>

#include "base/types.h"

namespace varde::wide {

struct Axis {
  uint64_t prefix = 0;    // The text between the last number's decimals and its own, padded with zeros.
  uint32_t sign = 0;      // All ones if its numbers are negative.
  uint32_t largest = 0;   // Fractions are from 1 to this.
  uint32_t fraction = 0;  // Of the last number.
};

struct Path {
  std::array<Axis, 2> axes;
  uint32_t widen = 0;  // Takes a fraction to eight decimals.
  BytesView steps;
  size_t vertices = 0;  // That are left. `steps` holds as many.
};

inline constexpr size_t kOverrun = 64;  // Bytes that may be written past the returned end.

bool is_available();                           // It needs AVX-512 with VBMI2.
char* write_positions(char* out, Path& path);  // Moves `path` on by what it has written.

}  // namespace varde::wide
