#include "bulk/record_reader.h"

#include <gmock/gmock.h>

namespace varde {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Each record as "number text", then the error or the CRS if there is one.
std::vector<std::string> read_all(std::string input, size_t chunk_bytes = 1) {
  std::FILE* file = fmemopen(input.data(), input.size(), "r");
  RecordReader reader(file);
  std::vector<std::string> seen;
  while (true) {
    const Result<RecordChunk> chunk = reader.next(chunk_bytes);
    if (!chunk) seen.push_back(chunk.error().detail);
    if (!chunk || chunk->records.empty()) break;
    for (const auto& record : chunk->records) {
      seen.push_back(fmt::format("{} {}", record.number, chunk->text_of(record)));
    }
  }
  if (!reader.crs_name().empty()) seen.push_back(reader.crs_name());
  std::fclose(file);
  return seen;
}

TEST(RecordReader, ABrokenLineLosesOnlyItself) {
  EXPECT_THAT(read_all("\xef\xbb\xbf{\"type\":\"Feature\"}\r\n\n{\"a\":[\n\x1e{\"b\":1}"),
              ElementsAre("1 {\"type\":\"Feature\"}\r", "3 {\"a\":[", "4 {\"b\":1}"));
}

TEST(RecordReader, FindsFeaturesAmongOtherMembers) {
  EXPECT_THAT(read_all(R"({"name": "features", "bbox": [1, 2], "count": 2,
                           "crs": {"properties": {"name": "EPSG:3067"}},
                           "features": [ {"a": "}\"]"}, {"features": [{}]} ], "type": "FeatureCollection"})"),
              ElementsAre(R"(1 {"a": "}\"]"})", R"(2 {"features": [{}]})", "EPSG:3067"));
}

TEST(RecordReader, ADocumentMayBeOneFeature) {
  EXPECT_THAT(read_all("{\n\"type\": \"Feature\",\n\"geometry\": null}"),
              ElementsAre(R"(1 {"type":"Feature","geometry":null})"));
}

TEST(RecordReader, ADocumentMayBeAnArrayOfFeatures) {
  EXPECT_THAT(read_all(R"([{"a": 1}, {"b": 2}] [])"), ElementsAre(R"(1 {"a": 1})", R"(2 {"b": 2})"));
}

TEST(RecordReader, SaysWhereACutFileEnds) {
  EXPECT_THAT(read_all(R"({"features": [{}, {"a")"),
              ElementsAre("1 {}", HasSubstr("at byte 18, after 1 features: the input ends too early")));
  EXPECT_THAT(read_all("id,name\n"), ElementsAre(HasSubstr("not GeoJSON")));
}

TEST(RecordReader, RecordsMayStraddleReads) {
  const std::string record = R"({"type":"Feature","text":")" + std::string(300'001, '\\') + R"(""})";
  std::string lines, document = R"({"features":[)";
  for (int i = 0; i < 20; ++i) {
    lines += record + "\n";
    document += (i > 0 ? "," : "") + record;
  }
  for (const std::string& input : {lines, document + "]}"}) {
    const std::vector<std::string> seen = read_all(input, 1 << 20);
    ASSERT_EQ(seen.size(), 20);
    for (size_t i = 0; i < seen.size(); ++i) EXPECT_TRUE(seen[i] == fmt::format("{} {}", i + 1, record));
  }
}

}  // namespace
}  // namespace varde
