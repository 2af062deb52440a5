// Any bytes can be read as compact rows, and whatever features they hold survive being coded again.
#include "map/feature/compact_rows.h"

#include "map/feature/geojson.h"

using namespace varde;

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  // Input that starts as GeoJSON is made into rows first, and the pairs of bytes after that line damage them.
  const BytesView input(data, size);
  const size_t line_end = std::min(input.find('\n'), size);
  Bytes compact(input);
  if (const Result<Bytes> parsed = parse_feature(input.substr(0, line_end))) {
    Bytes rows;
    for (uint64_t copy = 0; copy < 6; ++copy) append_row(rows, Feature(*parsed), Timestamp{copy / 2});
    compact = compact_rows(rows);
    VARDE_CHECK(*expand_rows(compact) == rows);
    for (size_t i = line_end + 1; i + 1 < size; i += 2)
      compact[static_cast<uint8_t>(input[i]) * compact.size() / 256] = input[i + 1];
  }
  if (const Result<Bytes> rows = expand_rows(compact))
    VARDE_CHECK(*expand_rows(compact_rows(*rows)) == *rows);
  return 0;
}
