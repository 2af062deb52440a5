#include "map/feature/geojson.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "map/feature/layout.h"
#include "map/feature/packed_geometry.h"
#include "map/feature/plain.h"
#include "map/feature/samples.h"

namespace varde {
namespace {

using testing::HasSubstr;

std::string feature_text(std::string_view geometry, std::string_view properties = "null") {
  return fmt::format(R"({{"type":"Feature","id":7,"geometry":{},"properties":{}}})", geometry, properties);
}

std::string round_trip(std::string_view text) {
  const Result<Bytes> bytes = parse_feature(text);
  if (!bytes) return "refused: " + bytes.error().detail;
  EXPECT_TRUE(Feature::validate(*bytes));
  return to_geojson(Feature(*bytes));
}

TEST(GeoJson, EveryKindOfGeometryComesBackAsWritten) {
  for (const char* geometry : {
           "null",
           R"({"type":"Point","coordinates":[]})",
           R"({"type":"Point","coordinates":[-0.0000001,47.1234567,-3.25]})",
           R"({"type":"Point","coordinates":[-0.0,1e+300]})",
           R"({"type":"Point","coordinates":[0.30000000000000004,5e-324]})",
           R"({"type":"Point","coordinates":[0.000000000000001,-1.123456789012345]})",
           R"({"type":"LineString","coordinates":[]})",
           R"({"type":"LineString","coordinates":[[597000.125,6643000],[-10,0.5]]})",
           R"({"type":"LineString","coordinates":[[1,2],[3,4,5.5]]})",
           R"({"type":"Polygon","coordinates":[[[0,0],[0,9],[9,0],[0,0]],[[1,1],[1,2],[2,1],[1,1]]]})",
           R"({"type":"MultiPoint","coordinates":[[1,2],[3,4]]})",
           R"({"type":"MultiLineString","coordinates":[[],[[1,2],[3,4]]]})",
           R"({"type":"MultiPolygon","coordinates":[[[[0,0,1],[9,0,1],[0,9,1],[0,0,1]]],[]]})",
           R"({"type":"GeometryCollection","geometries":[]})",
           R"({"type":"GeometryCollection","geometries":[{"type":"GeometryCollection","geometries":[)"
           R"({"type":"Point","coordinates":[1,2]}]}]})",
       }) {
    EXPECT_EQ(round_trip(feature_text(geometry)), feature_text(geometry));
  }
}

// Most steps are short, so that whole stretches share all but their decimals.
TEST(GeoJson, PathsInDegreesComeBackAsWritten) {
  Random random(1);
  for (int round = 0; round < 3000; ++round) {
    const auto decimals = static_cast<int>(4 + random.below(6));
    const int64_t unit = packed::kPowersOfTen[decimals], longest = int64_t{1} << random.below(22);
    const auto within = [&](int64_t reach) {
      return static_cast<int64_t>(random.below(2 * reach + 1)) - reach;
    };
    const auto next = [&](int64_t& number) {
      number += within(random.chance(0.02) ? 100 * unit : longest);
      if (random.chance(0.05)) number -= number % packed::kPowersOfTen[random.below(decimals + 1)];
      std::string text = fmt::format("{}{}.{:0{}}", number < 0 ? "-" : "", std::abs(number) / unit,
                                     std::abs(number) % unit, decimals);
      text.erase(text.find_last_not_of('0') + 1);
      if (text.ends_with('.')) text.pop_back();
      return text;
    };
    const int64_t reach = unit * packed::kPowersOfTen[random.below(6)];
    int64_t x = within(reach), y = within(reach);
    std::vector<std::string> positions(2 + random.below(round % 10 == 0 ? 400 : 30));
    for (std::string& position : positions)
      position = fmt::format("[{}]", fmt::join({next(x), next(y)}, ","));
    const std::string text =
        feature_text(fmt::format(R"({{"type":"LineString","coordinates":[{}]}})", fmt::join(positions, ",")));
    ASSERT_EQ(round_trip(text), text);
  }
}

TEST(GeoJson, CoordinatesComeBackBitForBit) {
  samples::Shapes shapes{Random(1)};
  Random& random = shapes.random;
  for (int i = 0; i < 5000; ++i) {
    shapes.steps_per_unit = random.chance(0.1) ? 7 : std::pow(10, random.below(17));
    shapes.reach = std::pow(10, random.below(18));
    Geometry geometry = shapes.any();
    if (random.chance(0.3)) for_each_vertex(geometry, [&](Vertex& vertex) { vertex.z = -vertex.x; });
    const Bytes bytes = *make_feature(geometry, "{}", "1");
    ASSERT_EQ(Feature(bytes).geometry(), geometry);
    ASSERT_EQ(*parse_feature(to_geojson(Feature(bytes))), bytes);
  }
}

// The writer keeps what comes before the decimals from one number, and one feature, to the next.
TEST(GeoJson, NeighbouringNumbersAreWrittenEachByItself) {
  Random random(3);
  for (int round = 0; round < 20'000; ++round) {
    const auto decimals = static_cast<int>(random.below(10));
    const auto unit = static_cast<int64_t>(std::pow(10, decimals));
    const auto number = [&] {
      const auto whole = static_cast<int64_t>(random.below(5)) - 2 + (round % 7 == 0 ? 100'000 : 0);
      const auto step = static_cast<int64_t>(random.below(round % 2 == 0 ? 5 : 40'000)) - 2;
      std::string text = fmt::format("{:.{}f}", static_cast<double>(whole * unit + step) / unit, decimals);
      if (decimals > 0) text.erase(text.find_last_not_of('0') + 1);
      if (text.ends_with('.')) text.pop_back();
      return text;
    };
    std::vector<std::string> vertices(4);
    for (std::string& vertex : vertices) vertex = fmt::format("[{},{},{}]", number(), number(), number());
    const std::string line =
        fmt::format(R"({{"type":"LineString","coordinates":[{}]}})", fmt::join(vertices, ","));
    ASSERT_THAT(round_trip(R"({"type":"Feature","properties":null,"geometry":)" + line + "}"),
                HasSubstr(line));
  }
}

TEST(GeoJson, PropertiesKeepTheirOrderAndValues) {
  const std::string stored =
      R"({"z":-9223372036854775808,"u":18446744073709551615,"d":1.0,"big":1e+21,"s":"Ø\"\\\n\u0001","":[{},[],true,null]})";
  EXPECT_EQ(round_trip(feature_text("null", stored)), feature_text("null", stored));
  EXPECT_EQ(round_trip(feature_text("null", R"({ "\u00d8\/" : 1.50E1 })")),
            feature_text("null", R"({"Ø/":15.0})"));
  const std::string long_text =
      feature_text("null", fmt::format(R"({{"a":"{}"}})", std::string(100'000, 'x')));
  EXPECT_EQ(round_trip(long_text), long_text);
}

TEST(GeoJson, TakesFilesAsTheyAreSaved) {
  EXPECT_EQ(
      round_trip(
          "\xef\xbb\xbf{\r\n\"id\":7,\"crs\":{\"type\":\"name\"},\"bbox\":[1,2,1,2],\"type\":\"Feature\","
          "\"geometry\":{\"coordinates\":[1,2],\"crs\":null,\"type\":\"Point\"}}\r\n"),
      feature_text(R"({"type":"Point","coordinates":[1,2]})"));
}

TEST(GeoJson, RefusalsNameTheCause) {
  const std::pair<std::string, const char*> cases[] = {
      {"", "found nothing"},
      {"{", "malformed JSON"},
      {"[]", "must be a JSON object"},
      {R"({"geometry":null})", R"("type": "Feature")"},
      {R"({"type":"Feature","id":1.5,"geometry":null})", "string or an integer"},
      {feature_text(R"({"type":"Circle"})"), "unknown geometry type \"Circle\""},
      {feature_text(R"({"type":"Point"})"), "needs an array \"coordinates\""},
      {feature_text(R"({"type":"Point","coordinates":[1]})"), "at least 2 numbers"},
      {feature_text(R"({"type":"Point","coordinates":[1,"2"]})"), "only numbers"},
      {feature_text(R"({"type":"Point","coordinates":[1,2,3,4]})"), "M is not stored"},
      {feature_text(R"({"type":"Point","coordinates":[1,1e999]})"), "64 bits"},
      {feature_text(R"({"type":"LineString","coordinates":[1,2]})"), "not nested"},
      {feature_text(R"({"type":"LineString","coordinates":[[1,2]]})"), "at least 2 positions"},
      {feature_text(R"({"type":"Polygon","coordinates":[[[0,0],[1,0],[1,1],[0,1]]]})"), "not closed"},
      {feature_text(R"({"type":"GeometryCollection","geometries":[null]})"), "cannot hold a null"},
      {feature_text("null", "[]"), "object or null"},
      {feature_text("null", R"({"a":{"b":1,"\u0062":2}})"), "\"b\" is repeated"},
      {feature_text("null", "{\"a\":" + std::string(99, '[') + std::string(99, ']') + "}"),
       "nested more than"},
  };
  for (const auto& [text, cause] : cases) EXPECT_THAT(round_trip(text), HasSubstr(cause));
}

TEST(GeoJson, SizeLimitsAreExact) {
  Geometry line = Geometry::line(Path(kMaxVertices));
  EXPECT_TRUE(Feature::validate(*make_feature(line, "null")));
  line.paths[0].emplace_back();
  EXPECT_TRUE(make_feature(line, "null").is(Errc::too_large));
  EXPECT_TRUE(make_feature({}, "{\"a\":\"" + std::string(kMaxFeatureBytes, 'x') + "\"}").is(Errc::too_large));
}

TEST(Validate, AcceptsOnlyWhatWouldBeEncodedSo) {
  const Bytes good = *make_feature(Geometry::line({{10, 60}, {11.5, 61}}), R"({"a":1})");
  for (size_t size = 0; size < good.size(); ++size) EXPECT_FALSE(Feature::validate(good.substr(0, size)));
  EXPECT_FALSE(Feature::validate(good + '\0'));
  for (size_t at = sizeof(FeatureId); at < good.find('{'); ++at) {
    Bytes changed = good;
    changed[at] ^= 1;
    EXPECT_FALSE(Feature::validate(changed)) << at;
  }
  EXPECT_FALSE(Feature::validate(make_note({}, {}, "x")));
}

bool comes_back_when_made_afresh(Feature feature) {
  const layout::Sections given = layout::split(feature);
  const Result<Geometry> geometry = packed::unpack(given.shape.geometry);
  if (!geometry) return false;
  // The space takes the properties through the parser.
  const Result<Bytes> fresh = make_feature(*geometry, Bytes(given.properties) + ' ', given.client_id);
  return fresh && with_id(Feature(*fresh), given.id, Feature(*fresh).client_id()) == feature.bytes();
}

TEST(Validate, TheQuickLookAcceptsNothingThatTheFullCheckRefuses) {
  constexpr std::string_view kTelling = "\"\\,:{}-+.e01239 \x80\xc3\n";
  samples::Shapes shapes{Random(1)};
  Random& random = shapes.random;
  int whole = 0, damaged = 0;
  for (int i = 0; i < 4000; ++i) {
    shapes.steps_per_unit = std::pow(10, random.below(16));
    shapes.origin = random.chance(0.5) ? 0 : std::pow(10, random.below(16));
    Geometry geometry = shapes.any();
    if (random.chance(0.3)) for_each_vertex(geometry, [&](Vertex& vertex) { vertex.z = -vertex.x; });
    const Bytes good = *make_feature(geometry, R"({"a":-10,"b":"Øy","c":0.5,"d":true,"e":0,"f":1e+21})",
                                     random.chance(0.5) ? "10" : R"("x")");
    if (!is_plainly_valid(Feature(good))) continue;
    ++whole;
    for (int attempt = 0; attempt < 500; ++attempt) {
      Bytes bytes = good;
      for (uint64_t edits = 1 + random.below(2); edits > 0; --edits) {
        char& byte = bytes[sizeof(FeatureId) + random.below(bytes.size() - sizeof(FeatureId))];
        byte = random.chance(0.5) ? kTelling[random.below(kTelling.size())]
                                  : static_cast<char>(byte ^ 1 << random.below(8));
      }
      if (!is_plainly_valid(Feature(bytes))) continue;
      ++damaged;
      ASSERT_TRUE(comes_back_when_made_afresh(Feature(bytes))) << testing::PrintToString(bytes);
    }
  }
  EXPECT_GT(whole, 500);
  EXPECT_GT(damaged, 5000);
}

TEST(Ids, SurviveTextAndPlaceAFeatureWithoutGeometry) {
  const FeatureId id = id_for_name("Ø \"7\"");
  EXPECT_EQ(id_for_name(name_of_client_id(R"("Ø \"7\"")")), id);
  EXPECT_EQ(name_of_client_id("7"), name_of_client_id("\"7\""));
  EXPECT_EQ(parse_id(format_id(id)), id);
  EXPECT_EQ(parse_id("unknown_id"), std::nullopt);
  const Bytes bytes = with_id(Feature(*make_feature({}, "{}")), id, "");
  EXPECT_EQ(Feature(bytes).first_key_in(kEverywhere), id.home);
  EXPECT_THAT(to_geojson(Feature(bytes)), HasSubstr('"' + format_id(id) + '"'));
}

}  // namespace
}  // namespace varde
