#include "replication/log/wal.h"

#include <gmock/gmock.h>

#include "replication/log/recovery.h"
#include "simenv/world.h"

namespace varde::replica {
namespace {

using raft::Index;
using raft::Term;
using testing::ElementsAre;

class WalTest : public testing::Test {
 protected:
  Wal::Found reopen() {
    env_.crash(sim::Crash::power);
    wal_.reset();
    env_.restart();
    wal_.emplace(env_, 1 << 20, [this] { wal_->submit(); });
    groups_.clear();
    const Wal::Found found =
        *wal_->recover([&](Record record) { groups_.push_back(std::get<TombstoneRecord>(record).group); });
    wal_->resume();
    return found;
  }

  bool write(GroupId group) {
    const auto durable = std::make_shared<bool>();
    wal_->append(TombstoneRecord{group});
    wal_->when_durable([=] { *durable = true; });
    wal_->hurry();
    wal_->submit();
    return world_.run_until([&] { return *durable; }, 1s);
  }

  // Every batch of write() has the same size.
  void garble(BatchNumber batch) {
    const std::shared_ptr<File> file = *env_.disk().open(env_.disk().list()->front());
    ASSERT_TRUE(file->write((batch - 1) * (kBatchHeaderBytes + 5) + kBatchHeaderBytes, "?"));
    ASSERT_TRUE(file->sync());
  }

  sim::World world_{1};
  sim::SimEnv& env_ = world_.host(host_id(1, 0));
  std::optional<Wal> wal_;
  std::vector<GroupId> groups_;
};

TEST_F(WalTest, ABadLastBatchIsATornWrite) {
  reopen();
  for (const GroupId group : {1, 2, 3}) ASSERT_TRUE(write(group));
  garble(3);
  EXPECT_FALSE(reopen().lossy);
  ASSERT_TRUE(write(4));
  EXPECT_FALSE(reopen().lossy);
  EXPECT_THAT(groups_, ElementsAre(1, 2, 4));
}

TEST_F(WalTest, ABadBatchBeforeAGoodOneIsCorruption) {
  reopen();
  for (const GroupId group : {1, 2, 3}) ASSERT_TRUE(write(group));
  garble(2);
  EXPECT_TRUE(reopen().lossy);
  EXPECT_THAT(groups_, ElementsAre(1, 3));
}

TEST_F(WalTest, AFileWithACorruptEndStaysWhileThatEndIsNeeded) {
  reopen();
  ASSERT_TRUE(write(1));
  wal_->release(2);
  for (const GroupId group : {2, 3}) ASSERT_TRUE(write(group));
  reopen();
  ASSERT_TRUE(write(4));
  for (const BatchNumber batch : {2, 3}) garble(batch);
  ASSERT_TRUE(reopen().lossy);
  ASSERT_TRUE(write(5));
  world_.run_for(1s);
  ASSERT_TRUE(env_.disk().sync());
  const Result<Wal::Found> found = Wal(env_, 1 << 20, [] {}).recover([](const Record&) {});
  ASSERT_TRUE(found) << found.error().detail;
  EXPECT_TRUE(found->lossy);
}

TEST_F(WalTest, ACapExposesDamageToTheLastBatch) {
  reopen();
  ASSERT_TRUE(write(1));
  wal_->cap();
  world_.run_for(1s);
  garble(1);
  EXPECT_TRUE(reopen().lossy);
}

TEST_F(WalTest, ABatchWhoseSyncFailedIsWrittenAgainAndReadOnce) {
  reopen();
  ASSERT_TRUE(write(1));
  env_.disk().faults.sync_failure = 1;
  EXPECT_FALSE(write(2));
  env_.disk().faults = {};
  ASSERT_TRUE(write(3));
  EXPECT_FALSE(reopen().lossy);
  EXPECT_THAT(groups_, ElementsAre(1, 2, 3));
}

EntriesRecord entries(uint64_t prev_term, uint64_t prev_index, uint64_t term, size_t count) {
  return {1, {Term{prev_term}, Index{prev_index}}, std::vector(count, raft::EntryView{Term{term}})};
}

BaseRecord base(uint64_t term, uint64_t index) { return {1, {Term{term}, Index{index}}}; }

raft::EntryId last_entry(const std::vector<Record>& records) {
  Recovery recovery;
  for (const Record& record : records) recovery.add(record);
  return recovery.groups.at(1).take_log().last();
}

TEST(Recovery, LaterEntriesReplaceEarlierOnes) {
  EXPECT_EQ(last_entry({base(1, 1), entries(1, 1, 1, 9), entries(1, 5, 2, 1)}),
            (raft::EntryId{Term{2}, Index{6}}));
}

TEST(Recovery, ASnapshotVoidsEntriesThatContradictIt) {
  EXPECT_EQ(last_entry({base(1, 1), entries(1, 1, 1, 9), base(2, 5)}), (raft::EntryId{Term{2}, Index{5}}));
}

TEST(Recovery, EntriesAfterAGapAreDropped) {
  EXPECT_EQ(last_entry({base(1, 1), entries(1, 5, 1, 3)}), raft::kGenesis);
}

// Two checkpoints in a row: entries arrive while the first is written, and the log is cut before them.
TEST(Recovery, EntriesOutliveAnOlderBaseThatFollowsThem) {
  EXPECT_EQ(last_entry({entries(1, 8, 1, 3), base(1, 4), base(1, 8)}), (raft::EntryId{Term{1}, Index{11}}));
}

}  // namespace
}  // namespace varde::replica
