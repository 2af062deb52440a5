#include "store/files/segment.h"
#include "store/tests/test_host.h"

namespace varde {
namespace {

constexpr Layer kRoads{.collection = 1}, kRetries{.kind = Layer::Kind::retries};
constexpr uint64_t kRoadCount = 20'000, kFixesInAnHour = 100;
constexpr Duration kWindow = 7 * 24h;

// A shard whose roads are fixed hour after hour, each time with a retry record.
class RetryRuns : public testing::Test, protected TestHost {
 protected:
  RetryRuns() : TestHost(1, 8 << 20) {
    for (uint64_t road = 0; road < kRoadCount; ++road) store_->insert(kRoads, Feature(row(road)), now_);
  }

  static FeatureId id_of(uint64_t number) {
    Random random(number);
    return {key_of({static_cast<uint32_t>(random.below(4096)), static_cast<uint32_t>(random.below(4096))}),
            random.next()};
  }
  static Bytes row(uint64_t number) { return make_note(id_of(number), box_of(id_of(number).home), "result"); }

  void fix_for(Duration span) {
    for (const Timestamp end = now_ + span; now_ < end;) {
      for (uint64_t fix = 0; fix < kFixesInAnHour; ++fix) {
        now_ = now_ + Duration(1h) / kFixesInAnHour;
        store_->put(kRoads, Feature(row(records_ % kRoadCount)), now_);
        store_->insert(kRetries, Feature(row(records_++)), now_);
      }
      ASSERT_TRUE(checkpoint(*store_));
      rest(20);
    }
  }

  void rest(int seconds) {
    while (seconds-- > 0) {
      store_->maintain([&] { return Retention{.horizon = now_, .retries_horizon = now_ - kWindow}; });
      world.run_for(1s);
    }
  }

  void expect_the_window_kept() {
    const uint64_t kept = kWindow / 1h * kFixesInAnHour;
    for (uint64_t record = records_ - std::min(records_, kept); record < records_; ++record)
      ASSERT_TRUE(store_->find(kRetries, id_of(record))) << record;
    EXPECT_LE(store_->layers().at(kRetries).rows, kept * 5 / 4);
  }

  [[nodiscard]] uint64_t bytes_moved() { return env.disk().bytes_moved(1); }

  Timestamp now_ = kNever + 1000 * 24h;
  uint64_t records_ = 0;
  std::unique_ptr<Store> store_ = std::make_unique<Store>(context());
};

TEST_F(RetryRuns, ExpireADayAtATimeWithoutAnyReadingOrWriting) {
  fix_for(9 * 24h);
  expect_the_window_kept();
  EXPECT_LE(checkpoint(*store_)->files.size(), 20);
  now_ = now_ + 24h;  // The last period ends, and its files become one.
  rest(60);
  const uint64_t before = bytes_moved();
  for (int day = 0; day < 5; ++day) {
    const uint64_t rows = store_->layers().at(kRetries).rows;
    now_ = now_ + 24h;
    rest(60);
    EXPECT_LT(store_->layers().at(kRetries).rows, rows);
  }
  EXPECT_EQ(bytes_moved(), before);
}

TEST_F(RetryRuns, ANewKeyRarelyReadsAnythingButFilters) {
  fix_for(7 * 24h);
  store_ = restore(*checkpoint(*store_));
  EXPECT_FALSE(store_->find(kRetries, id_of(records_)));
  int that_read = 0;
  for (uint64_t record = records_; record < records_ + 200; ++record) {
    const uint64_t before = bytes_moved();
    EXPECT_FALSE(store_->find(kRetries, id_of(record)));
    that_read += bytes_moved() > before ? 1 : 0;
  }
  EXPECT_LT(that_read, 40);
}

TEST_F(RetryRuns, ThoseOfTheFormatBeforeAreFoundAndExpire) {
  files.format = [] { return Format{storage::kFiltersFormat - 1}; };
  fix_for(4 * 24h);
  const Result<Checkpoint> old = checkpoint(*store_);
  for (const FileHandle& each : old->files) EXPECT_TRUE(storage::read_directory(*each->file).filters.empty());
  files.format = [] { return kFormat; };
  store_ = restore(*old);
  fix_for(5 * 24h);
  expect_the_window_kept();
}

TEST_F(RetryRuns, ADamagedFilterIsFound) {
  fix_for(1h);
  size_t pages = 0;
  for (const Result<Checkpoint> saved = checkpoint(*store_); const FileHandle& each : saved->files) {
    for (const auto& [layer, filter] : storage::read_directory(*each->file).filters) {
      ASSERT_TRUE(each->file->write(filter.front().offset, Bytes(filter.front().size, '\0')));
      EXPECT_FALSE(verify_file(*each->file));
      EXPECT_THROW(std::ignore = restore(*saved)->find(kRetries, id_of(0)), Damaged);
      ++pages;
    }
  }
  EXPECT_EQ(pages, 1);
}

}  // namespace
}  // namespace varde
