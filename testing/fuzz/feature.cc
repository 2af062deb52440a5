// Whatever Feature::validate accepts is safe to use, and is what its own GeoJSON encodes to.
#include "map/feature/geojson.h"

using namespace varde;

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  // Chance would never find a valid header, so input that is GeoJSON with a tail is encoded first, and
  // the tail's pairs of bytes then say where and how to damage it.
  const BytesView input(data, size);
  const size_t line_end = std::min(input.find('\n'), size);
  const Result<Bytes> parsed = parse_feature(input.substr(0, line_end));
  Bytes bytes = parsed ? *parsed : Bytes(input);
  for (size_t i = line_end + 1; parsed && i + 1 < size; i += 2) {
    bytes[bytes.size() - 1 - static_cast<uint8_t>(input[i]) % bytes.size()] = input[i + 1];
  }

  const Result<Feature> feature = Feature::validate(bytes);
  if (!feature) return 0;
  const Bytes named = with_id(*feature, {}, "1");
  VARDE_CHECK(*parse_feature(to_geojson(Feature(named))) == named);
  if (feature->has_geometry()) VARDE_CHECK(feature->first_key_in(box_of(feature->birthplace())));
  return 0;
}
