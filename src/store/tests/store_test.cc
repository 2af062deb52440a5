#include "store/cache/patient_read.h"
#include "store/files/segment_format.h"
#include "store/run.h"
#include "store/tests/test_host.h"

namespace varde {
namespace {

constexpr Layer kRoads{.collection = 1};
constexpr uint32_t kSide = 100;  // Rows lie on a square of this many points a side.
constexpr uint32_t kRows = kSide * kSide;

FeatureId id_of(uint32_t row) { return {key_of({row % kSide, row / kSide}), row}; }

Bytes row_at(uint32_t row, uint64_t time) {
  Random random(row + time * kRows);
  Bytes payload = encode(time);
  while (payload.size() < 100) put_fixed(payload, random.next());
  return make_note(id_of(row), box_of(id_of(row).home), payload);
}

void put_all(Store& store, uint64_t time, Layer layer = kRoads) {
  for (uint32_t row = 0; row < kRows; ++row) store.put(layer, Feature(row_at(row, time)), Timestamp{time});
}

// How many rows a search at `time` finds as put_all() wrote them at `written`.
size_t count(const Store& store, uint64_t time, uint64_t written, const GridBox& area = kEverywhere) {
  size_t found = 0;
  store.scan(kRoads, area, Lifetimes::visible_at(Timestamp{time}), {}, [&](const Version& version) {
    found += version.feature.bytes() == row_at(version.feature.id().tag, written) ? 1 : 0;
    return true;
  });
  return found;
}

class StoreTest : public testing::Test, protected TestHost {
 protected:
  void write_and_flush(uint64_t time) {
    put_all(store, time);
    ASSERT_TRUE(checkpoint(store));
  }

  // Returns how often it had to wait.
  int read_patiently(const Store& from, FunctionRef<void()> read) {
    PatientRead patient(env, kRows);
    Scope scope;
    int rounds = 0;
    for (; !patient.attempt(from, read); ++rounds) {
      VARDE_CHECK(rounds < 100 && world.run(start(env, scope, patient.fetch())).value());
      EXPECT_TRUE(patient.attempt(from, [] {}));
    }
    return rounds;
  }

  Store store{context()};
};

TEST_F(StoreTest, EstimatesAnAreasLiveRowsByItsBranches) {
  constexpr GridBox kPart{7, 11, 76, 70};
  write_and_flush(1);
  EXPECT_EQ(store.estimate(kRoads, kEverywhere), kRows);
  EXPECT_NEAR(store.estimate(kRoads, kPart), count(store, 1, 1, kPart), 200);
  EXPECT_EQ(store.estimate({.collection = 2}, kEverywhere), 0);
  for (uint32_t row = 0; row < kRows; row += 2) store.erase(kRoads, id_of(row), Timestamp{2});
  EXPECT_NEAR(store.estimate(kRoads, kPart), count(store, 2, 1, kPart), 100);
}

TEST_F(StoreTest, EstimatesNoRowsThatAreLargerThanTheArea) {
  for (uint32_t row = 0; row < kRows; ++row)
    store.put(kRoads, Feature(make_note(id_of(row), {0, 0, kSide, kSide}, "")), Timestamp{1});
  ASSERT_TRUE(checkpoint(store));
  EXPECT_EQ(store.estimate(kRoads, {1, 1, kSide - 1, kSide - 1}), 0);
}

TEST_F(StoreTest, FindsEachOfAFeaturesManyVersionsWithoutPassingTheOthers) {
  constexpr uint64_t kVersions = 20'000;
  const auto expect_all_found = [&](uint64_t last) {
    const Duration before = effort.total;
    for (uint64_t time = 1; time <= last; ++time) {
      const std::optional<Version> found = store.find(kRoads, id_of(7), Timestamp{time});
      ASSERT_EQ(found.has_value(), time % 10 != 0);
      if (found) ASSERT_EQ(found->begin, Timestamp{time});
    }
    EXPECT_LT(effort.total - before, 20 * kLookUp * last);
  };
  for (uint64_t time = 1; time <= kVersions; ++time) {
    time % 10 == 0 ? store.erase(kRoads, id_of(7), Timestamp{time})
                   : store.put(kRoads, Feature(row_at(7, time)), Timestamp{time});
    if (time % (kVersions / 2) == 0) expect_all_found(time);
  }
  ASSERT_TRUE(checkpoint(store));
  expect_all_found(kVersions);
}

TEST(IdTable, AnswersWhileItIsBuiltAndEvictedAndThenSparesTheIndex) {
  constexpr uint64_t kBudget = 1200 << 10;  // Less than the leaves take.
  TestHost host(1, kBudget);
  Store store(host.context());
  put_all(store, 1, {.collection = 0});  // So that the roads' rows do not start at zero.
  put_all(store, 1);
  ASSERT_TRUE(host.checkpoint(store));
  const auto find_absent = [&](uint32_t row) { return store.find(kRoads, {id_of(row).home, kRows + row}); };

  for (int i = 0; i < 400; ++i) ASSERT_FALSE(find_absent(0));
  const uint64_t with_table = host.cache->bytes();
  for (uint32_t row = 0; row < kRows; row += 50) ASSERT_FALSE(find_absent(row));
  EXPECT_EQ(host.cache->bytes(), with_table);

  for (int round = 0; round < 2; ++round) {
    for (int pass = 0; pass < 4; ++pass) {
      ASSERT_EQ(count(store, 1, 1), kRows);
      host.world.run_for(1ms);
      ASSERT_LE(host.cache->bytes(), kBudget);
    }
    for (uint32_t row = 0; row < kRows; ++row)
      ASSERT_EQ(store.find(kRoads, id_of(row)).value().feature.bytes(), row_at(row, 1));
  }
  for (uint32_t row = 0; row < kRows; row += 2)
    store.end(kRoads, {Feature(row_at(row, 1)), Timestamp{1}, kForever}, Timestamp{2});
  for (uint32_t row = 0; row < kRows; ++row)
    ASSERT_EQ(store.find(kRoads, id_of(row)).has_value(), row % 2 == 1);
}

TEST(PackingKey, FollowsAHilbertCurve) {
  for (const uint32_t step : {2U, 1U << 13, 1U << 26}) {
    std::map<uint64_t, GridPoint> curve;
    for (uint32_t x = 0; x < 32; ++x) {
      for (uint32_t y = 0; y < 32; ++y)
        curve[storage::packing_key(box_of(key_of({x * step, y * step})))] = {x, y};
    }
    ASSERT_EQ(curve.size(), 32 * 32);
    for (auto next = std::next(curve.begin()); next != curve.end(); ++next) {
      const GridPoint from = std::prev(next)->second, to = next->second;
      ASSERT_EQ(std::abs(static_cast<int>(from.x - to.x)) + std::abs(static_cast<int>(from.y - to.y)), 1);
    }
  }
}

TEST_F(StoreTest, APatientReadSaysWhenItLeftRowsOut) {
  write_and_flush(1);
  const std::unique_ptr<Store> cold = restore(*checkpoint(store));
  PatientRead patient(env, kRows);
  Scope scope;
  size_t found = 0, failures = 0;
  for (; !patient.attempt(*cold, [&] { found = count(*cold, 1, 1); }); ++failures) {
    EXPECT_LT(found, kRows);
    ASSERT_TRUE(world.run(start(env, scope, patient.fetch())).value());
  }
  EXPECT_GT(failures, 0);
  EXPECT_EQ(found, kRows);
}

// A search begins each slice with an attempt that reads no file.
TEST_F(StoreTest, APatientReadMeetsABlockThatCannotBeRead) {
  write_and_flush(1);
  const std::unique_ptr<Store> cold = restore(*checkpoint(store));
  ASSERT_EQ(count(*cold, 1, 1, box_of(id_of(0).home)), 1);
  env.disk().faults.data_unreadable = true;
  PatientRead patient(env, kRows);
  Scope scope;
  const auto search = [&] {
    for (int slice = 0; slice < 100; ++slice) {
      ASSERT_TRUE(patient.attempt(*cold, [] {}));
      ASSERT_FALSE(patient.attempt(*cold, [&] { count(*cold, 1, 1); }));
      ASSERT_TRUE(world.run(start(env, scope, patient.fetch())).value());
    }
  };
  EXPECT_THROW(search(), Damaged);
}

// Any sector of a block may be the bad one.
TEST_F(StoreTest, APatientReadMeetsDamageAnywhereInWhatItMissed) {
  write_and_flush(1);
  const Checkpoint saved = *checkpoint(store);
  File& file = *saved.files.front()->file;
  env.disk().faults.cache_miss = 1;
  for (const uint64_t offset : {0, 1000, 2000, 3000, 4000, 500'000}) {
    Bytes byte(1, '\0');
    ASSERT_TRUE(file.read(offset, byte.data(), 1));
    ASSERT_TRUE(file.write(offset, Bytes(1, static_cast<char>(~byte[0]))));
    const std::unique_ptr<Store> cold = restore(saved);
    EXPECT_THROW(read_patiently(*cold, [&] { count(*cold, 1, 1); }), Damaged) << offset;
    ASSERT_TRUE(file.write(offset, byte));
  }
}

TEST_F(StoreTest, APatientReadOfManyTimesTheCacheComesToAnEnd) {
  for (const uint64_t time : {1, 2, 3, 4, 5, 6}) write_and_flush(time);
  const std::unique_ptr<Store> cold = restore(*checkpoint(store));
  env.disk().faults.cache_miss = 1;
  size_t found = 0;
  read_patiently(*cold, [&] {
    found = 0;
    for (const uint64_t time : {1, 2, 3, 4, 5, 6}) found += count(*cold, time, time);
  });
  EXPECT_EQ(found, 6 * kRows);
  world.run_for(1ms);
  EXPECT_LE(cache->bytes(), cache->budget_bytes());
}

TEST_F(StoreTest, ReadersThatMissTogetherReadEachBlockOnce) {
  write_and_flush(1);
  const Checkpoint saved = *checkpoint(store);
  const std::unique_ptr<Store> cold = restore(saved);
  env.disk().faults.cache_miss = 1;
  const uint64_t before = env.disk().bytes_moved(1);
  PatientRead one(env, SIZE_MAX), other(env, SIZE_MAX);
  Scope scope;
  size_t found = 0;
  const auto search = [&] { found = count(*cold, 1, 1); };
  while (!one.attempt(*cold, search)) {
    ASSERT_FALSE(other.attempt(*cold, search));
    other.begin_fetch();
    ASSERT_TRUE(world.run(start(env, scope, one.fetch())).value());
  }
  EXPECT_EQ(found, kRows);
  EXPECT_LT(env.disk().bytes_moved(1) - before, saved.files.front()->file->size());
}

TEST_F(StoreTest, AColdSearchTakesTwoRoundsOnceAnotherHasGoneBeforeIt) {
  for (uint32_t row = 0; row < 8 * kRows; ++row) store.insert(kRoads, Feature(row_at(row, 1)), Timestamp{1});
  const std::unique_ptr<Store> cold = restore(*checkpoint(store));
  env.disk().faults.cache_miss = 1;
  read_patiently(*cold, [&] { count(*cold, 1, 1, box_of(id_of(0).home)); });
  size_t found = 0;
  EXPECT_EQ(read_patiently(*cold, [&] { found = count(*cold, 1, 1, {20, 700, 29, 709}); }), 2);
  EXPECT_EQ(found, 100);
}

TEST_F(StoreTest, KeepsWhatSearchesUseThroughAPassOverTheMap) {
  cache = make_block_cache(env, 1 << 20);
  for (uint32_t row = 0; row < 8 * kRows; ++row) store.insert(kRoads, Feature(row_at(row, 1)), Timestamp{1});
  const std::unique_ptr<Store> cold = restore(*checkpoint(store));
  env.disk().faults.cache_miss = 1;
  const auto bytes_read_for = [&](const GridBox& area) {
    const uint64_t before = env.disk().bytes_moved(1);
    read_patiently(*cold, [&] { count(*cold, 1, 1, area); });
    world.run_for(1ms);
    return env.disk().bytes_moved(1) - before;
  };
  constexpr GridBox kTown{0, 0, 31, 31};
  for (uint32_t west = 0; west < kSide; west += 8) {
    bytes_read_for(kTown);
    bytes_read_for({west, 48, west + 7, 55});
  }
  uint64_t passed = 0;
  for (uint32_t south = 64; south < 8 * kSide; south += 32)
    passed += bytes_read_for({0, south, 63, south + 31});
  ASSERT_GT(passed, 5 * cache->budget_bytes());
  EXPECT_EQ(bytes_read_for(kTown), 0);
}

TEST_F(StoreTest, LooksForCleanUpWithoutReading) {
  put_all(store, 2);
  store.insert({.kind = Layer::Kind::retries}, Feature(row_at(0, 1)), Timestamp{1});
  const std::unique_ptr<Store> cold = restore(*checkpoint(store));
  const Retention retention{.retries_horizon = Timestamp{2}};
  settle(*cold, retention);
  const uint64_t before = env.disk().bytes_moved(1);
  settle(*cold, retention);
  EXPECT_EQ(env.disk().bytes_moved(1), before);
}

TEST_F(StoreTest, ALoopThatWaitsForTheDiskStopsTheSimulation) {
  write_and_flush(1);
  env.post([&] { count(store, 1, 1); });
  EXPECT_DEATH(world.run_for(1ms), "a_read_blocks_the_loop");
  env.crash(sim::Crash::process);
}

TEST_F(StoreTest, SearchesAloneBringEditsIntoOneFile) {
  write_and_flush(1);
  const auto edit = [&](uint32_t first) {
    for (uint32_t row = first; row < kRows; row += 20)
      store.put(kRoads, Feature(row_at(row, 1)), Timestamp{2});
  };
  edit(0);
  const size_t edited_files = checkpoint(store)->files.size();
  edit(1);
  settle(store);
  EXPECT_FALSE(store.wants_checkpoint());
  EXPECT_EQ(edited_files, 3);  // One is history.

  const auto search_much = [&] {
    for (uint32_t i = 0; i < 40'000; ++i) ASSERT_EQ(count(store, 2, 1, box_of(id_of(i % kRows).home)), 1);
    settle(store, {.horizon = Timestamp{3}});
  };
  search_much();
  ASSERT_TRUE(store.wants_checkpoint());
  ASSERT_TRUE(checkpoint(store));
  search_much();
  EXPECT_EQ(checkpoint(store)->files.size(), 1);
  EXPECT_EQ(count(store, 2, 1), kRows);
}

TEST_F(StoreTest, EndingAVersionTellsApartIdsWithOneHash) {
  const FeatureId one{1, 0}, twin{1, 0xf1de83e19937733d};
  ASSERT_EQ(storage::IdKey::of(one), storage::IdKey::of(twin));
  for (const FeatureId id : {one, twin}) {
    store.insert(kRoads, Feature(make_note(id, box_of(1), "")), Timestamp{1});
    ASSERT_TRUE(checkpoint(store));
  }
  store.end(kRoads, *store.find(kRoads, twin), Timestamp{2});
  EXPECT_FALSE(store.find(kRoads, twin));
  EXPECT_TRUE(store.find(kRoads, twin, Timestamp{1}));
  EXPECT_TRUE(store.find(kRoads, one));
}

TEST_F(StoreTest, AnEmptyStoreWritesNothing) {
  const Result<Checkpoint> saved = checkpoint(store);
  EXPECT_THAT(saved->files, testing::IsEmpty());
  store.maintain([]() -> Retention { throw std::logic_error("there is nothing to retain"); });
  EXPECT_THAT(restore(*saved)->layers(), testing::IsEmpty());
}

TEST_F(StoreTest, ThePresentNeverOpensHistory) {
  write_and_flush(1);
  put_all(store, 2);
  const Result<Checkpoint> saved = checkpoint(store);
  const FileHandle& history = saved->files.back();
  ASSERT_TRUE(history->file->write(0, Bytes(history->file->size(), 0)));
  const auto restored = restore(*saved);
  EXPECT_EQ(count(*restored, 2, 2), kRows);
  EXPECT_FALSE(restored->find(kRoads, {1, 2}));
  EXPECT_THROW(count(*restored, 1, 1), Damaged);
}

TEST_F(StoreTest, EveryFlippedBitIsDamage) {
  for (uint32_t row = 0; row < 300; ++row) store.insert(kRoads, Feature(row_at(row, 1)), Timestamp{1});
  const Result<Checkpoint> saved = checkpoint(store);
  File& file = *saved->files.at(0)->file;
  for (uint64_t offset = 0; offset < file.size(); offset += 37) {
    char byte = 0;
    ASSERT_TRUE(file.read(offset, &byte, 1));
    ASSERT_TRUE(file.write(offset, Bytes(1, static_cast<char>(byte ^ 4))));
    ASSERT_FALSE(verify_file(file)) << offset;
    const auto read_everything = [&, restored = restore(*saved)] {
      for (uint32_t row = 0; row < 300; ++row) std::ignore = restored->find(kRoads, id_of(row));
    };
    ASSERT_THROW(read_everything(), Damaged) << offset;
    ASSERT_THROW(read_everything(), Damaged) << "the bad block was cached";
    ASSERT_TRUE(file.write(offset, Bytes(1, byte)));
  }
  EXPECT_TRUE(verify_file(file));
  ASSERT_TRUE(file.truncate(3));
  EXPECT_FALSE(verify_file(file));
}

TEST_F(StoreTest, RestoreRefusesWhatDoesNotFit) {
  put_all(store, 1);
  const Checkpoint saved = *checkpoint(store);
  EXPECT_FALSE(Store::restore(context(), {saved.state, {}}));
  EXPECT_FALSE(Store::restore(context(), {saved.state.substr(0, 20), saved.files}));
  EXPECT_THAT(Store::restore(context(), {"\x63", {}}).error().detail, testing::HasSubstr("format 99"));
  ASSERT_TRUE(saved.files[0]->file->truncate(100));
  EXPECT_FALSE(Store::restore(context(), saved));
}

TEST_F(StoreTest, DamageFoundByAMergeThrowsLater) {
  for (const CollectionId collection : {1, 2, 3}) {
    put_all(store, 1, {.collection = collection});
    ASSERT_TRUE(checkpoint(store));
  }
  ASSERT_TRUE(checkpoint(store)->files[0]->file->write(10, "junk"));
  EXPECT_THROW(settle(store), Damaged);
}

TEST_F(StoreTest, AFullDiskLosesNothing) {
  write_and_flush(1);
  put_all(store, 2);
  for (const uint64_t room : {0, 100'000, 2'000'000}) {  // The last fails in the second of two files.
    env.disk().faults.capacity = env.disk().used_bytes() + room;
    EXPECT_TRUE(checkpoint(store).is(Errc::disk_full));
    world.run_for(1s);
  }
  env.disk().faults = {.sync_failure = 1};
  EXPECT_FALSE(checkpoint(store));
  env.disk().faults = {};
  const auto restored = restore(*checkpoint(store));
  EXPECT_EQ(count(*restored, 1, 1), kRows);
  EXPECT_EQ(count(*restored, 2, 2), kRows);
  EXPECT_EQ(store.stats().unflushed_bytes, 0);
}

TEST_F(StoreTest, AFailedMergeIsTriedAgain) {
  for (const uint64_t time : {1, 2, 3, 4}) write_and_flush(time);
  env.disk().faults.sync_failure = 1;
  settle(store);
  EXPECT_EQ(checkpoint(store)->files.size(), 4);
  env.disk().faults = {};
  settle(store);
  EXPECT_EQ(checkpoint(store)->files.size(), 2);
  for (const uint64_t time : {1, 2, 3, 4}) EXPECT_EQ(count(store, time, time), kRows);
}

TEST_F(StoreTest, ACheckpointSurvivesALossOfPower) {
  for (const uint64_t time : {1, 2, 3, 4}) write_and_flush(time);
  settle(store);
  const Result<Checkpoint> saved = checkpoint(store);
  env.disk().lose_power();
  EXPECT_EQ(count(*restore(*saved), 2, 2), kRows);
}

TEST_F(StoreTest, CleanUpKeepsEveryMomentOfAPinThatSpansSeveral) {
  for (uint64_t time = 1; time <= 6; ++time) write_and_flush(time);
  const GridBox corner{0, 0, 9, 9};
  settle(store, {.edition = 5, .horizon = Timestamp{6}, .pins = {{Timestamp{2}, corner, Timestamp{4}}}});
  EXPECT_EQ(store.stats().old_versions, 300);
  for (const uint64_t time : {2, 3, 4}) EXPECT_EQ(count(store, time, time, corner), 100);
}

TEST_F(StoreTest, CleanUpKeepsOnlyWhatPinsSee) {
  for (uint64_t time = 1; time <= 6; ++time) write_and_flush(time);
  const GridBox corner{0, 0, 9, 9};
  Retention retention{.edition = 5, .horizon = Timestamp{6}};
  retention.pins = {{Timestamp{4}, corner}, {Timestamp{2}, kEverywhere}};
  settle(store, retention);
  EXPECT_EQ(store.stats().old_versions, kRows + 100);
  EXPECT_EQ(count(store, 2, 2), kRows);
  EXPECT_EQ(count(store, 4, 4, corner), 100);
  EXPECT_EQ(store.cleaned_horizon(), Timestamp{6});
  EXPECT_EQ(store.cleaned_edition(), 5);

  ASSERT_TRUE(store.wants_checkpoint());
  ASSERT_TRUE(checkpoint(store));
  settle(store, retention);
  EXPECT_FALSE(store.wants_checkpoint()) << "pinned versions were rewritten for nothing";

  retention.pins.clear();
  settle(store, retention);
  EXPECT_EQ(store.stats().old_versions, 0);
  EXPECT_EQ(env.disk().used_bytes(), store.stats().live_bytes);
}

TEST_F(StoreTest, YoungHistoryIsNotMergedIntoPinnedHistory) {
  Retention retention{.horizon = Timestamp{3},
                      .pins = {{Timestamp{1}, kEverywhere}, {Timestamp{2}, kEverywhere}}};
  for (uint64_t time = 1; time <= 3; ++time) write_and_flush(time);
  for (uint32_t row = 0; row < kRows / 2; ++row) store.erase(kRoads, id_of(row), Timestamp{4});
  ASSERT_TRUE(checkpoint(store));
  settle(store, retention);
  retention.horizon = Timestamp{4};
  settle(store, retention);
  EXPECT_EQ(store.stats().old_versions, 2 * kRows);
}

TEST_F(StoreTest, CleanUpReachesMemoryAndOldRetries) {
  constexpr Layer kRetries{.kind = Layer::Kind::retries};
  put_all(store, 1);
  put_all(store, 2);
  put_all(store, 1, kRetries);
  settle(store, {.horizon = Timestamp{2}, .retries_horizon = Timestamp{2}});
  EXPECT_EQ(store.stats().old_versions, 0);
  EXPECT_FALSE(store.layers().contains(kRetries));
  EXPECT_EQ(count(store, 2, 2), kRows);
}

TEST_F(StoreTest, CleanUpOfWholeFilesNeedsNoRoom) {
  write_and_flush(1);
  write_and_flush(2);
  settle(store);
  ASSERT_EQ(store.stats().old_versions, kRows);
  env.disk().faults.capacity = 0;
  settle(store, {.edition = 5, .horizon = Timestamp{2}});
  EXPECT_EQ(store.stats().old_versions, 0);
  EXPECT_EQ(store.cleaned_horizon(), Timestamp{2});
  EXPECT_EQ(store.cleaned_edition(), 5);
  EXPECT_EQ(count(store, 2, 2), kRows);
}

TEST_F(StoreTest, ACheckpointNamesNoFileWhoseRowsHaveAllEnded) {
  write_and_flush(1);
  const auto first = checkpoint(store)->files;
  ASSERT_THAT(first, testing::SizeIs(1));
  put_all(store, 2);
  EXPECT_THAT(checkpoint(store)->files, testing::Not(testing::Contains(*first.begin())));
  EXPECT_EQ(count(store, 1, 1), kRows);
}

TEST_F(StoreTest, AHalfOfASplitNamesNoFileOfTheOthersRowsAlone) {
  write_and_flush(1);
  const Key cut = key_of({0, 128});
  const auto right = store.split({0, cut}, {cut, kEndKey});
  EXPECT_THAT(checkpoint(*right)->files, testing::IsEmpty());
  EXPECT_EQ(count(store, 1, 1), kRows);
}

TEST_F(StoreTest, ASplitSharesFilesUntilOneHalfLeaves) {
  write_and_flush(1);
  const uint64_t before = env.disk().used_bytes();
  const Key cut = key_of({0, 64});
  auto right = store.split({0, cut}, {cut, kEndKey});
  settle(store);
  settle(*right);
  EXPECT_EQ(checkpoint(*right)->files, checkpoint(store)->files);
  EXPECT_EQ(env.disk().used_bytes(), before);
  EXPECT_EQ(count(*right, 1, 1), 36 * kSide);

  right.reset();
  settle(store);
  EXPECT_EQ(count(store, 1, 1), 64 * kSide);
  EXPECT_LT(env.disk().used_bytes(), before * 7 / 10);
}

TEST_F(StoreTest, ACheckpointToSendLeavesOutASiblingsRowsIfThereIsRoom) {
  write_and_flush(1);
  const uint64_t before = env.disk().used_bytes();
  const Key cut = key_of({0, 64});
  const auto right = store.split({0, cut}, {cut, kEndKey});
  const auto to_send = [&] { return *world.run(right->checkpoint(CheckpointPurpose::send)).value(); };
  env.disk().faults.capacity = before + 1000;
  EXPECT_EQ(to_send().files, checkpoint(store)->files);

  env.disk().faults = {};
  const Checkpoint sent = to_send();
  ASSERT_EQ(sent.files.size(), 1);
  EXPECT_LT(sent.files.front()->file->size(), before * 4 / 10);
  EXPECT_EQ(count(*restore(sent), 1, 1), 36 * kSide);
}

TEST_F(StoreTest, ASmallMergeDoesNotFlushABusyStoreAtOnce) {
  const auto add = [&](uint32_t row) { store.insert(kRoads, Feature(row_at(row, 1)), Timestamp{1}); };
  for (const uint32_t row : {0, 1, 2}) {
    add(row);
    ASSERT_TRUE(checkpoint(store));
  }
  for (uint32_t second = 0; second < 10; ++second) {
    add(3 + second);
    store.maintain([] { return Retention{}; });
    world.run_for(1s);
  }
  EXPECT_FALSE(store.wants_checkpoint());
  settle(store);
  EXPECT_TRUE(store.wants_checkpoint());
}

TEST_F(StoreTest, AsksToPackALargeMemtableOnceItStopsGrowing) {
  for (const CollectionId collection : {1, 2, 3}) {
    put_all(store, 1, {.collection = collection});
    store.maintain([] { return Retention{}; });
    world.run_for(10s);
    EXPECT_FALSE(store.wants_checkpoint());
  }
  settle(store);
  EXPECT_TRUE(store.wants_checkpoint());
  ASSERT_TRUE(checkpoint(store));
  settle(store);
  EXPECT_FALSE(store.wants_checkpoint());
}

TEST_F(StoreTest, ManySmallFlushesLeaveFewFiles) {
  for (uint32_t row = 0; row < kRows; ++row) {
    store.insert(kRoads, Feature(row_at(row, 1)), Timestamp{1});
    if (row % 50 != 0) continue;
    ASSERT_LE(checkpoint(store)->files.size(), 7);
    store.maintain([] { return Retention{}; });
    world.run_for(1s);
  }
  EXPECT_EQ(count(store, 1, 1), kRows);
}

TEST_F(StoreTest, ViewsOutliveEvictionUntilTheLoopRuns) {
  write_and_flush(1);
  const Version first = store.find(kRoads, id_of(0)).value();
  EXPECT_EQ(count(store, 1, 1), kRows);
  EXPECT_EQ(first.feature.bytes(), row_at(0, 1));
  world.run_for(1ms);
  EXPECT_LE(cache->bytes(), 64 << 10);
}

TEST_F(StoreTest, AVisitorMayScanWhileTheTreeIsStillBeingBuilt) {
  put_all(store, 1);
  size_t found = 0;
  store.scan(kRoads, kEverywhere, {}, {}, [&](const Version& version) {
    found += count(store, 1, 1, version.feature.box());
    return true;
  });
  EXPECT_EQ(found, kRows);
}

}  // namespace
}  // namespace varde
