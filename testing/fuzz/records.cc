// Any import file is refused or cut into records, and the same ones whatever the size of the chunks.
#include "bulk/record_reader.h"
#include "bulk/stream.h"
#include "map/feature/geojson.h"

using namespace varde;

namespace {

std::optional<std::vector<Bytes>> records_in(Bytes input, size_t chunk_bytes) {
  const Stream file(fmemopen(input.data(), input.size(), "r"), std::fclose);
  RecordReader reader(file.get());
  std::vector<Bytes> records;
  while (const Result<RecordChunk> chunk = reader.next(chunk_bytes)) {
    if (chunk->records.empty()) return records;
    for (const RecordChunk::Record& record : chunk->records) records.emplace_back(chunk->text_of(record));
  }
  return std::nullopt;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  const auto records = records_in({data, size}, 1);
  VARDE_CHECK(records == records_in({data, size}, 1 << 20));
  const Result<Bytes> feature = parse_feature({data, size});
  if (!feature) return 0;
  // A feature is found in a collection, whatever its strings hold.
  const auto listed = records_in(fmt::format(R"({{"features":[{0},{0}]}})", BytesView(data, size)), 1);
  VARDE_CHECK(listed && listed->size() == 2 && *parse_feature(listed->back()) == *feature);
  return 0;
}
