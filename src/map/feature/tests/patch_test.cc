#include <gmock/gmock.h>

#include "map/feature/geojson.h"

namespace varde {
namespace {

using testing::ElementsAre;

Bytes at(double x, std::string_view properties) {
  return *make_feature(Geometry::point({x, 0}), properties, "7");
}
Bytes patched(const Bytes& bytes, std::string_view patch) {
  return *apply_patch(Feature(bytes), *parse_patch(patch));
}

TEST(Patch, MergesAsRfc7396Says) {
  const std::array<const char*, 3> cases[] = {
      {R"({"a":"b","c":1})", R"({"a":"c"})", R"({"a":"c","c":1})"},
      {R"({"a":"b"})", R"({"b":"},"})", R"({"a":"b","b":"},"})"},
      {R"({"a":"b","b":"c"})", R"({"a":null})", R"({"b":"c"})"},
      {R"({"a":{"b":"c","x":1}})", R"({"a":{"b":"d","c":null}})", R"({"a":{"b":"d","x":1}})"},
      {R"({"a":[{"b":"c"}]})", R"({"a":[null]})", R"({"a":[null]})"},
      {R"({"e":null})", R"({"a":1})", R"({"e":null,"a":1})"},
      {"null", R"({"a":{"bb":{"ccc":null}}})", R"({"a":{"bb":{}}})"},
      {R"({"a":1})", "null", "null"},
  };
  for (const auto& [before, patch, after] : cases) {
    EXPECT_EQ(patched(at(1, before), fmt::format(R"({{"properties":{}}})", patch)), at(1, after)) << patch;
  }
}

TEST(Patch, TakesTheFlatFormAndMovesTheBox) {
  const Bytes road = at(1, R"({"lanes":1,"type":"lane"})");
  EXPECT_EQ(patched(road, R"({"type":"street","geometry":{"type":"Point","coordinates":[2,0]}})"),
            at(2, R"({"lanes":1,"type":"street"})"));
  EXPECT_EQ(patched(road, R"({"type":"Feature","id":8})"), road);
  EXPECT_EQ(patched(road, R"({"geometry":null})"), *make_feature({}, Feature(road).properties(), "7"));
  EXPECT_FALSE(parse_patch(R"({"lanes":2,"properties":{"lanes":3}})"));
}

TEST(Patch, TellsWhichFieldsChange) {
  const FieldSet changed =
      changed_fields(Feature(at(1, R"({"a":1,"b":2,"c":3})")), Feature(at(1, R"({"d\"":4,"b":2,"a":0})")));
  EXPECT_FALSE(changed.geometry);
  EXPECT_THAT(changed.properties, ElementsAre("a", "c", "d\""));
  EXPECT_TRUE(changed.overlaps(parse_patch(R"({"c":null})")->fields()));
  EXPECT_TRUE(changed.overlaps(parse_patch(R"({"properties":null})")->fields()));
  EXPECT_FALSE(changed.overlaps(parse_patch(R"({"b":1,"geometry":null})")->fields()));
  EXPECT_FALSE(FieldSet{.all = true}.overlaps({}));
}

TEST(Patch, LaysMyChangesOverTheirs) {
  const Bytes base = at(1, R"({"a":1,"b":1,"c":1})");
  const Bytes mine = at(1, R"({"a":{"x":null},"b":1,"z":null,"n":2})");
  const Bytes theirs = at(2, R"({"a":{"y":3},"b":3,"c":3})");
  const FieldSet changed = changed_fields(Feature(base), Feature(mine));
  EXPECT_EQ(lay_over(Feature(base), Feature(mine), changed), mine);
  EXPECT_EQ(lay_over(Feature(theirs), Feature(mine), changed),
            at(2, R"({"a":{"x":null},"b":3,"z":null,"n":2})"));
  EXPECT_EQ(lay_over(Feature(theirs), Feature(mine), {.all = true}), mine);
}

TEST(Patch, ProjectsTopLevelProperties) {
  const Bytes bytes = at(1, R"({"a":{"b":1},"c":2})");
  EXPECT_EQ(project(Feature(bytes), std::vector<std::string>{"b", "c"}), at(1, R"({"c":2})"));
  EXPECT_EQ(project(Feature(bytes), {}), at(1, "{}"));
  const Bytes odd = at(1, R"({"\"":1,"\\\"":2,"e":3})");
  std::vector<std::string> names{"\"", "e"};
  for (; names.size() < 12; names.emplace_back(names.size(), 'z'))
    EXPECT_EQ(project(Feature(odd), names), at(1, R"({"\"":1,"e":3})"));
}

}  // namespace
}  // namespace varde
