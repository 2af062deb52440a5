#include "map/feature/predicate.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/random.h"

namespace varde {
namespace {

using testing::HasSubstr;

Bytes at(double x, std::string_view properties = "{}") {
  return *make_feature(Geometry::point({x, 0}), properties);
}
Result<Predicate> compile(std::string filter, std::optional<FilterFrame> frame = FilterFrame{}) {
  return Predicate::compile({.filter = std::move(filter), .filter_frame = std::move(frame)});
}
Predicate where(std::string filter) { return *compile(std::move(filter)); }

const char* truth_of(const std::string& filter, BytesView feature, const std::optional<FilterFrame>& frame) {
  return compile(filter, frame)->matches(Feature(feature))                   ? "true"
         : compile("NOT (" + filter + ")", frame)->matches(Feature(feature)) ? "false"
                                                                             : "unknown";
}

// The model is the same test with each alternative negated twice, which keeps it from becoming a set.
TEST(Filter, LongListsMeanWhatTheirComparisonsDo) {
  const std::vector<std::vector<std::string>> kinds{
      {"0", "1", "-3", "2.5", "301", "9007199254740993", "1e3", "7"},
      {"'0'", "'1'", "' 301 '", "'2.50'", "'true'", "'x'", "''", "'1e3'", "'2024-02-29'"},
      {"TRUE", "DATE('2024-02-29')", "w", "w + 1"}};
  const std::vector<std::string> stored{
      "0",       "1",        "301",   "2.5",  "9007199254740992", "1000",  "8",
      "\"301\"", "\"true\"", "\"x\"", "\"\"", "\"2024-02-29\"",   "\"y\"", "true",
      "false",   "null",     "[1]"};
  Random random(1);
  for (int round = 0; round < 400; ++round) {
    std::vector<std::string> items;
    const uint64_t variety = 1 + random.below(kinds.size()), first = random.below(kinds.size());
    while (items.size() < 10) {
      const auto& kind = kinds[(first + random.below(variety)) % kinds.size()];
      items.insert(items.end(), 3, kind[random.below(kind.size())]);
    }
    const std::string model = fmt::format("NOT NOT v = {}", fmt::join(items, " OR NOT NOT v = "));
    for (const std::string& value : stored) {
      const Bytes feature = at(0, fmt::format(R"({{"v":{},"w":7}})", value));
      for (const auto& frame : {std::optional<FilterFrame>(), std::optional(FilterFrame{})}) {
        if (!compile(model, frame)) continue;
        for (const std::string& filter : {fmt::format("v IN ({})", fmt::join(items, ",")),
                                          fmt::format("v = {}", fmt::join(items, " OR v = "))}) {
          ASSERT_STREQ(truth_of(filter, feature, frame), truth_of(model, feature, frame))
              << filter << " of " << value;
        }
      }
    }
  }
}

TEST(Filter, HasThreeTruthValues) {
  const Bytes road = *make_feature(Geometry::line({{0, 0}, {10, 10}}), R"({"name":"Ålesund's 100%","lanes":2,
      "width":0.1,"osm":9007199254740993,"lit":true,"none":null,"tags":{"lanes":9},"addr:street":"A","a \"b\"":1,
      "date":"2024-02-29","seen":"2024-03-01T01:30:00.5+02:00"})");
  const auto truth = [&](const std::string& filter) {
    const char* now = truth_of(filter, road, FilterFrame{});
    EXPECT_STREQ(truth_of(filter, road, std::nullopt), now) << filter;
    return now;
  };
  for (const char* filter :
       {"TRUE",
        "lanes=2.0",
        "1 < lanes",
        "lanes<>-3",
        "width = 1e-1",
        "osm > 9007199254740992",
        "lit = true",
        "name = 'Ålesund''s 100%'",
        "name LIKE '_les%100\\%'",
        "name not like 'å%'",
        "CASEI(name) LIKE casei('åLE%')",
        "lanes IN (1, 'x', 2)",
        "lanes BETWEEN 2 AND 2 AND lanes NOT BETWEEN 3 AND 4",
        "none IS NULL",
        "missing IS NULL",
        "tags IS NOT NULL",
        "geometry IS NOT NULL",
        "addr:street = 'A'",
        R"(("a ""b""" = 1))",
        "date = DATE('2024-02-29')",
        "seen = TIMESTAMP('2024-02-29T23:30:00.500Z')",
        "none = 1 OR lanes = 2",
        "lanes = 2 OR lanes = 3 AND FALSE",
        "S_INTERSECTS(geometry, BBOX(5,5,6,6))",
        "s_intersects(POINT(3 3), geom)",
        "S_INTERSECTS(geometry, BBOX(170,0,0,1))",
        "S_INTERSECTS(geometry, MULTIPOINT Z (1 0 5, (2 2 5)))",
        "S_INTERSECTS(geometry, GEOMETRYCOLLECTION(POINT EMPTY, LINESTRING(0 1, 1 0)))"}) {
    EXPECT_STREQ(truth(filter), "true") << filter;
  }
  for (const char* filter :
       {"FALSE", "lanes > 2", "osm = 9007199254740992", "name LIKE '%100\\_'", "name LIKE '__lesund%'",
        "lanes IN (1,3)", "none = 1 AND lanes = 3", "seen > DATE('2024-03-01')",
        "S_INTERSECTS(geometry, BBOX(0,6,0,5,9,9))",
        "S_INTERSECTS(geometry, POLYGON((-9 -9,30 -9,30 30,-9 30,-9 -9),(-1 -1,11 -1,11 11,-1 11,-1 -1)))",
        "S_DISJOINT(geometry, POINT(3 3))"}) {
    EXPECT_STREQ(truth(filter), "false") << filter;
  }
  for (const char* filter : {"none = 1", "missing <> 1", "tags = tags", "lanes IN (1,NULL)",
                             "none = 1 OR lanes = 3", "name < DATE('2024-01-01')"}) {
    EXPECT_STREQ(truth(filter), "unknown") << filter;
  }
}

constexpr std::string_view kMixed =
    R"({"code":"301","zip":"0301","ref":"A12","lanes":2,"width":0.1,"lit":true,
    "big":9007199254740993,"owner":"it's","note":"one\ntwo","path":"C:\\new_1","name":"Hauptstraße","none":null})";

TEST(Filter, ReadsWhatQgisAndCql2Write) {
  const Bytes road = at(1, kMixed);
  const std::pair<const char*, std::vector<const char*>> cases[] = {
      {"true",
       {"(code = 301)",
        "zip = 301",
        "code IN (1,301,NULL)",
        "code BETWEEN 40 AND 1000",
        "ref <> 301",
        "ref > 301",
        "lanes = '2'",
        "(lanes = NULL OR lanes = 2)",
        R"(path LIKE '%new\_1')",
        R"(path LIKE 'C:\\%')",
        "lanes LIKE '2%'",
        "width LIKE '0.1'",
        "big = '9007199254740993'",
        "lit = 1",
        "lit = 'true'",
        "(lanes > ( - (1)))",
        "-lanes = -2",
        "lanes-1 = 1",
        "1 + lanes * 3 ^ 2 = 19",
        "((lanes + 1) % 2) = 1",
        "lanes / 20 = width",
        "big - 1 = 9007199254740992",
        "lanes + 1 BETWEEN 3 AND 3",
        "code + 1 = 302",
        "(code + ref) = '301A12'",
        "(lanes IS 2)",
        "(none IS NOT 2)",
        "((lanes > 1) = TRUE)",
        "(lit AND lanes)",
        "S_INTERSECTS(geometry, BBOX(360,0,362,1)) = TRUE",
        R"(owner = 'it\'s')",
        R"(note = 'one\ntwo')",
        R"(path = 'C:\\new_1')",
        R"(path LIKE 'C:\\new\_%')",
        R"(note LIKE '%\n%')",
        "CASEI(name) = CASEI('HAUPTSTRASSE')",
        "CASEI('ΟΔΟΣ') = CASEI('οδος')",
        "CASEI('ﬁ') = CASEI('FI')"}},
      {"false",
       {"code = '0301'", "ref = 301", "lanes IN (1,'x')", "(NOT (lit))", "none IS 2",
        R"(path = 'C:\new_1')"}},
      {"unknown", {"lanes / 0 = 1", "ref * 2 = 1", "none + 1 = 1", "((none = 1) = TRUE)"}}};
  for (const auto& [expected, filters] : cases) {
    for (const char* filter : filters)
      EXPECT_STREQ(truth_of(filter, road, FilterFrame{}), expected) << filter;
  }
  std::string nested = "(lanes = 2)";
  for (int i = 0; i < 150; ++i) nested = fmt::format("({} OR (lanes = {}))", nested, 10 + i);
  EXPECT_TRUE(where(nested).matches(Feature(road)));
}

TEST(Filter, OneThatTheFirstReleaseStoredKeepsItsMeaning) {
  const Bytes road = at(1, kMixed);
  const std::pair<const char*, const char*> cases[] = {
      {R"(path = 'C:\new_1')", "true"},
      {R"(path = 'C:\')", "false"},
      {"CASEI(name) = CASEI('HAUPTSTRASSE')", "false"},
      {"S_INTERSECTS(geometry, POINT(597000 6643000))", "false"},
      {"S_INTERSECTS(geometry, BBOX(360,0,362,1))", "false"},
      {"code = 301", "unknown"},
      {"lanes LIKE '2'", "unknown"}};
  for (const auto& [filter, expected] : cases)
    EXPECT_STREQ(truth_of(filter, road, std::nullopt), expected) << filter;
}

TEST(Filter, RefusalsNameTheCause) {
  const std::pair<std::string, const char*> cases[] = {
      {"lanes", "expected a comparison"},
      {"lanes = ", "at the end"},
      {"lanes = 2 2", "expected AND, OR or the end at \"2\""},
      {"lanes = NULL", "IS NULL"},
      {"name = 'x", "not closed"},
      {"name LIKE name", "quoted pattern"},
      {"upper(name) = 'X'", "\"upper\" is not supported"},
      {"d = DATE('2023-02-29')", "RFC 3339"},
      {"S_INTERSECTS(geometry, POLYGON((0 0,1 0,1 1,0 1)))", "not closed"},
      {"S_INTERSECTS(geometry, BBOX(1,2,3))", "4 or 6"},
      {"name = '\xff'", "UTF-8"},
      {std::string(10'000, '('), "nested"},
      {std::string(10'000, '-'), "nested"},
      {"S_INTERSECTS(geometry, POINT(90 180))", "not a position"},
      {fmt::format("{}TRUE", fmt::join(std::vector<std::string>(64, "name LIKE 'a' OR "), "")),
       "more than 64"},
  };
  for (const auto& [filter, cause] : cases) {
    const Result<Predicate> predicate = compile(filter);
    ASSERT_FALSE(predicate) << filter;
    EXPECT_THAT(predicate.error().detail, HasSubstr(cause));
  }
}

TEST(Predicate, AreaIsWhatTheFilterRequires) {
  const std::string near = "S_INTERSECTS(geometry, BBOX(0,0,1,1))",
                    far = "S_INTERSECTS(geometry, BBOX(5,5,9,9))";
  EXPECT_EQ(where(far + " AND a = 1 AND " + near).area(), to_grid(Box{0, 0, 1, 1}));
  EXPECT_EQ(where(far + " OR " + near).area(), to_grid(Box{0, 0, 9, 9}));
  EXPECT_EQ(where(near + " OR a = 1").area(), kEverywhere);
  EXPECT_EQ(where("NOT " + near).area(), kEverywhere);
}

TEST(Predicate, BoxesWrapAndSkipFeaturesWithoutGeometry) {
  const Predicate pacific = *Predicate::compile({.bbox = Box{170, -1, -170, 1}});
  EXPECT_TRUE(pacific.matches(Feature(at(175))));
  EXPECT_TRUE(pacific.matches(Feature(at(-170))));
  EXPECT_FALSE(pacific.matches(Feature(at(0))));
  const Bytes placeless = with_id(Feature(*make_feature({}, "{}")), {Feature(at(175)).birthplace(), 1}, "");
  EXPECT_FALSE(pacific.matches(Feature(placeless)));
  EXPECT_TRUE(where("").matches(Feature(placeless)));
}

TEST(Predicate, APageDependsOnlyOnWhatIsBeforeItsEnd) {
  const Predicate page = *Predicate::compile({.before = where("").position(Feature(at(2)))});
  EXPECT_TRUE(page.affected_by(std::nullopt, Feature(at(1))));
  EXPECT_FALSE(page.affected_by(Feature(at(2)), Feature(at(3))));
}

TEST(Predicate, OnlyFieldsThatWereReadCount) {
  const Predicate read = *Predicate::compile({.filter = "lanes > 0", .fields = {{"name"}}});
  const Bytes before = at(1, R"({"name":"A","lanes":1,"speed":50})");
  const std::pair<Bytes, bool> changes[] = {
      {at(1, R"({"name":"A","lanes":1,"speed":30})"), false},
      {at(1, R"({"name":"B","lanes":1,"speed":50})"), true},
      {at(1, R"({"name":"A","lanes":2,"speed":50})"), true},
      {at(2, R"({"name":"A","lanes":1,"speed":50})"), true},
  };
  for (const auto& [after, affects] : changes) {
    EXPECT_EQ(read.affected_by(Feature(before), Feature(after)), affects);
    EXPECT_EQ(read.fingerprint(Feature(before)) != read.fingerprint(Feature(after)), affects);
    EXPECT_TRUE(where("").affected_by(Feature(before), Feature(after)));
  }
  EXPECT_TRUE(read.affected_by(Feature(before), std::nullopt));
  EXPECT_FALSE(read.affected_by(std::nullopt, Feature(at(1, R"({"lanes":0})"))));
}

}  // namespace
}  // namespace varde
