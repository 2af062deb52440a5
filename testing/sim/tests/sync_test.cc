// A sync and a poll of the feed cost what has changed, and not what the client holds.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "check/syncer.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

constexpr size_t kHouses = 6000;

class Syncs : public testing::Test {
 protected:
  Syncs() {
    for (int32_t index = 0; index < 3; ++index)
      EXPECT_EQ(stage_.commit(1, std::vector(kHouses / 3, house_in(town(index)))).status, 200);
    EXPECT_EQ(stage_.commit(1, {river()}).status, 200);
    sync();
  }
  ~Syncs() override { EXPECT_THAT(recorder_.history.complaints, testing::SizeIs(0)); }

  void sync(size_t surplus = 0) { EXPECT_EQ(stage_.cluster.run(syncer_.sync(surplus)), true); }

  Duration cost_of_an_empty_sync() {
    const std::string resume = stage_.ask(2, check::get(check::sync_target(kDistrict, ""))).document.resume;
    const std::string target = check::sync_target(kDistrict, fmt::format("{}:{}", kHouses + 1, resume));
    const Duration before = effort.total;
    const Answered reply = stage_.ask(2, check::get(target));
    EXPECT_TRUE(reply.document.unchanged && reply.document.features.empty()) << reply.body;
    return effort.total - before;
  }

  inline static const check::Query kDistrict{.area = kValley};
  Stage stage_{{.nodes = 6, .settings = {.copy_bytes = 0, .recent_window = 20s}}};
  check::Recorder recorder_{stage_.cluster, {}};
  check::User user_{recorder_, 1, false};
  check::Syncer syncer_{user_, kDistrict};
};

TEST_F(Syncs, OneOfNothingStaysCheapLongAfterTheHistoryHasExpired) {
  const Duration first = cost_of_an_empty_sync();
  EXPECT_GT(first, kHouses * 100ns);
  EXPECT_LT(cost_of_an_empty_sync(), first / 5);
  check::Write gone = house_in(town(1));
  gone.op = check::Write::Op::erase;
  gone.ref.id = stage_.search(1, town(1)).document.features.at(0).first;
  ASSERT_EQ(stage_.commit(1, {gone, house_in(town(0))}).status, 200);
  stage_.world.run_for(70s);
  EXPECT_LT(cost_of_an_empty_sync(), first / 5);
  sync();
}

TEST_F(Syncs, ManyFirstOnesOfADistrictAtOnceShareOnePass) {
  constexpr size_t kTablets = 18;
  stage_.world.slice = 10us;
  const std::string resume = stage_.ask(2, check::get(check::sync_target(kDistrict, ""))).document.resume;
  const HttpRequest request =
      check::get(check::sync_target(kDistrict, fmt::format("{}:{}", kHouses + 1, resume)));
  size_t done = 0;
  const auto tablet = [&](size_t index) -> Task<> {
    const Result<HttpResponse> reply = co_await stage_.cluster.send(index % 6, request, 10s);
    done += reply && reply->status == 200 ? 1 : 0;
  };
  const Duration before = effort.total;
  Scope tablets;
  for (size_t index = 0; index < kTablets; ++index) tablets.spawn(tablet(index));
  ASSERT_TRUE(stage_.world.run_until([&] { return done == kTablets; }));
  EXPECT_LT(effort.total - before, 4 * kHouses * 1us);
}

TEST_F(Syncs, AreRightAcrossASplitAndWithAWideSketch) {
  sync();
  ASSERT_EQ(stage_.commit(1, {river(), house_in(town(2))}).status, 200);
  stage_.split_at(3, 3);
  sync();
  sync(/*surplus=*/2000);
  sync(/*surplus=*/50'000);
}

using OpenSyncs = Syncs;

// Only a leader has the sums, and saturated hosts hand their shards back and forth.
TEST_F(OpenSyncs, StayCheapAfterAChangeOfLeader) {
  const Duration first = cost_of_an_empty_sync();
  ASSERT_LT(cost_of_an_empty_sync(), first / 5);
  SimNode& leader = stage_.cluster.node(stage_.shard_of(0).leader);
  leader.pause(true);
  stage_.world.run_for(3s);
  leader.pause(false);
  stage_.world.run_for(3s);
  const Duration next = cost_of_an_empty_sync();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(next, first / 5), "next");
}

}  // namespace
}  // namespace varde::sim
