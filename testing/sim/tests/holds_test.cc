// Holds and prepared commits keep others waiting for as long as they should, and no longer.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "shard/protocol/messages.h"
#include "sim/half_faults.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

// Opens a workspace that has read the town.
std::string watcher_of(Stage& stage, const check::Area& area) {
  const std::string root = stage.open_workspace();
  EXPECT_EQ(stage.ask(1, check::get(root + check::items_target({.area = area}, 10))).status, 200);
  return root;
}

Duration time_to_build_in(Stage& stage, const check::Area& area) {
  const Duration began = stage.world.now();
  EXPECT_EQ(stage.commit(2, {house_in(area)}).status, 200);
  return stage.world.now() - began;
}

TEST(Hold, OutlastsALeapOfTheClock) {
  Stage stage;
  ASSERT_EQ(stage.ask(1, check::post(watcher_of(stage, town(0)) + "/hold")).status, 200);
  stage.for_each_env([](SimEnv& env) { env.wall_clock_error += 20s; });
  stage.world.run_for(1s);
  const Duration waited = time_to_build_in(stage, town(0));
  EXPECT_GT(waited, 3s);
  EXPECT_LT(waited, 5s);
}

TEST(Hold, OutlastsAChangeOfItsShardsLeader) {
  for (const Duration leap : {0s, 20s}) {
    Stage stage({.nodes = 6});
    int32_t index = 0;
    while (stage.shard_of(index).leader <= 2) ++index;
    const NodeId leader = stage.shard_of(index).leader;
    ASSERT_EQ(stage.ask(1, check::post(watcher_of(stage, town(index)) + "/hold")).status, 200);
    stage.world.run_for(100ms);
    stage.for_each_env([&](SimEnv& env) { env.wall_clock_error += leap; });
    stage.cluster.node(leader).crash(Crash::process);
    const Duration waited = time_to_build_in(stage, town(index));
    EXPECT_GT(waited, 4600ms);
    EXPECT_LT(waited, 5500ms);
  }
}

// The write has the vote of the held shard, and gets its other one, and so its time, only later.
TEST(Hold, BeginsAfterTheCommitsThatItCannotStop) {
  Stage stage;
  constexpr int32_t kOther = kTowns - 1;
  const NodeId far = stage.shard_of(kOther).leader;
  int32_t read = 0;
  while (stage.shard_of(read).leader == far) ++read;
  const NodeId near = stage.shard_of(read).leader, third = 6 - near - far;
  const std::string root = watcher_of(stage, town(read));
  std::set<Verb> to_lose{HoldRequest::kVerb};  // Once each, which delays it by half a second.
  stage.world.watch = [&](HostId from, HostId to, BytesView message) {
    const Verb verb = Decoder(message).read<Verb>();
    if ((verb == VoteRequest::kVerb && node_of(to) != far) || to_lose.erase(verb) == 0) return;
    stage.world.cut(node_of(from), node_of(to));
    stage.world.after(1ms, [&] { stage.world.heal(); });
  };
  const auto keep_reading = [&]() -> Task<> {
    const HttpRequest search = check::get(check::items_target({.area = town(kOther)}, 10));
    for (;; co_await stage.cluster.sleep(10ms))
      std::ignore = co_await stage.cluster.send(far - 1, search, 1s);
  };
  int built = 0;
  const auto build = [&]() -> Task<> {
    co_await stage.cluster.sleep(300ms);
    to_lose.insert(VoteRequest::kVerb);
    const HttpRequest houses = check::post(
        "/transactions", check::transaction_body({}, {house_in(town(read)), house_in(town(kOther))}));
    built = (co_await stage.cluster.send(third - 1, check::with_retry_key(houses, 1), 11s))->status;
  };
  Scope clients;
  clients.spawn(keep_reading());
  clients.spawn(build());
  ASSERT_EQ(stage.ask(third, check::post(root + "/hold")).status, 200);
  const size_t clashes = stage.ask(third, check::get(root + "/conflicts")).document.conflicts.size();
  stage.world.run_for(1s);
  stage.world.watch = nullptr;
  ASSERT_EQ(built, 200);
  EXPECT_EQ(clashes, 1);
}

// Its nodes find the same disks and wall clocks as in the next test.
TEST(Hold, DoesNotReturnAfterAnOutageThatOutlastsIt) {
  Stage stage;
  ASSERT_EQ(stage.ask(1, check::post(watcher_of(stage, town(0)) + "/hold")).status, 200);
  stage.world.run_for(100ms);
  for (NodeId node = 1; node <= stage.cluster.nodes(); ++node) stage.cluster.node(node).crash(Crash::process);
  stage.world.run_for(20s);
  for (NodeId node = 1; node <= stage.cluster.nodes(); ++node) stage.cluster.node(node).start();
  stage.world.run_for(1s);
  EXPECT_LT(time_to_build_in(stage, town(0)), 3s);
}

// It forgets past leaps.
TEST(OpenHold, OutlastsARestartOfItsShardsLeader) {
  Stage stage;
  ASSERT_EQ(stage.ask(1, check::post(watcher_of(stage, town(0)) + "/hold")).status, 200);
  stage.world.run_for(100ms);
  for (NodeId node = 1; node <= stage.cluster.nodes(); ++node) stage.cluster.node(node).crash(Crash::process);
  stage.for_each_env([](SimEnv& env) { env.wall_clock_error += 20s; });
  for (NodeId node = 1; node <= stage.cluster.nodes(); ++node) stage.cluster.node(node).start();
  stage.world.run_for(1s);
  const Duration waited = time_to_build_in(stage, town(0));
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(waited, 3s), "");
}

TEST(Recovery, AsksByWayOfAThirdNodeWhenTwoLeadersAreCutApart) {
  Stage stage({.nodes = 3});
  const auto leader_of = [&](int32_t index) { return stage.shard_of(index).leader; };
  int32_t other = 1;
  while (other < kTowns && leader_of(other) == leader_of(0)) ++other;
  ASSERT_LT(other, kTowns);
  const NodeId near = leader_of(0), far = leader_of(other), third = 6 - near - far;
  lose_what_goes_round(stage.world);
  stage.world.cut(near, far);
  stage.world.cut(far, near);
  EXPECT_EQ(stage.commit(near, {house_in(town(0)), house_in(town(other))}).status, 504);
  EXPECT_LT(stage.time_until_writable(third, town(0)), 3s);
}

}  // namespace
}  // namespace varde::sim
