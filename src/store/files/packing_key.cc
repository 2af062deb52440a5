#include <numeric>

#include "store/run.h"

namespace varde::storage {
namespace {

// The position on a Hilbert curve over the whole grid, without its lowest two bits. The curve is a state
// machine over the bits of x and y, whose transitions are composed here by a parallel prefix scan.
uint64_t hilbert(uint32_t x, uint32_t y) {
  const uint32_t differ = x ^ y;
  const uint32_t neither = ~(x | y);
  const uint32_t only_x = x & ~y;
  uint32_t a = differ | (~differ >> 1);
  uint32_t b = (differ >> 1) ^ differ;
  uint32_t c = (neither >> 1) ^ (~differ & (only_x >> 1)) ^ neither;
  uint32_t d = (differ & (neither >> 1)) ^ (only_x >> 1) ^ only_x;
  for (int shift = 2; shift < 32; shift *= 2) {
    const uint32_t next_a = (a & (a >> shift)) ^ (b & (b >> shift));
    const uint32_t next_b = (a & (b >> shift)) ^ (b & ((a ^ b) >> shift));
    const uint32_t next_c = c ^ (a & (c >> shift)) ^ (b & (d >> shift));
    d ^= (b & (c >> shift)) ^ ((a ^ b) & (d >> shift));
    a = next_a;
    b = next_b;
    c = next_c;
  }
  const uint32_t high_bits = (d ^ (d >> 1)) | ~(differ | (c ^ (c >> 1)));
  return key_of({differ >> 1, high_bits >> 1});
}

}  // namespace

uint64_t packing_key(const GridBox& box) {
  return hilbert(std::midpoint(box.min_x, box.max_x), std::midpoint(box.min_y, box.max_y));
}

}  // namespace varde::storage
