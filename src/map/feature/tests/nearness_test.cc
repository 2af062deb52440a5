#include "map/feature/nearness.h"

#include <gtest/gtest.h>

#include "map/feature/predicate.h"

namespace varde {
namespace {

Bytes feature_of(const Geometry& geometry, uint64_t tag = 0, std::string_view properties = "{}") {
  return with_id(Feature(*make_feature(geometry, properties)), {1, tag}, {});
}

Key steps_from(const Vertex& origin, const Geometry& geometry, Key enough = kEndKey) {
  return steps_to(Ruler(origin), Feature(feature_of(geometry)), enough);
}

TEST(Nearness, IsZeroInAPolygonButNotInItsHole) {
  Geometry ring = Geometry::rectangle({10, 60, 11, 61});
  ring.paths.push_back(Geometry::rectangle({10.4, 60.4, 10.6, 60.6}).paths.front());
  EXPECT_EQ(steps_from({10.1, 60.1}, ring), 0);
  EXPECT_EQ(steps_from({10.5, 60.41}, ring), steps_from({10.5, 60.41}, Geometry::point({10.5, 60.4})));
  EXPECT_GT(steps_from({10.1, 60.1}, Geometry::line(ring.paths.front())), 0);
}

TEST(Nearness, ALongPathIsAsNearAsItsNearestEdge) {
  Path spiral;
  for (int i = 0; i < 3000; ++i)
    spiral.push_back({10 + 1e-4 * i * std::cos(i / 50.0), 60 + 1e-4 * i * std::sin(i / 50.0)});
  const Bytes whole = feature_of(Geometry::line(spiral));
  for (const Vertex origin : {Vertex{10, 60}, {10.1, 60.05}, {9.8, 60.2}, {11, 59}, {-100, 10}}) {
    Key nearest = kEndKey;
    for (size_t i = 1; i < spiral.size(); ++i)
      nearest = std::min(nearest, steps_from(origin, Geometry::line({spiral[i - 1], spiral[i]})));
    const Ruler ruler(origin);
    EXPECT_EQ(steps_to(ruler, Feature(whole), kEndKey), nearest);
    EXPECT_EQ(steps_to(ruler, Feature(whole), nearest), nearest);
    EXPECT_GE(steps_to(ruler, Feature(whole), nearest / 2), nearest / 2);
    EXPECT_LE(steps_at_least(ruler, Feature(*stub_for(Feature(whole), 0)), kEndKey), nearest);
  }
}

TEST(Nearness, IdsBreakTiesOnTheEdgeOfACircle) {
  const Geometry edge = Geometry::point({10.001, 60});
  const Position last{steps_from({10, 60}, edge), {1, 5}};
  const Predicate circle = *Predicate::compile({.near = Nearness{10, 60, kWgs84, after(last)}});
  EXPECT_TRUE(circle.matches(Feature(feature_of(edge, 4))));
  EXPECT_TRUE(circle.matches(Feature(feature_of(edge, 5))));
  EXPECT_FALSE(circle.matches(Feature(feature_of(edge, 6))));
  EXPECT_TRUE(circle.matches(Feature(feature_of(Geometry::point({9.99900001, 60}), 6))));
  EXPECT_FALSE(circle.matches(Feature(feature_of(Geometry::point({9.99899999, 60}), 4))));
  EXPECT_FALSE(circle.matches(Feature(feature_of({}, 4))));
}

TEST(Nearness, ACountIsAffectedOnlyByComingAndGoing) {
  const Predicate count = *Predicate::compile({.bbox = Box{0, 0, 5, 5}, .ids_only = true});
  const Bytes here = feature_of(Geometry::point({1, 1})),
              there = feature_of(Geometry::point({2, 2}), 0, R"({"a":1})");
  const Bytes away = feature_of(Geometry::point({9, 9}));
  EXPECT_FALSE(count.affected_by(Feature(here), Feature(there)));
  EXPECT_EQ(count.fingerprint(Feature(here)), count.fingerprint(Feature(there)));
  EXPECT_TRUE(count.affected_by(Feature(here), Feature(away)));
  // A stub that reaches beyond the box may or may not match.
  const Bytes across = *stub_for(Feature(feature_of(Geometry::line({{4, 6}, {6, 4}}))), 0);
  EXPECT_TRUE(count.affected_by(Feature(here), Feature(across)));
  EXPECT_FALSE(count.affected_by(Feature(here), Feature(*stub_for(Feature(there), 0))));
}

}  // namespace
}  // namespace varde
