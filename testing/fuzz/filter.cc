// Any text is refused, or gives a predicate whose area holds what it matches.
#include "map/feature/predicate.h"

using namespace varde;

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  static const Bytes kRoad = *make_feature(
      Geometry::line({{0, 0}, {5, 9}}), R"({"name":"Å\n%","lanes":2,"seen":"2024-02-29T01:02:03.5+02:00"})");
  for (const auto& frame :
       {std::optional<FilterFrame>(), std::optional(FilterFrame{}),
        std::optional(FilterFrame{.from_qgis = true}), std::optional(FilterFrame{{.epsg = kWebMercator}})}) {
    const Result<Predicate> predicate = Predicate::compile({.filter = {data, size}, .filter_frame = frame});
    if (predicate && predicate->matches(Feature(kRoad)))
      VARDE_CHECK(Feature(kRoad).first_key_in(predicate->area()));
  }
  return 0;
}
