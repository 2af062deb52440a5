#include "catalog/placement/grain.h"

#include <gtest/gtest.h>

namespace varde::grain {
namespace {

constexpr double kFeaturesPerKey = 50, kLargest = 125'000;

// Square towns of 45,000 to 4.5 million features, with a little empty land between them and a road through
// it.
class GrainTest : public testing::Test {
 protected:
  GrainTest() {
    constexpr uint32_t kSpacing = 1000;
    uint32_t west = 123'456'789;
    for (const uint32_t side : {300, 30, 60, 150, 30, 100}) {
      std::vector<Key>& town = towns_.emplace_back();
      for (uint32_t i = 0; i < side * side; ++i)
        town.push_back(key_of({west + i % side * kSpacing, 98'765'432 + i / side * kSpacing}));
      sample_.insert(sample_.end(), town.begin(), town.end());
      for (uint32_t i = 0; i < 3; ++i)
        sample_.push_back(key_of({west + (side + 4 * i) * kSpacing, 98'765'432}));
      west += (side + 12) * kSpacing;
    }
    std::ranges::sort(sample_);
  }

  [[nodiscard]] std::vector<Key> cuts(size_t nodes) const {
    return cuts_for(sample_, kFeaturesPerKey * static_cast<double>(sample_.size()), kLargest, nodes);
  }
  // The most features of `keys` that are in one shard.
  static double most_together(const std::vector<Key>& keys, const std::vector<Key>& cuts) {
    std::vector<double> held(cuts.size() + 1);
    for (const Key key : keys) held[std::ranges::upper_bound(cuts, key) - cuts.begin()] += kFeaturesPerKey;
    return std::ranges::max(held);
  }

  std::vector<std::vector<Key>> towns_;
  std::vector<Key> sample_;
};

TEST_F(GrainTest, NoShardHoldsMuchOfAnyTownAndCitiesAreNotCutAsFinelyAsVillages) {
  const std::vector<Key> made = cuts(120);
  for (const std::vector<Key>& town : towns_)
    EXPECT_LE(most_together(town, made), kFeaturesPerKey * static_cast<double>(town.size()) / 10)
        << town.size();
  EXPECT_LT(made.size(), 60 * towns_.size());
}

TEST_F(GrainTest, ALargerClusterSpreadsATownMoreWidely) {
  EXPECT_LE(most_together(towns_[3], cuts(1000)), most_together(towns_[3], cuts(120)) / 3);
}

TEST_F(GrainTest, AGrownClusterGetsMuchTheSameCutsAsALoadAndALoadGetsNoMore) {
  const auto with_further = [&](std::vector<Key> made) {
    std::vector<KeyRange> shards(1);
    for (const Key cut : made) shards.push_back({shards.back().end = cut});
    std::ranges::copy(
        further_cuts(sample_, kFeaturesPerKey * static_cast<double>(sample_.size()), shards, 120),
        std::back_inserter(made));
    std::ranges::sort(made);
    return made;
  };
  const std::vector<Key> loaded = cuts(120), grown = with_further(cuts(3));
  EXPECT_EQ(with_further(loaded), loaded);
  for (const std::vector<Key>& town : towns_)
    EXPECT_LE(most_together(town, grown), most_together(town, loaded) * 1.4) << town.size();
}

TEST_F(GrainTest, ASmallClusterIsCutOnlyBySize) {
  const std::vector<Key> made = cuts(3);
  EXPECT_LE(most_together(sample_, made), 1.5 * kLargest);
  EXPECT_LT(made.size(), 2 * kFeaturesPerKey * static_cast<double>(sample_.size()) / kLargest);
}

TEST_F(GrainTest, RoundsMakeEveryCutOnceAndCutNoShardManyWays) {
  std::vector<Key> made;
  for (const std::vector<Key>& round : in_rounds(sample_)) {
    EXPECT_LE(most_together(round, made) / kFeaturesPerKey, 100);
    made.insert(made.end(), round.begin(), round.end());
    std::ranges::sort(made);
  }
  EXPECT_EQ(made, sample_);
}

}  // namespace
}  // namespace varde::grain
