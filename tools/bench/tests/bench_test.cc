#include <fmt/core.h>
#include <gmock/gmock.h>

#include "bench/families.h"
#include "bench/generate.h"
#include "bench/oracle.h"
#include "bench/traffic.h"
#include "map/feature/feature.h"
#include "map/pieces/edges.h"

namespace varde::bench {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::HasSubstr;
using testing::Le;
using testing::Optional;
using What = Change::What;

// What the server's own geometric test finds by brute force.
Sample scan(const Map& map, const std::vector<Bytes>& features, const Box& box) {
  Sample sample{box, Timestamp{100}};
  for (uint64_t number = 0; number < map.spec().features; ++number) {
    const Feature feature(features[number]);
    if (feature.box().touches(to_grid(box)) && feature.intersects(box)) {
      sample.features.push_back({number, {}, digest_of(feature.geometry(), feature.properties())});
    }
  }
  return sample;
}

std::vector<Bytes> features_of(const Map& map) {
  std::vector<Bytes> features;
  for (uint64_t number = 0; number < map.spec().features; ++number)
    features.push_back(map.feature(number, {}));
  return features;
}

TEST(Map, PartsHoldEachFeatureOnce) {
  const Map map({.features = 54'321});
  std::vector<int> times(map.spec().features);
  for (uint32_t part = 0; part < 7; ++part) {
    for (const Tile& tile : tiles_of(map, {part, 7}))
      tile.for_each_number(map, [&](uint64_t number) { ++times.at(number); });
  }
  EXPECT_THAT(times, testing::Each(1));
}

TEST(Map, FeaturesHaveTheStatedSizes) {
  const auto mean_bytes = [](const Map& map) {  // As WKB and JSON.
    Random random(1);
    size_t bytes = 0;
    for (int draw = 0; draw < 20'000; ++draw) {
      const uint64_t number = random.below(map.spec().features);
      bytes += 13 + 16 * map.geometry(number, 0).paths[0].size() + map.properties(number, {}).size();
    }
    return bytes / 20'000;
  };
  const Map lean({.features = 200'000'000});
  EXPECT_THAT(mean_bytes(lean), AllOf(Ge(300), Le(450)));
  EXPECT_THAT(mean_bytes(Map({.features = 200'000'000, .heavy = true})), AllOf(Ge(5500), Le(6500)));
  EXPECT_EQ(lean.geometry(0, 0).paths[0].size(), 100'000);
}

TEST(Map, StampsChangeNoOtherProperty) {
  const Map map({.features = 1000, .heavy = true});
  const auto after_stamps = [](const Bytes& json) { return json.substr(json.find("kind")); };
  EXPECT_EQ(after_stamps(map.properties(7, {})), after_stamps(map.properties(7, {INT32_MAX, INT32_MAX})));
}

TEST(Map, TheLargestFitsOnTheGlobe) {
  const Map map({.features = kMostFeatures});
  for (const Town& town : map.towns()) {
    EXPECT_LT(town.footprint().max_x, 180);
    EXPECT_LT(town.footprint().max_y, 90);
  }
}

TEST(Traffic, SearchesHaveTheStatedSizes) {
  const Map map({.features = 10'000'000});
  Traffic traffic(map, {}, 1, 0);
  Histogram sizes;
  for (int draw = 0; draw < 4000; ++draw) {
    const Box box = traffic.search_box();
    uint64_t found = 0;
    map.for_each_block_near(box, [&](uint64_t block, bool only_river) {
      for (uint64_t slot = 0; slot < (only_river ? 1 : kFeaturesPerBlock); ++slot) {
        found += touches(map.geometry(map.number(block, slot), 0), box) == Touch::yes ? 1 : 0;
      }
    });
    sizes.record(found);
  }
  EXPECT_THAT(sizes.quantile(0.5), AllOf(Ge(45), Le(55)));
  EXPECT_THAT(sizes.mean(), AllOf(Ge(95), Le(120)));
  EXPECT_THAT(sizes.quantile(0.99), AllOf(Ge(800), Le(1200)));
}

TEST(Oracle, AgreesWithBruteForce) {
  const Map map({.features = 100'000});
  const std::vector<Bytes> features = features_of(map);
  const Oracle oracle(map, {});
  Traffic traffic(map, {}, 2, 0);
  for (int draw = 0; draw < 100; ++draw)
    EXPECT_EQ(oracle.check(scan(map, features, traffic.search_box())), std::nullopt);
  EXPECT_EQ(oracle.check(scan(map, features, map.towns()[1].degrees({-3, -1, -2, 2}))), std::nullopt);
}

class OracleOfOneBlock : public testing::Test {
 protected:
  Map map{{.features = 5000}};
  Sample sample = scan(map, features_of(map), map.block(12).box());
  uint64_t building = map.number(12, 20), road = map.number(12, 3);
};

TEST_F(OracleOfOneBlock, CatchesWrongAnswers) {
  const Oracle oracle(map, {});
  const auto fault_after = [&](auto spoil) {
    Sample spoiled = sample;
    spoil(spoiled.features);
    return oracle.check(spoiled);
  };
  EXPECT_THAT(fault_after([](auto& all) { all.pop_back(); }), Optional(HasSubstr("missing")));
  EXPECT_THAT(fault_after([](auto& all) { all.push_back(all[0]); }), Optional(HasSubstr("twice")));
  EXPECT_THAT(fault_after([](auto& all) { all[0].digest = 1; }), Optional(HasSubstr("wrong content")));
  EXPECT_THAT(fault_after([](auto& all) { all[0].revision.survey = 1; }), Optional(HasSubstr("came as")));
  EXPECT_THAT(fault_after([&](auto& all) { all.push_back({map.number(13, 20)}); }),
              Optional(HasSubstr("outside")));
  EXPECT_THAT(fault_after([&](auto& all) { all.push_back({map.new_number(12, 0)}); }),
              Optional(HasSubstr("not belong")));
}

TEST_F(OracleOfOneBlock, ASnapshotHoldsExactlyTheCommitsAtOrBelowIt) {
  EXPECT_EQ(Oracle(map, {{Timestamp{101}, building, What::erase}}).check(sample), std::nullopt);
  EXPECT_NE(Oracle(map, {{Timestamp{100}, building, What::erase}}).check(sample), std::nullopt);
  EXPECT_EQ(Oracle(map, {{kForever, building, What::erase}}).check(sample), std::nullopt);
}

TEST_F(OracleOfOneBlock, ChecksEachFeatureOfAFirstPage) {
  const Found found{building, {}, digest_of(map.geometry(building, 0), map.properties(building, {}))};
  const Oracle oracle(map, {{Timestamp{101}, building, What::erase}});
  EXPECT_EQ(oracle.check_each_feature({.snapshot = Timestamp{100}, .features = {found}}), std::nullopt);
  EXPECT_NE(oracle.check_each_feature({.snapshot = Timestamp{101}, .features = {found}}), std::nullopt);
  EXPECT_NE(oracle.check_each_feature({.snapshot = Timestamp{100}, .features = {found, found}}),
            std::nullopt);
  EXPECT_NE(oracle.check_each_feature({.snapshot = Timestamp{100}, .features = {{building, {}, 1}}}),
            std::nullopt);
}

TEST_F(OracleOfOneBlock, CatchesAPhantomUnderAFix) {
  const Oracle oracle(map, {{Timestamp{150}, map.new_number(12, 0), What::insert, 9}});
  sample.commit = Timestamp{149};
  EXPECT_EQ(oracle.check(sample), std::nullopt);
  sample.commit = Timestamp{151};
  EXPECT_THAT(oracle.check(sample), Optional(HasSubstr("under commit")));
}

TEST_F(OracleOfOneBlock, CatchesALostUpdate) {
  const Change first{Timestamp{1}, road, What::resurvey, 7, Revision{}};
  EXPECT_TRUE(
      Oracle(map, {first, {Timestamp{2}, road, What::resurvey, 8, Revision{0, 7}}}).check_writes().empty());
  EXPECT_EQ(Oracle(map, {first, {Timestamp{2}, road, What::resurvey, 8, Revision{}}}).check_writes().size(),
            1);
}

TEST_F(OracleOfOneBlock, OnlyWhatAnEditReadClashesWithIt) {
  const Oracle oracle(map, {{Timestamp{5}, road, What::resurvey, 7}, {Timestamp{5}, building, What::erase}});
  EXPECT_EQ(oracle.clashed({sample.box, true}, {Timestamp{4}, Timestamp{6}}), Touch::yes);
  EXPECT_EQ(oracle.clashed({sample.box, true}, {Timestamp{5}, Timestamp{6}}), Touch::no);
  EXPECT_EQ(oracle.clashed({sample.box, false}, {Timestamp{4}, Timestamp{6}}), Touch::no);
}

TEST_F(OracleOfOneBlock, ARoadMeetsOnlyAFixOfOneThatItRunsAlong) {
  const uint64_t next = map.number(13, 3);
  const auto first_shape = [&](bool along) {
    const Bytes under = map.feature(next, {});
    uint32_t shape = 1;
    const auto runs_along = [&] {
      std::vector<Edge> edges;
      add_edges(Feature(under).geometry(), false, 0, false, edges);
      add_edges(Feature(map.feature(road, {shape})).geometry(), false, 1, true, edges);
      edges = cut_at_ends(edges);
      bool shares_one = false;
      cancel(edges, [&](const Edge&, auto, auto) { return shares_one = true; });
      return shares_one;
    };
    while (runs_along() != along) ++shape;
    return shape;
  };
  const auto read = [&](uint32_t shape, uint32_t old_survey) {
    const auto member = [&](uint64_t number, Revision base, Revision theirs, Revision merged) {
      return fmt::format(R"("id":"a","contested":[],"base":{{"properties":{}}},"theirs":{{"properties":{}}},)"
                         R"("merged":{{"properties":{}}})",
                         map.properties(number, base), map.properties(number, theirs),
                         map.properties(number, merged));
    };
    Families families(map);
    families.read(fmt::format(R"({{"conflicts":[{{{},"pieces":[{{{}}}]}}]}})", member(road, {}, {}, {shape}),
                              member(next, {0, old_survey}, {0, 7}, {0, 7})));
    return families.has_met_a_fix();
  };
  EXPECT_TRUE(read(first_shape(true), 0));
  EXPECT_FALSE(read(first_shape(true), 7));
  EXPECT_FALSE(read(first_shape(false), 0));
}

TEST(Histogram, QuantilesSurviveMerging) {
  Histogram low, high;
  for (uint64_t value = 1; value <= 100'000; ++value) (value <= 50'000 ? low : high).record(value);
  low.add(high);
  EXPECT_THAT(low.quantile(0.99), AllOf(Ge(99'000), Le(99'000 + 99'000 / 64)));
  EXPECT_EQ(low.quantile(0.001), 100);
}

}  // namespace
}  // namespace varde::bench
