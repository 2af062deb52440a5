#include "map/rules/shape.h"

#include <gtest/gtest.h>

#include <random>

#include "base/allowance.h"

namespace varde::rules {
namespace {

Result<bool> enters(const Geometry& polygon, const Geometry& other, Shape::Kind kind = Shape::Kind::lines) {
  const Bytes mine = *make_feature(polygon, "null"), theirs = *make_feature(other, "null");
  Shape intruder{Feature(theirs)};
  return Shape(Feature(mine)).is_entered_by(intruder, kind);
}

// Between points of a small grid whose south edge is at y = 0, so that many lie on that edge.
Path scribble(size_t vertices) {
  std::mt19937 random(1);
  Path path;
  while (path.size() < vertices)
    path.push_back({static_cast<double>(random() % 100), static_cast<double>(random() % 100)});
  return path;
}

Geometry zigzag(int teeth) {
  Path ring;
  for (int i = 0; i <= 2 * teeth; ++i) ring.push_back({i + i % 2 * 1e6, i % 2 * 1e6});
  ring.insert(ring.end(), {{2e6, -1}, {0, -1}, {0, 0}});
  return Geometry::polygon({ring});
}

TEST(Shape, ATangledLineEntersOnlyWhereOneOfItsEdgesDoes) {
  const Geometry around = Geometry::polygon({{{-9, -9}, {200, -9}, {200, 200}, {-9, 200}, {-9, -9}},
                                             {{0, 0}, {100, 0}, {100, 100}, {0, 100}, {0, 0}}});
  Path track = scribble(20'000);
  EXPECT_TRUE(*enters(Geometry::rectangle({-1, -1, 101, 101}), Geometry::line(track)));
  EXPECT_FALSE(*enters(around, Geometry::line(track)));
  track[12'345].y = -0.001;
  EXPECT_TRUE(*enters(around, Geometry::line(track)));
}

TEST(Shape, CombsThatCrossEverywhereOverlap) {
  Geometry across = zigzag(5000);
  for_each_vertex(across, [](Vertex& vertex) { vertex = {1e6 - vertex.x, vertex.y}; });
  EXPECT_TRUE(*enters(zigzag(5000), across, Shape::Kind::polygons));
}

TEST(Shape, NeighboursMayShareALongBorder) {
  Path border;
  for (int i = 0; i <= 20'000; ++i) border.push_back({static_cast<double>(i), static_cast<double>(i % 3)});
  const auto side = [&](double y) {
    Path ring = border;
    ring.insert(ring.end(), {{20'000, y}, {0, y}, border.front()});
    return Geometry::polygon({ring});
  };
  EXPECT_FALSE(*enters(side(10), side(-10), Shape::Kind::polygons));
  EXPECT_FALSE(*enters(side(10), Geometry::line(border)));
}

TEST(Shape, IslandsCostOnlyWithinTheBoxOfALongCoast) {
  Path coast{{0, 0}};
  for (int i = 0; i <= 200'000; ++i) coast.push_back({1e6 - i, 1.0 + i});
  coast.insert(coast.end(), {{9e5, 1e6}, {2e6, 1e6}, {2e6, -1}, {0, -1}, {0, 0}});
  const auto with_islands_at = [&](double y) {
    Geometry land{.type = GeometryType::multi_polygon, .parts = {Geometry::rectangle({-1, -1, 0, 0})}};
    land.parts.push_back(Geometry::rectangle({0, 10, 1, 11}));
    for (int i = 1; i <= 6000; ++i)
      land.parts.push_back(Geometry::rectangle({2.0 * i, y, 2.0 * i + 1, y + 1}));
    return enters(land, Geometry::polygon({coast}), Shape::Kind::polygons);
  };
  const Result<bool> outside = with_islands_at(2e6);
  ASSERT_TRUE(outside);
  EXPECT_FALSE(*outside);
  EXPECT_TRUE(with_islands_at(1000).is(Errc::too_large));
}

TEST(Shape, ValidityHasALimit) {
  EXPECT_EQ(*flaw_of(zigzag(500)), std::nullopt);
  EXPECT_EQ(*flaw_of(Geometry::line(scribble(100'000))), std::nullopt);
  EXPECT_TRUE(flaw_of(zigzag(100'000)).is(Errc::too_large));
}

TEST(Shape, AQuestionEndsWhenNobodyWantsItsAnswer) {
  auto wanted = std::make_shared<Done>();
  const auto job = [&] {
    wanted.reset();
    return flaw_of(Geometry::rectangle({0, 0, 1, 1}));
  };
  EXPECT_FALSE(while_held(wanted, job));
  EXPECT_EQ(*flaw_of(Geometry::rectangle({0, 0, 1, 1})), std::nullopt);
}

}  // namespace
}  // namespace varde::rules
