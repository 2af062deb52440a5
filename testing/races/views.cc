// An owner changes, builds and drops cells while guests on other threads search its views.
#include <thread>

#include "base/hash.h"
#include "map/geo/geometry.h"
#include "shard/guest/view_board.h"
#include "store/tests/test_host.h"

namespace varde {
namespace {

constexpr Layer kRoads{.collection = 1};
constexpr GroupId kShard = 1;
constexpr size_t kFeatures = 1500;
const GridBox kTown = to_grid(Box{0, 0, 2, 2});

// Features move about the town, so every whole answer has them all.
void move(Store& store, uint64_t tag, Random& random, Timestamp at) {
  const Geometry line = Geometry::line({{random.unit(), random.unit()}, {1, 1}});
  const bool is_river = tag % 100 == 0;
  const Bytes feature = *make_feature(is_river ? line : Geometry::point({random.unit(), random.unit()}),
                                      fmt::format(R"({{"a":"{:x>{}}"}})", tag, is_river ? 3000 : 20));
  store.put(kRoads, Feature(with_id(Feature(feature), {0, tag}, "")), at);
}

bool search(const ReplicaView& view) {
  const auto atlas = view.cells.find(kRoads.collection);
  if (atlas == view.cells.end()) return false;
  const storage::CellSearch cells(*atlas->second, kTown, view.grant.until, kEndKey);
  if (!cells.is_whole()) return false;
  size_t rows = 0;
  Expander expander;
  cells.scan({}, 100, [&](const VersionBatch& batch) {
    for (const Version& row : batch.versions)
      rows += hash64(expander.expand(row.feature, *row.dictionary).bytes()) == row.hash ? 1 : 0;
    return true;
  });
  EXPECT_EQ(rows, kFeatures);
  ++view.searches;
  return true;
}

TEST(Views, AreSearchedAndFreedByOtherThreads) {
  TestHost host(1, 64 << 20);
  ViewBoard board;
  // Relaxed, since a stronger order would hide races.
  std::atomic<int> answered = 0;
  std::vector<std::jthread> guests;
  for (int guest = 0; guest < 3; ++guest) {
    guests.emplace_back([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        const ViewBoard::View view = board.find(kShard);
        view&& search(*view) ? void(answered.fetch_add(1, std::memory_order_relaxed))
                             : std::this_thread::yield();
      }
    });
  }
  {
    Store store(host.context());
    Random random(1);
    Timestamp now = kNever + 1s;
    for (uint64_t tag = 0; tag < kFeatures; ++tag) move(store, tag, random, now);
    for (int round = 1; round < 400 || answered.load(std::memory_order_relaxed) < 200; ++round) {
      for (int change = 0; change < 10; ++change)
        move(store, random.below(kFeatures), random, now = now + 10ms);
      if (round % 150 == 0) host.world.run_for(25min);
      for (int again = 0; again < 10; ++again)
        std::ignore = store.cells().search(store, kRoads.collection, kTown, now, kEndKey);
      const auto view = std::make_shared<ReplicaView>();
      view->grant.until = now;
      view->cells = store.cells().share();
      board.post(kShard, round % 50 == 0 ? nullptr : view);
    }
  }
  board.post(kShard, nullptr);
  guests.clear();
  EXPECT_EQ(*host.cache->cell_bytes(), 0);
}

}  // namespace
}  // namespace varde
