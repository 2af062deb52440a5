// What the receipt of a search by distance covers.
#include "coordinator/search/nearest.h"

#include <gtest/gtest.h>

#include "map/feature/nearness.h"

namespace varde {
namespace {

const Position kAKilometre{steps_in(1000)};

Query covered(std::optional<Box> bbox, std::optional<Position> before, double longitude = 10) {
  return nearer_than(*Predicate::compile({.bbox = bbox, .near = Nearness{longitude, 60}}), before);
}

bool finds(const Query& query, const Geometry& geometry) {
  return Predicate::compile(query)->matches(Feature(*make_feature(geometry, "{}")));
}

TEST(NearerThan, LocksLittleMoreThanTheCircle) {
  const Query circle = covered({}, kAKilometre);
  EXPECT_TRUE(circle.bbox->contains({9.9821, 59.99103, 10.0179, 60.00897}));
  EXPECT_TRUE((Box{9.981, 59.9905, 10.019, 60.0095}).contains(*circle.bbox));
  EXPECT_FALSE(finds(circle, Geometry::point({10.017, 60.008})));
  EXPECT_TRUE(finds(covered({}, kAKilometre, 180), Geometry::point({-179.99, 60})));
  EXPECT_EQ(Predicate::area_of(covered({}, {})), kWholeMap);
}

TEST(NearerThan, KeepsTheSearchsOwnBox) {
  const Box around{9, 59, 11, 61}, aside{10.1, 59, 11, 61};
  EXPECT_EQ(covered(around, kAKilometre).second_bbox, around);
  const Query apart = covered(aside, kAKilometre);
  EXPECT_EQ(apart.bbox, aside);
  EXPECT_TRUE(finds(apart, Geometry::line({{10, 60}, {10.5, 60}})));
  EXPECT_FALSE(finds(apart, Geometry::point({10, 60})));
  EXPECT_FALSE(finds(apart, Geometry::point({10.5, 60})));
}

TEST(EdgeOf, AFullPageEndsAfterItsLastRowAndAShortOneNowhere) {
  Answer page{.count = 1, .distances = {70}};
  append_row(page.rows, Feature(with_id(Feature(*make_feature(Geometry::point({}), "{}")), {3, 4}, {})),
             kNever);
  EXPECT_EQ(edge_of(page, 1), (Position{70, {3, 5}}));
  EXPECT_EQ(edge_of(page, 2), std::nullopt);
  page.next = {70, {3, 5}};
  EXPECT_EQ(edge_of(page, 2), page.next);
}

}  // namespace
}  // namespace varde
