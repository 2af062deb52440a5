#pragma once

#include <array>

#include "base/types.h"

namespace varde {

uint32_t crc32c(BytesView bytes);
// Fast, and the same on every machine. Not for input that an adversary could aim.
uint64_t hash64(BytesView bytes, uint64_t seed = 0);
// The first 128 bits of SHA-256, for names that must not collide.
std::array<uint64_t, 2> hash128(BytesView bytes);

// hash128() of bytes that come in pieces.
class Hasher {
 public:
  Hasher();
  void add(BytesView bytes);
  std::array<uint64_t, 2> finish();

 private:
  alignas(uint64_t) std::array<char, 112> state_{};
};

}  // namespace varde
