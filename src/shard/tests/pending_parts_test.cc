// What a backlog of parts costs a leader, and that the index finds what a walk would.
#include <gtest/gtest.h>

#include "shard/vote/concurrency.h"
#include "store/tests/test_host.h"

namespace varde {
namespace {

class BacklogTest : public testing::Test, protected TestHost {
 protected:
  static Box plot(uint64_t house, double width = 0) { return {house * 0.001, 0, house * 0.001 + width, 0}; }
  static RowKey row_of(uint64_t house, WorkspaceId space = kLiveMap) {
    return {image_layer(space, 1), {first_key(to_grid(plot(house))), house}};
  }

  Pending part_for(RowKey row, std::vector<Region> reads = {}) {
    Part part{.keys = state_.ledger().keys, .others = {kOffMap}};
    part.writes.push_back({row, RowWrite::Expect::new_id, {}, make_note(row.id, box_of(row.id.home), {})});
    return {state_.store(), {clock_.now(), ++made_}, std::make_shared<const Part>(part), std::move(reads)};
  }

  // Searches for a house, and votes on a change to it.
  TxnId fix(uint64_t house) {
    const Region read{live_layer(1), to_grid(plot(house, 0.0005))};
    EXPECT_EQ(concurrency_.blocker(kForever, Blocks(read)), nullptr);
    EXPECT_EQ(concurrency_.blocker(kForever, Blocks(Region::of(row_of(house)))), nullptr);
    Pending mine = part_for(row_of(house), {read});
    Evaluator evaluator(env);
    EXPECT_FALSE(concurrency_.find_obstacle(mine, evaluator) || concurrency_.contended_row(*mine.part));
    const Vote vote = concurrency_.evaluate(mine, concurrency_.validate(mine.part, evaluator));
    const TxnId txn = mine.txn;
    concurrency_.accept(std::move(mine), vote.window, env.now());
    return txn;
  }

  ClusterClock clock_{env, 1};
  WaitQueue waiters_{env};
  ShardState state_ = *ShardState::restore(context(), ShardState::first_checkpoint({0, kOffMap}));
  Concurrency concurrency_{state_, clock_, waiters_, env.now()};
  uint64_t made_ = 0;
};

TEST_F(BacklogTest, AFixCostsNoMoreBehindThousandsOfOthers) {
  std::vector<Duration> costs;
  for (uint64_t house = 0; house < 4000; ++house) {
    const Duration before = effort.total;
    fix(house);
    costs.push_back(effort.total - before);
  }
  EXPECT_GT(costs[100], costs[0]);  // So looking at a part is counted.
  EXPECT_LE(std::ranges::max(costs), costs[100]);
}

TEST_F(BacklogTest, ALeaderIsFullOnlyOfPartsThatCanFinish) {
  std::vector<TxnId> txns;
  while (!concurrency_.is_full() && txns.size() < 5000) txns.push_back(fix(txns.size()));
  ASSERT_TRUE(concurrency_.is_full());
  concurrency_.set_trouble(*concurrency_.find(txns[0]), "its other shard is dead");
  EXPECT_FALSE(concurrency_.is_full());
  fix(txns.size());
  concurrency_.applied(command::Finish{txns[0]});
  EXPECT_TRUE(concurrency_.is_full());
  concurrency_.applied(command::Finish{txns[1]});
  EXPECT_FALSE(concurrency_.is_full());
}

TEST_F(BacklogTest, AVoteBehindARivalWithAnOpenWindowLeavesTheClockAlone) {
  const Region read{live_layer(1), to_grid(plot(0, 0.01))};
  concurrency_.accept(part_for(row_of(1), {read}), {clock_.now()}, env.now());
  const Timestamp answered = clock_.now() + 500ms;
  concurrency_.lock(read, answered);
  const Pending mine = part_for(row_of(2));
  Evaluator evaluator(env);
  EXPECT_EQ(concurrency_.evaluate(mine, concurrency_.validate(mine.part, evaluator)).kind,
            Vote::Kind::clashed);
  EXPECT_GT(clock_.now(), answered);
}

TEST_F(BacklogTest, TheIndexFindsWhatAWalkFinds) {
  Random& random = env.random();
  const auto any_row = [&] { return row_of(random.below(500), random.below(9) == 0 ? 3 : kLiveMap); };
  const auto any_region = [&] {
    if (random.below(2) == 0) return Region::of(any_row());
    return Region{live_layer(1), to_grid(plot(random.below(500), 0.001 * random.below(5)))};
  };
  PendingParts parts;
  std::vector<TxnId> txns;
  const auto walk = [&](Blocks::Test test) {
    const auto found = std::ranges::find_if(parts, test);
    return found == parts.end() ? nullptr : &*found;
  };
  for (int step = 0; step < 8000; ++step) {
    Pending mine = part_for(any_row(), std::vector(random.below(50) == 0 ? 300 : 1, any_region()));
    const auto meets = [&](const Pending& theirs) {
      return mine.shares_a_row_with(theirs) || mine.writes_what_is_read_by(theirs) ||
             theirs.writes_what_is_read_by(mine);
    };
    ASSERT_EQ(parts.first_rival(mine, meets), walk(meets));
    const Region region = any_region();
    ASSERT_EQ(parts.first(Blocks(region)), walk([&](const Pending& part) { return part.writes_in(region); }));
    ASSERT_EQ(parts.first(Blocks(region.area)),
              walk([&](const Pending& part) { return part.writes_near(region.area); }));
    ASSERT_EQ(parts.first(Blocks(WorkspaceId{3})),
              walk([](const Pending& part) { return part.writes_to(3); }));
    const std::vector<FetchRequest::Wanted> rows{{any_row()}};
    ASSERT_EQ(parts.first(Blocks(rows)),
              walk([&](const Pending& part) { return part.writes_row(rows[0].row); }));

    const bool growing = step / 1000 % 2 == 0;
    if (txns.empty() || random.below(10) < (growing ? 7 : 2)) {
      mine.serial = made_;
      txns.push_back(mine.txn);
      parts.add(std::move(mine));
    } else {
      std::swap(txns[random.below(txns.size())], txns.back());
      parts.remove(txns.back());
      txns.pop_back();
    }
  }
}

}  // namespace
}  // namespace varde
