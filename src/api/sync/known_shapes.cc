#include "api/sync/known_shapes.h"

#include <openssl/evp.h>

#include "base/hash.h"
#include "map/feature/sketch.h"
#include "map/geo/wkb.h"

namespace varde::api {

Result<KnownShapes> KnownShapes::parse(std::string_view base64) {
  constexpr size_t kLongest = 32 << 10;
  if (base64.size() > kLongest) return fail(Errc::too_large, "Varde-Shapes may have {} characters", kLongest);
  std::vector<unsigned char> text(base64.begin(), base64.end()), bytes(kLongest);
  const int size =
      text.empty() ? 0 : EVP_DecodeBlock(bytes.data(), text.data(), static_cast<int>(text.size()));
  if (size < 0) return Error{Errc::invalid, "Varde-Shapes must be base64, with its padding"};
  KnownShapes shapes;
  for (int at = 0; at + 4 <= size; at += 4)
    shapes.prefixes_.push_back(load_fixed<uint32_t>(reinterpret_cast<const char*>(&bytes[at])));
  std::ranges::sort(shapes.prefixes_);
  return shapes;
}

std::optional<uint64_t> KnownShapes::find(Feature feature) const {
  if (empty() || !feature.has_geometry()) return std::nullopt;
  const uint64_t hash = hash128(id_as_text(feature) + to_wkb(feature.geometry()))[0];
  return std::ranges::binary_search(prefixes_, static_cast<uint32_t>(hash)) ? std::optional(hash)
                                                                            : std::nullopt;
}

}  // namespace varde::api
