// The ruler against PROJ's geodesics to densely sampled edges, all over the earth.
#include "map/geo/ruler.h"

#include <geodesic.h>
#include <gtest/gtest.h>

#include <cmath>

#include "base/random.h"
#include "map/geo/chart.h"
#include "map/geo/exact.h"

namespace varde {
namespace {

double geodesic(const Vertex& a, const Vertex& b) {
  geod_geodesic earth;
  geod_init(&earth, 6'378'137, 1 / 298.257223563);
  double metres = 0;
  geod_inverse(&earth, a.y, a.x, b.y, b.x, &metres, nullptr, nullptr);
  return metres;
}

Vertex between(const Vertex& a, const Vertex& b, double t) {
  return {std::lerp(a.x, b.x, t), std::lerp(a.y, b.y, t)};
}

// Samples the edge, and narrows in on every dip.
double by_sampling(const Vertex& origin, const Chart& chart, const Vertex& from, const Vertex& to) {
  constexpr int kSamples = 64;
  const auto at = [&](double t) {
    return geodesic(origin, *chart.show(between(from, to, std::clamp(t, 0.0, 1.0))));
  };
  double nearest = INFINITY;
  for (int i = 0; i <= kSamples; ++i) {
    double low = (i - 1.0) / kSamples, high = (i + 1.0) / kSamples;
    if (const double here = at((low + high) / 2); here > at(low) || here > at(high)) continue;
    low = std::max(low, 0.0), high = std::min(high, 1.0);
    for (int round = 0; round < 70; ++round) {
      const double left = std::lerp(low, high, 0.4), right = std::lerp(low, high, 0.6);
      at(left) < at(right) ? high = right : low = left;
    }
    nearest = std::min(nearest, at(low));
  }
  return nearest;
}

Ruler::Outline outline_of(const Path& path) {
  Ruler::Outline outline;
  for (const Vertex& vertex : path) outline.push_back({vertex.x, vertex.y, outline.empty()});
  return outline;
}

struct Region {
  uint32_t epsg;
  Box degrees;
};

class RulerIn : public testing::TestWithParam<Region> {
 protected:
  double uniform(double low, double high) { return std::lerp(low, high, random_.below(1 << 30) / 0x1p30); }

  // At any scale from a centimetre to the whole region, and often across its edges.
  Vertex near(const Vertex& centre) {
    const Box& box = GetParam().degrees;
    const double reach = (box.max_y - box.min_y) * std::pow(10, uniform(-8, 0));
    const double east = uniform(-reach, reach) / std::max(std::cos(centre.y * M_PI / 180), 1e-9);
    const double x = std::remainder(centre.x + east, 360);
    return {std::clamp(x, box.min_x, box.max_x),
            std::clamp(centre.y + uniform(-reach, reach), box.min_y, box.max_y)};
  }

  Vertex anywhere() {
    const Box& box = GetParam().degrees;
    Vertex point{uniform(box.min_x, box.max_x), uniform(box.min_y, box.max_y)};
    if (random_.chance(0.2)) point.x = box.max_x;
    if (random_.chance(0.2)) point.y = random_.chance(0.5) ? box.min_y : box.max_y;
    return random_.chance(0.1) ? point : near(point);
  }

  Random random_{7};
};

TEST_P(RulerIn, MeasuresAndBoundsLikeDenseSampling) {
  const Chart chart = *Chart::of(GetParam().epsg);
  for (int round = 0; round < 1500; ++round) {
    Vertex origin = anywhere();
    Path degrees{random_.chance(0.2) ? anywhere() : near(origin)}, path;
    for (uint64_t left = random_.below(3); left > 0; --left) degrees.push_back(near(degrees.back()));
    for (const Vertex& vertex : degrees) path.push_back(chart.place(vertex).value());
    if (random_.chance(0.05)) origin = {std::remainder(origin.x + 180, 360), -origin.y};
    SCOPED_TRACE(testing::Message() << std::setprecision(15) << "round " << round << " from " << origin.x
                                    << "," << origin.y << " to " << degrees[0].x << "," << degrees[0].y
                                    << " and " << degrees.back().x << "," << degrees.back().y);
    double expected = geodesic(origin, *chart.show(path[0]));
    for (size_t i = 1; i < path.size(); ++i)
      expected = std::min(expected, by_sampling(origin, chart, path[i - 1], path[i]));

    const Ruler ruler(origin, *Chart::of(GetParam().epsg));
    const Ruler::Outline shape = outline_of(path);
    const double metres = ruler.to(shape);
    ASSERT_NEAR(metres, expected, 2e-5 + 5e-9 * expected);
    ASSERT_EQ(ruler.to(shape, metres), metres);
    const GridBox box = to_grid(*envelope(Geometry::line(path)));
    ASSERT_LE(ruler.at_least(box), metres);
    ASSERT_LE(ruler.at_least(box, 0), metres);
    for (const Vertex& vertex : path) ASSERT_GE(ruler.at_most(box), geodesic(origin, *chart.show(vertex)));

    const Box cover = ruler.cover(metres);
    const auto touches = [&](double west, double east) {
      return path_touches(path, {west, cover.min_y, east, cover.max_y});
    };
    ASSERT_TRUE(cover.min_x <= cover.max_x ? touches(cover.min_x, cover.max_x)
                                           : touches(cover.min_x, kFar) || touches(-kFar, cover.max_x));
  }
}

INSTANTIATE_TEST_SUITE_P(Systems, RulerIn,
                         testing::Values(Region{kWgs84, kWorld}, Region{4258, kWorld},
                                         Region{kWebMercator, {-180, -85, 180, 85}},
                                         Region{25833, {0, 50, 32, 82}}, Region{3035, {-25, 30, 45, 72}},
                                         Region{3413, {-180, 60, 180, 90}}, Region{2263, {-76, 39, -71, 43}}),
                         [](const auto& info) { return "EPSG" + std::to_string(info.param.epsg); });

TEST(Ruler, EndsOnAnEdgeThatCirclesTheOrigin) {
  const Ruler::Outline parallel = outline_of({{-180, 80}, {180, 80}});
  EXPECT_NEAR(Ruler({30, 90}).to(parallel), geodesic({0, 90}, {0, 80}), 0.01);
  EXPECT_NEAR(Ruler({31, 89.99}).to(parallel), geodesic({31, 89.99}, {31, 80}), 0.01);
}

}  // namespace
}  // namespace varde
