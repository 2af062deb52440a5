// Rows that no writer makes. Under the sanitizers these also show any read out of bounds.
#include <gtest/gtest.h>

#include <random>

#include "map/feature/geojson.h"
#include "map/feature/layout.h"
#include "map/feature/nearness.h"

namespace varde {
namespace {

Bytes river() {
  Path path;
  for (int i = 0; i < 300; ++i) path.push_back({10 + i / 64.0, 60 + i % 7 / 8.0});
  return *make_feature({GeometryType::multi_line_string, {}, {Geometry::line(path), Geometry::line(path)}},
                       "{}");
}

void read_in_every_way(const Bytes& bytes) {
  const Feature feature(bytes);
  EXPECT_LT(to_geojson(feature).size(), 100 * bytes.size());
  EXPECT_TRUE(check_shape(feature.geometry()));
  std::ignore = feature.birthplace();
  std::ignore = feature.intersects({11, 60.2, 11.001, 60.201});
}

TEST(DamagedRows, AStubsHashIsNotTakenForCoordinates) {
  for (int i = 0; i < 2000; ++i) {
    const Bytes stub = *stub_for(Feature(with_id(Feature(river()), {0, static_cast<uint64_t>(i)}, "")), 100);
    read_in_every_way(stub);
    EXPECT_NE(to_geojson(Feature(stub)).find(R"("geometry":null)"), Bytes::npos);
    EXPECT_TRUE(check_geometry(Feature(stub)).is(Errc::io));
  }
}

TEST(DamagedRows, ADamagedGeometryIsFoundAndFailsTheCheck) {
  const Bytes whole = river(), cut = whole.substr(0, whole.size() - 20);
  EXPECT_TRUE(check_geometry(Feature(whole)));
  EXPECT_TRUE(check_geometry(Feature(*make_feature({}, "{}"))));
  EXPECT_TRUE(check_geometry(Feature(cut)).is(Errc::io));
  EXPECT_TRUE(Feature(cut).intersects({9.9, 59.9, 10.001, 60.001}));
}

TEST(DamagedRows, ADamagedGeometryIsNotPassedOverByDistance) {
  const Bytes whole = river(), cut = whole.substr(0, whole.size() - 20);
  const Ruler ruler({9.99, 60}, *Chart::of(kWgs84));
  const Key enough = steps_in(kHalfRoundTheEarth);
  EXPECT_LE(steps_to(ruler, Feature(cut), enough), steps_to(ruler, Feature(whole), enough));
}

TEST(DamagedRows, AGeometryThatIsCutShortOrChangedIsReadWithinItsBytes) {
  const Bytes whole = river();
  const size_t start = whole.size() - layout::split(Feature(whole)).shape.geometry.size();
  for (size_t size = layout::kHeaderBytes; size < whole.size(); ++size)
    read_in_every_way(whole.substr(0, size));
  std::mt19937 random(1);
  for (int i = 0; i < 5000; ++i) {
    Bytes changed = whole;
    changed[start + random() % (i % 2 == 0 ? 32 : whole.size() - start)] = static_cast<char>(random());
    read_in_every_way(changed);
  }
}

}  // namespace
}  // namespace varde
