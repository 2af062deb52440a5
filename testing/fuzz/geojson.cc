// Any text is refused, or gives a valid feature whose two intersection tests and cover agree.
#include "map/feature/geojson.h"

#include "map/geo/exact.h"

using namespace varde;

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  if (const Result<Bytes> bytes = parse_feature(BytesView(data, size))) {
    const Feature feature = *Feature::validate(*bytes);
    const Box box{1, 1, 2.5, 3};
    VARDE_CHECK(feature.intersects(box) == intersects(feature.geometry(), Geometry::rectangle(box)));
  }
  if (const Result<Patch> patch = parse_patch(BytesView(data, size))) {
    static const Bytes kBefore =
        *make_feature(Geometry::point({1, 2}), R"({"name":"A","tags":{"lanes":[2]}})");
    const Bytes after = *apply_patch(Feature(kBefore), *patch);
    VARDE_CHECK(Feature::validate(after));
    const Bytes laid =
        lay_over(Feature(kBefore), Feature(after), changed_fields(Feature(kBefore), Feature(after)));
    VARDE_CHECK(changed_fields(Feature(laid), Feature(after)).empty());
  }
  return 0;
}
