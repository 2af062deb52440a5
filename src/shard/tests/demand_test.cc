#include "shard/reshape/demand.h"

#include "store/tests/test_host.h"

namespace varde {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr KeyRange kKeys{0, kOffMap};
constexpr uint32_t kSide = 128;

class CutTest : public testing::Test, protected TestHost {
 protected:
  void add(const GridBox& box) {
    store_.insert({.collection = 1}, Feature(make_note({first_key(box), ++rows_}, box, "")), Timestamp{1});
  }
  void add_town() {
    for (uint32_t row = 0; row < kSide * kSide; ++row) add(box_of(key_of({row % kSide, row / kSide})));
  }
  std::vector<Key> marks_within(uint32_t side) {
    std::vector<Key> marks(256);
    const auto any = [&] { return static_cast<uint32_t>(env.random().below(side)); };
    for (Key& mark : marks) mark = key_of({any(), any()});
    return marks;
  }

  Store store_{context()};
  uint64_t rows_ = 0;
};

TEST_F(CutTest, ManyCutsShareOutTheDemand) {
  add_town();
  const std::vector<Key> marks = marks_within(kSide);
  const std::vector<Key> cuts = choose_cuts(store_, kKeys, marks, 16, 1000);
  ASSERT_THAT(cuts, SizeIs(15));
  Key end = kKeys.end;
  for (const Key cut : cuts) {
    ASSERT_LT(cut, end);
    EXPECT_LT(std::ranges::count_if(marks, [&](Key mark) { return cut <= mark && mark < end; }), 256 / 6);
    end = cut;
  }
}

TEST_F(CutTest, DemandOnAFewRowsIsNotCutIntoCrumbs) {
  add_town();
  EXPECT_LT(choose_cuts(store_, kKeys, marks_within(4), 16, 1000).size(), 5);
  EXPECT_THAT(choose_cuts(store_, kKeys, marks_within(1), 16, 1000), IsEmpty());
}

TEST_F(CutTest, RowsOnOneSpotAreNotCut) {
  for (int row = 0; row < 5000; ++row) add({7, 7, 7, 7});
  EXPECT_THAT(choose_cuts(store_, kKeys, {}, 4, 0), IsEmpty());
}

TEST_F(CutTest, RowsThatAllOverlapAreNotCut) {
  for (uint32_t row = 0; row < 5000; ++row) add({row % 64, row / 64, 1000, 1000});
  EXPECT_THAT(choose_cuts(store_, kKeys, {}, 4, 0), IsEmpty());
}

TEST(Demand, FollowsALeapButNotNoise) {
  EXPECT_NEAR(steadied(0.4, 0.55, 500ms), 0.4, 0.01);
  EXPECT_GT(steadied(0.1, 0.55, 500ms), 0.35);
}

TEST(Demand, ShardsAreNotBlamedForOtherWorkButTheHostReportsIt) {
  LoadShares shares;
  const auto scale_after = [&](int ticks, double busy) {
    HostLoad host;
    while (ticks-- > 0) host = shares.follow(busy, 0.1, 0.1, 500ms, {.usual_scale = 3});
    return host.scale;
  };
  EXPECT_NEAR(scale_after(120, 0.4), 4, 0.01);
  EXPECT_NEAR(shares.report({}).other, 0, 0.01);
  for (int tick = 0; tick < 6; ++tick) EXPECT_LT(scale_after(1, 1), 4.6);
  EXPECT_GT(0.1 * scale_after(1, 1) + shares.report({}).other, 0.9);
}

TEST(Demand, TellsTheLoadOfCommitsFromThatOfSearches) {
  Instant now;
  Demand demand(now);
  for (Key key = 0; key < 8000; ++key) demand.note_read(key, 0);
  for (Key key = 0; key < 1000; ++key) demand.note_commit(key, 4);
  demand.tick(now += 1s);
  demand.calibrate({demand.estimate(), 2});
  EXPECT_NEAR(demand.load(), 0.6, 0.01);
  EXPECT_NEAR(demand.load_of_commits(), 0.2, 0.01);
}

TEST(Demand, AShardThatSwampsItsHostIsCutManyWaysUnlessItIsNew) {
  Instant now;
  Demand demand(now);
  const auto pieces_after = [&](Duration time, double scale, bool swamped, bool alone = false) {
    for (const Instant end = now + time; now < end; demand.tick(now += 500ms)) {
      for (Key key = 0; key < 1000; ++key) demand.note_read(key, 0);
    }
    demand.calibrate({demand.estimate(), scale, swamped, alone});
    return demand.pieces(100'000);
  };
  EXPECT_EQ(pieces_after(500ms, 20, true), 4);
  EXPECT_EQ(pieces_after(10s, 20, true), 16);
  EXPECT_EQ(pieces_after(1s, 6, false), 2);
  EXPECT_EQ(pieces_after(1s, 2, false), 1);
  EXPECT_EQ(pieces_after(1s, 20, false, /*alone=*/true), 1);
}

}  // namespace
}  // namespace varde
