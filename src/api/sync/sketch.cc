#include "api/sync/sketch.h"

#include <bit>
#include <boost/algorithm/hex.hpp>

#include "base/hash.h"
#include "base/numbers.h"

namespace varde::api {
namespace {

constexpr size_t kParts = 3;
constexpr size_t kMostMissing = 100'000;  // A client that has lost more downloads the rest again.

std::string in_hex(std::span<const uint32_t> words) {
  const BytesView bytes(reinterpret_cast<const char*>(words.data()), words.size_bytes());
  std::string text;
  boost::algorithm::hex_lower(bytes, std::back_inserter(text));
  return text;
}

}  // namespace

std::string id_as_text(Feature feature) {
  return feature.client_id().empty() ? format_id(feature.id()) : name_of_client_id(feature.client_id());
}

FeatureMark mark_of(Feature feature, Timestamp version) {
  return std::bit_cast<FeatureMark>(hash128(id_as_text(feature) + '"' + format_hex(raw(version)) + '"'));
}

Task<JsonText> sketch_of(Meter& meter, std::span<const FeatureMark> marks, size_t missing) {
  // A large table can be read with 1.23 cells for each, and a small one needs some to spare.
  const size_t width = missing == 0 ? 0 : std::min(missing, kMostMissing) * 45 / 100 + 30;
  std::vector<uint32_t> cells(kParts * width);
  FeatureMark sum{};
  for (const FeatureMark& mark : marks) {
    if (meter.spent()) co_await meter.refill();
    charge(20ns);
    for (size_t word = 0; word < mark.size(); ++word) sum[word] ^= mark[word];
    for (size_t part = 0; part < kParts && width > 0; ++part)
      cells[part * width + mark[part + 1] % width] ^= mark[0];
  }
  co_return JsonText::object({{"sum", in_hex(sum)}, {"cells", in_hex(cells)}});
}

}  // namespace varde::api
