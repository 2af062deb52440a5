#include "shard/state/state.h"

#include <gmock/gmock.h>

#include "shard/protocol/overlay.h"
#include "store/tests/test_host.h"

namespace varde {
namespace {

using testing::ElementsAre;

constexpr Key kMiddle = 100, kElsewhere = 500;
constexpr uint64_t kVotes = 300;

// A committed vote is kept for as long as the parts that it names may ask for it.
class CommittedVotes : public testing::Test, protected TestHost {
 protected:
  ShardState shard_with_votes(KeyRange keys) {
    ShardState state = *ShardState::restore(context(), ShardState::first_checkpoint(keys));
    const auto part = std::make_shared<const Part>(Part{.keys = keys, .others = {kElsewhere}});
    for (uint64_t time = 1; time <= kVotes; ++time) {
      state.apply(command::Accept{{Timestamp{time}}, {Timestamp{time}}, part});
      state.apply(command::Finish{{Timestamp{time}}, Timestamp{time}});
    }
    return state;
  }

  static void merge(ShardState& lower, ShardState& upper) {
    upper.apply(command::Freeze{});
    lower.apply(command::Absorb{
        .epoch = upper.ledger().epoch, .ledger = encode(upper.ledger()), .rows = upper.store().dump()});
  }

  static void expect_whole(const ShardState& state, size_t count) {
    EXPECT_EQ(state.ledger().votes.size(), count);
    for (const auto& [key, vote] : state.ledger().votes) ASSERT_THAT(vote.others, ElementsAre(kElsewhere));
  }
};

TEST_F(CommittedVotes, StillNameTheOtherPartsWhenNothingWasForgotten) {
  ShardState state = shard_with_votes({0, kMiddle});
  command::Forget forget;
  for (uint64_t time = 1; time <= kVotes; ++time) {
    forget.below = Timestamp{time + 1};
    forget.keep.insert({Timestamp{time}});
    state.apply(forget);
  }
  expect_whole(state, kVotes);
}

TEST_F(CommittedVotes, StillNameThemAfterAMergeAndASplit) {
  ShardState lower = shard_with_votes({0, kMiddle});
  ShardState upper = shard_with_votes({kMiddle, kElsewhere});
  merge(lower, upper);
  expect_whole(lower, 2 * kVotes);
  expect_whole(lower.split({kMiddle}), kVotes);
  expect_whole(lower, kVotes);
}

using Fences = CommittedVotes;

TEST_F(Fences, SurviveMergesAndSplitsFromEitherSide) {
  const Definitions newer{2, {{1, 2}}};
  for (const bool from_below : {true, false}) {
    ShardState lower = shard_with_votes({0, kMiddle});
    ShardState upper = shard_with_votes({kMiddle, kElsewhere});
    (from_below ? lower : upper).apply(command::Fence{newer});
    (from_below ? upper : lower).apply(command::Fence{{1, {{1, 1}}}});
    merge(lower, upper);
    EXPECT_EQ(lower.split({kMiddle}).ledger().fence, newer);
    EXPECT_EQ(lower.ledger().fence, newer);
  }
}

TEST_F(CommittedVotes, StillNameThemAfterAMergeWithAShardThatHasNone) {
  ShardState lower = shard_with_votes({0, kMiddle});
  ShardState upper = *ShardState::restore(context(), ShardState::first_checkpoint({kMiddle, kElsewhere}));
  merge(lower, upper);
  expect_whole(lower, kVotes);
}

using DroppedRows = CommittedVotes;

// A leader whose catalogue is behind has only this to tell it that a staged commit may have lost rows.
TEST_F(DroppedRows, AreRememberedByEveryHeirOfTheKeys) {
  constexpr Timestamp kHorizon{77};
  for (const bool in_lower : {false, true}) {
    ShardState lower = shard_with_votes({0, kMiddle}), upper = shard_with_votes({kMiddle, kElsewhere});
    (in_lower ? lower : upper).apply(command::DropWorkspaces{{4}, 1, kHorizon});
    merge(lower, upper);
    EXPECT_EQ(lower.split({kMiddle}).ledger().dropped_horizon, kHorizon);
    EXPECT_EQ(lower.ledger().dropped_horizon, kHorizon);
  }
}

class Folding : public testing::Test, protected TestHost {};

// The edit has left the overlay when the look-up of the live row fails. Others' reads come in the same turn.
TEST_F(Folding, ARowThatABadBlockStoppedHalfwayIsNeverRead) {
  constexpr WorkspaceId kSpace = 9;
  constexpr CollectionId kWells = 1;
  const RowKey row{live_layer(kWells), {1, 2}};
  const Bytes note = make_note(row.id, box_of(row.id.home), "old");
  Store first(context());
  first.insert(row.layer, Feature(note), Timestamp{10});
  const Checkpoint saved = *checkpoint(first);
  cache = make_block_cache(env, 64 << 10);
  std::unique_ptr<Store> store = restore(saved);
  store->insert(edit_layer(kSpace, kWells), Feature(note), Timestamp{20});
  ShardState state({.keys = {0, kMiddle}, .landed = {{Timestamp{30}, kSpace}}}, std::move(store));

  env.disk().faults.data_unreadable = true;
  EXPECT_THROW(state.fold(row), Damaged);
  env.disk().faults.data_unreadable = false;
  ASSERT_FALSE(state.store().find(edit_layer(kSpace, kWells), row.id));
  ASSERT_TRUE(state.store().find(row.layer, row.id));
  EXPECT_THROW(state.fold(row), Damaged);
  PatientRead reads(env);
  EXPECT_THROW(state.fold_some(reads), Damaged);
  EXPECT_THROW(state.fold_some(kWells, kEverywhere, reads), Damaged);
  EXPECT_THROW(std::ignore = state.unfolded(), Damaged);
}

class RetryRecords : public testing::Test, protected TestHost {};

// The leader has dropped the key's first record, and this replica has not got round to that.
TEST_F(RetryRecords, AKeyThatIsUsedAgainAfterItExpiredHasOneRecord) {
  ShardState state = *ShardState::restore(context(), ShardState::first_checkpoint({0, kMiddle}));
  const RowKey row{{kLiveMap, Layer::Kind::retries}, {1, 2}};
  const auto record = [&](Timestamp at, BytesView result, Timestamp retries_horizon) {
    const RowWrite write{row, RowWrite::Expect::absent, kNever,
                         make_note(row.id, box_of(row.id.home), result)};
    const auto part = std::make_shared<const Part>(Part{.keys = {0, kMiddle}, .writes = {write}});
    state.apply(command::Accept{{at}, {at}, part, {}, retries_horizon});
    EXPECT_EQ(state.store().stats().rows, 1);
    EXPECT_EQ(state.store().find(row.layer, row.id).value().feature.payload(), result);
  };
  record(Timestamp{10}, "first", kNever);
  record(Timestamp{30}, "second", Timestamp{11});
  record(Timestamp{50}, "third", kForever);
}

using Holds = CommittedVotes;

TEST_F(Holds, OutlastAMergeWithAShardThatHasAnOlderOne) {
  ShardState lower = shard_with_votes({0, kMiddle}), upper = shard_with_votes({kMiddle, kElsewhere});
  lower.apply(command::SetHold{{.space = 1, .lease = 5s}, kNever + 1s});
  upper.apply(command::SetHold{{.space = 1, .lease = 5s}, kNever + 20s});
  upper.apply(command::Freeze{});
  lower.apply(command::Absorb{.epoch = upper.ledger().epoch,
                              .ledger = encode(upper.ledger()),
                              .rows = upper.store().dump(),
                              .later_holds = true});
  EXPECT_EQ(lower.ledger().holds.at({1, false}).until, kNever + 25s);
}

}  // namespace
}  // namespace varde
