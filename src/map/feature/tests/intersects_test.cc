#include <gtest/gtest.h>

#include "map/feature/geojson.h"
#include "map/feature/samples.h"
#include "map/geo/exact.h"

namespace varde {
namespace {

using samples::Geos;
using samples::Shapes;

// Whole degrees; decimals finer than the grid; survey decimals; metres; thirds, which are stored raw; and
// across the seam of the grid and beyond its end.
std::vector<Shapes> lattices() {
  return {{Random(1), -10, 1, 20},      {Random(2), 9, 1e7, 30},     {Random(3), 47, 1e7, 2e7},
          {Random(4), 6.6e6, 100, 5e6}, {Random(5), 0, 3, 40},       {Random(6), 200, 10, 1000},
          {Random(7), 3e7, 1, 1e7},     {Random(8), -0.1, 1000, 200}};
}

std::vector<Geos> primitives_of(const Geometry& geometry) {
  std::vector<Geos> primitives;
  for_each_primitive(geometry, [&](const Geometry& primitive) { primitives.emplace_back(primitive); });
  return primitives;
}

Geometry valid_geometry(Shapes& shapes) {
  while (true) {
    Geometry geometry = shapes.any();
    if (std::ranges::all_of(primitives_of(geometry), &Geos::valid)) return geometry;
  }
}

bool any_intersects(const std::vector<Geos>& primitives, const Geos& other) {
  return std::ranges::any_of(primitives, [&](const Geos& primitive) { return other.intersects(primitive); });
}

std::string describe(const Geometry& geometry) {
  return to_geojson(Feature(*make_feature(geometry, "null")));
}

TEST(Intersects, BoxesAgreeWithGeos) {
  for (Shapes& shapes : lattices()) {
    int hits = 0;
    for (int i = 0; i < 1000; ++i) {
      const Geometry geometry = valid_geometry(shapes);
      const Bytes bytes = *make_feature(geometry, "null");
      const std::vector<Geos> reference = primitives_of(geometry);
      for (int j = 0; j < 40; ++j) {
        const Box box = shapes.box();
        const bool expected = any_intersects(reference, Geos::of(box));
        ASSERT_EQ(Feature(bytes).intersects(box), expected)
            << describe(geometry) << describe(Geometry::rectangle(box));
        ASSERT_TRUE(!expected || Feature(bytes).first_key_in(to_grid(box)));
        hits += expected ? 1 : 0;
      }
    }
    EXPECT_GT(hits, 4000);
    EXPECT_LT(hits, 36'000);
  }
}

TEST(Intersects, GeometriesAgreeWithGeos) {
  for (Shapes& shapes : lattices()) {
    for (int i = 0; i < 3000; ++i) {
      const Geometry a = valid_geometry(shapes), b = valid_geometry(shapes);
      const std::vector<Geos> reference = primitives_of(a);
      const bool expected = std::ranges::any_of(
          primitives_of(b), [&](const Geos& part) { return any_intersects(reference, part); });
      ASSERT_EQ(intersects(a, b), expected) << describe(a) << describe(b);
    }
  }
}

// GEOS has no opinion on rings that cross, but a shard must still hold whatever a search can match.
TEST(Cover, HoldsEveryMatchEvenOfInvalidPolygons) {
  for (Shapes& shapes : lattices()) {
    for (int i = 0; i < 300; ++i) {
      Geometry tangle = Geometry::polygon({shapes.walk(3 + shapes.random.below(200)), shapes.walk(4)});
      for (Path& ring : tangle.paths) ring.push_back(ring.front());
      const Bytes bytes = *make_feature(tangle, "null");
      for (int j = 0; j < 30; ++j) {
        const Box box = shapes.box();
        const bool expected = intersects(tangle, Geometry::rectangle(box));
        ASSERT_EQ(Feature(bytes).intersects(box), expected);
        ASSERT_TRUE(!expected || Feature(bytes).first_key_in(to_grid(box)));
      }
    }
  }
}

TEST(Cover, TheShardOfTheFirstKeyHoldsTheFeature) {
  for (Shapes& shapes : lattices()) {
    for (int i = 0; i < 2000; ++i) {
      const Bytes bytes = *make_feature(shapes.any(), "null");
      const Feature feature(bytes);
      const GridBox area = to_grid(shapes.box());
      std::optional<Key> least;
      feature.cover([&](const GridBox& part) {
        EXPECT_TRUE(feature.box().contains(part));
        if (part.touches(area)) least = std::min(least.value_or(kEndKey), first_key(part.clipped(area)));
      });
      ASSERT_EQ(feature.first_key_in(area), least);
      ASSERT_TRUE(!least || feature.resides_in({*least, *least + 1}));
      ASSERT_TRUE(feature.first_key_in(box_of(feature.birthplace())));
    }
  }
}

TEST(Cover, ADiagonalStaysOutOfTheOtherCorners) {
  const Bytes bytes = *make_feature(Geometry::line({{10, 60}, {11, 61}}), "null");
  const Key corner = first_key(to_grid(Box{10.9, 60.1, 10.9, 60.1}));
  EXPECT_FALSE(Feature(bytes).resides_in({corner, corner + 1000}));
  EXPECT_TRUE(Feature(bytes).resides_in({0, 1}));  // Its home.
}

}  // namespace
}  // namespace varde
