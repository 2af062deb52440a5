#include "base/hash.h"

#include <isa-l/crc.h>
// The one-call SHA256() of OpenSSL 3 looks its algorithm up each time, which costs more than a short hash.
#define OPENSSL_API_COMPAT 10101
#include <openssl/sha.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace varde {

uint32_t crc32c(BytesView bytes) {
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~0U);
}

uint64_t hash64(BytesView bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

std::array<uint64_t, 2> hash128(BytesView bytes) {
  Hasher hasher;
  hasher.add(bytes);
  return hasher.finish();
}

Hasher::Hasher() {
  static_assert(sizeof state_ >= sizeof(SHA256_CTX));
  SHA256_Init(new (state_.data()) SHA256_CTX);
}

void Hasher::add(BytesView bytes) {
  SHA256_Update(reinterpret_cast<SHA256_CTX*>(state_.data()), bytes.data(), bytes.size());
}

std::array<uint64_t, 2> Hasher::finish() {
  std::array<uint64_t, 4> digest{};
  SHA256_Final(reinterpret_cast<unsigned char*>(digest.data()), reinterpret_cast<SHA256_CTX*>(state_.data()));
  return {digest[0], digest[1]};
}

}  // namespace varde
