#include "store/cache/patient_read.h"
#include "store/files/segment_format.h"
#include "store/run.h"
#include "store/tests/test_host.h"

namespace varde {
namespace {

constexpr Layer kRoads{.collection = 1};
constexpr uint32_t kSide = 200, kRows = kSide * kSide, kRowBytes = 500;
constexpr uint64_t kBudget = 1 << 20;

FeatureId id_of(uint32_t row) { return {key_of({row % kSide, row / kSide}), row}; }

// A cold store of twenty times its cache.
class HeldBlocks : public testing::Test, protected TestHost {
 protected:
  HeldBlocks() : TestHost(1, kBudget) {
    Store warm(context());
    for (uint32_t row = 0; row < kRows; ++row) {
      Bytes payload;
      while (payload.size() < kRowBytes) put_fixed(payload, random.next());
      warm.insert(kRoads, Feature(make_note(id_of(row), box_of(id_of(row).home), payload)), Timestamp{1});
    }
    store = restore(*checkpoint(warm));
    env.disk().faults.cache_miss = 1;
  }

  // All in one attempt.
  Task<> read_rows(PatientRead& reads, uint32_t first, uint32_t count) {
    size_t found = 0;
    const auto read = [&] {
      found = 0;
      for (uint32_t row = first; row < first + count; ++row) found += store->find(kRoads, id_of(row)) ? 1 : 0;
    };
    while (!reads.has_at_hand(*store, read)) {
      EXPECT_TRUE(co_await reads.fetched());
      most_held = std::max(most_held, cache->held_bytes());
    }
    EXPECT_EQ(found, count);
    ++ended;
  }

  Task<> read_alone(uint32_t first, uint32_t count) {
    PatientRead reads(env);
    co_await read_rows(reads, first, count);
  }

  Random random{1};
  std::unique_ptr<Store> store;
  uint64_t most_held = 0;
  size_t ended = 0;
  Scope scope;
};

TEST_F(HeldBlocks, OfReadersThatRestAreTakenBack) {
  std::deque<PatientRead> readers;
  for (uint32_t first = 0; first < kRows; first += 2 * kSide) {
    scope.spawn(read_rows(readers.emplace_back(env), first, 100));
    world.run_for(1s);
    ASSERT_EQ(ended, readers.size());
    ASSERT_LE(cache->bytes(), kBudget);
  }
  readers.clear();
  EXPECT_EQ(cache->held_bytes(), 0);
}

TEST_F(HeldBlocks, OfReadersThatEachNeedMoreThanTheCacheAreHeldForOneAtATime) {
  constexpr uint32_t kReaders = 10, kEach = kRows / kReaders;
  for (uint32_t first = 0; first < kRows; first += kEach) scope.spawn(read_alone(first, kEach));
  world.run_for(1min);
  EXPECT_EQ(ended, kReaders);
  EXPECT_LT(most_held, kBudget + 3 * kEach * kRowBytes);
  EXPECT_EQ(cache->held_bytes(), 0);
  EXPECT_LE(cache->bytes(), kBudget);
}

TEST_F(HeldBlocks, OfAReaderThatRestsInItsTurnKeepNobodyWaiting) {
  PatientRead resting(env);
  scope.spawn(read_rows(resting, 0, kRows / 5));
  while (ended == 0) world.run_for(1ms);
  scope.spawn(read_alone(kRows / 2, kRows / 5));
  world.run_for(2s);
  EXPECT_EQ(ended, 2);
}

TEST_F(HeldBlocks, DoNotGrowWithWorkThatAdvances) {
  cache = make_block_cache(env, 8 * kBudget);
  store = restore(*checkpoint(*store));
  PatientRead reads(env);
  for (size_t step = 1; step <= 5000; ++step) {
    scope.spawn(read_rows(reads, random.below(kRows), 1));
    while (ended < step) world.run_for(1ms);
    reads.advance();
  }
  EXPECT_LT(most_held, 2 * kBudget);
}

}  // namespace
}  // namespace varde
