// When cells are made and dropped. model_test.cc checks their answers.
#include "map/geo/geometry.h"
#include "store/cells/hot_cells.h"
#include "store/tests/test_host.h"

namespace varde {
namespace {

constexpr Layer kRoads{.collection = 1};

class Cells : public testing::Test {
 protected:
  explicit Cells(uint64_t cache_bytes = 64 << 20) : host_(1, cache_bytes) {
    store_.cells().builds_for_the_owner_alone = true;
  }

  void put(uint64_t tag, const Geometry& geometry, size_t filler = 100) {
    const Bytes feature = *make_feature(geometry, fmt::format(R"({{"a":"{:x>{}}"}})", tag, filler));
    store_.put(kRoads, Feature(with_id(Feature(feature), {0, tag}, "")), now_ = now_ + 10ms);
  }
  // A point at each whole coordinate.
  void fill(int side) {
    for (int i = 0; i < side * side; ++i) {
      const auto [y, x] = std::div(i, side);
      put(i, Geometry::point({x * 1.0, y * 1.0}));
    }
    now_ = now_ + 1s;
  }
  // How many rows cells have there, if they answer by the last try.
  std::optional<size_t> search(const Box& box, int tries = 40) {
    const auto once = [&] { return store_.cells().search(store_, 1, to_grid(box), now_, kEndKey); };
    for (; tries > 1; --tries) std::ignore = once();
    const storage::CellSearch cells = once();
    if (!cells.is_whole()) return std::nullopt;
    size_t rows = 0;
    cells.scan({}, 100, [&](const VersionBatch& batch) { return (rows += batch.versions.size()) > 0; });
    return rows;
  }
  void pass(Duration time, FunctionRef<void()> each_second) {
    for (; time > 0s; time -= 1s) {
      each_second();
      host_.world.run_for(1s);
    }
  }
  [[nodiscard]] int64_t bytes() const { return *host_.cache->cell_bytes(); }

  TestHost host_;
  Store store_{host_.context()};
  Timestamp now_ = kNever + 1s;
};

TEST_F(Cells, AreNotMadeForOneSearch) {
  fill(50);
  EXPECT_EQ(search({3, 3, 6, 6}, 1), std::nullopt);
  EXPECT_EQ(bytes(), 0);
  EXPECT_EQ(search({3, 3, 6, 6}), 16);
}

TEST_F(Cells, AreByDefaultMadeOnlyWhileTheyAreShared) {
  store_.cells().builds_for_the_owner_alone = false;
  fill(10);
  EXPECT_EQ(search({3, 3, 6, 6}), std::nullopt);
  store_.cells().share();
  EXPECT_EQ(search({3, 3, 6, 6}, 2), 16);
}

TEST_F(Cells, DoNotGrowWithEdits) {
  fill(30);
  ASSERT_EQ(search({3, 3, 6, 6}), 16);
  const int64_t fresh = bytes();
  for (int edit = 0; edit < 2000; ++edit) {
    put(4 * 30 + 4, Geometry::point({4, 4}));
    ASSERT_EQ(search({3, 3, 6, 6}), 16);
    ASSERT_LT(bytes(), 3 * fresh);
  }
}

TEST_F(Cells, GoWhereThereAreOnlyChanges) {
  fill(10);
  ASSERT_EQ(search({3, 3, 6, 6}), 16);
  for (int edit = 0; edit < 15; ++edit) put(44, Geometry::point({4, 4}));
  EXPECT_EQ(bytes(), 0);
}

TEST_F(Cells, HoldARiverOnce) {
  fill(60);
  put(1'000'000, Geometry::line({{0, 0}, {59, 59}}), 50'000);
  ASSERT_EQ(search({0, 0, 59, 59}, 100), 3601);
  EXPECT_LT(bytes(), 3600 * 300 + 2 * 50'000);
}

TEST_F(Cells, LeaveAPileToTheStore) {
  for (uint64_t tag = 0; tag < 1000; ++tag) put(tag, Geometry::line({{1, 1}, {2, 2}}));
  EXPECT_EQ(search({1.4, 1.4, 1.5, 1.5}, 100), std::nullopt);
  EXPECT_LT(bytes(), 10'000);
}

TEST_F(Cells, GoWhenNobodySearchesThem) {
  fill(30);
  ASSERT_EQ(search({3, 3, 6, 6}), 16);
  pass(21min, [] {});
  EXPECT_EQ(bytes(), 0);
}

struct ScarceCells : Cells {
  static constexpr int64_t kBudget = 1 << 20;
  ScarceCells() : Cells(kBudget) {}
};

TEST_F(ScarceCells, StayWithinTheCacheAndFollowTheSearches) {
  fill(150);
  ASSERT_TRUE(host_.checkpoint(store_));
  for (double y = 0; y < 150; y += 10) {
    for (double x = 0; x < 150; x += 10) {
      store_.scan(
          kRoads, to_grid(Box{x, y, x + 9, y + 9}), {}, {}, [](const Version&) { return true; }, Form::coded);
      std::ignore = search({x, y, x + 9, y + 9}, 100);
      host_.world.run_for(1ms);
      ASSERT_LE(bytes() + host_.cache->bytes(), kBudget);
    }
  }
  EXPECT_GT(bytes(), kBudget / 4);
  const Box last{140, 140, 143, 143};
  ASSERT_EQ(search(last, 1), std::nullopt);
  pass(15s, [&] {
    store_.scan(kRoads, to_grid(last.grown(16)), {}, {}, [](const Version&) { return true; }, Form::coded);
    std::ignore = search(last, 100);
  });
  EXPECT_EQ(search(last, 1), 16);
  EXPECT_LT(bytes(), kBudget / 4);
}

}  // namespace
}  // namespace varde
