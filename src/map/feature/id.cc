#include <array>

#include "base/hash.h"
#include "map/feature/feature.h"
#include "map/feature/json.h"

namespace varde {
namespace {

// URL-safe, and in ASCII order, so that ids sort as their FeatureIds do. An id starts with a capital.
constexpr std::string_view kDigits = "-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz";
constexpr size_t kFirstCapital = kDigits.find('A');

}  // namespace

FeatureId id_for_name(std::string_view name) {
  const std::array<uint64_t, 2> hash = hash128(name);
  return {off_map_key(hash[0]), hash[1]};
}

std::string name_of_client_id(BytesView client_id) {
  return client_id.starts_with('"') ? json::unquote(client_id) : std::string(client_id);
}

void write_id(char* out, FeatureId id) {
  __uint128_t bits = __uint128_t{id.home} << 64 | id.tag;
#pragma unroll
  for (size_t i = kIdChars - 1; i > 0; --i, bits >>= 6) out[i] = kDigits[bits & 63];
  out[0] = kDigits[kFirstCapital + bits];
}

std::string format_id(FeatureId id) {
  std::string text(kIdChars, '\0');
  write_id(text.data(), id);
  return text;
}

std::optional<FeatureId> parse_id(std::string_view text) {
  if (text.size() != kIdChars || text[0] < 'A' || text[0] > 'D') return std::nullopt;
  __uint128_t bits = text[0] - 'A';
  for (const char c : text.substr(1)) {
    const size_t digit = kDigits.find(c);
    if (digit == std::string_view::npos) return std::nullopt;
    bits = bits << 6 | digit;
  }
  const FeatureId id{static_cast<Key>(bits >> 64), static_cast<uint64_t>(bits)};
  if (key_of(point_of(id.home)) != id.home) return std::nullopt;
  return id;
}

}  // namespace varde
