// Region locks, pins and workspaces, with an upheaval between the read and what depends on it.
#include <gmock/gmock.h>

#include "check/timeline.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

using check::Write;
using testing::SizeIs;

enum class Upheaval : uint8_t {
  none,
  tree_growth,
  shard_split,
  new_leaders,
  blackout,
  clock_jumps,
  lock_flood,
  long_wait
};

class Across : public testing::TestWithParam<Upheaval> {
 protected:
  void upheaval() {
    switch (GetParam()) {
      case Upheaval::none:
        break;
      case Upheaval::tree_growth:
        for (int32_t x = 0; x < kValley.east; ++x) {
          ASSERT_EQ(stage_.commit(1, std::vector(50, house_in({x, 8}))).status, 200);
          stage_.world.run_for(100ms);
        }
        break;
      case Upheaval::shard_split:
        for (int32_t index = 0; index < kTowns; ++index) stage_.split_at(town(index).west + 4, 0);
        break;
      case Upheaval::new_leaders:
        for (const NodeId node : {1, 2, 3}) {
          stage_.cluster.node(node).crash(Crash::power);
          stage_.world.run_for(2s);
          stage_.cluster.node(node).start();
          stage_.world.run_for(2s);
        }
        break;
      case Upheaval::blackout:
        stage_.for_each_env([](SimEnv& env) { env.wall_clock_error -= 1h; });
        for (const NodeId node : {1, 2, 3}) stage_.cluster.node(node).crash(Crash::power);
        for (const NodeId node : {1, 2, 3}) stage_.cluster.node(node).start();
        stage_.world.run_for(3s);
        break;
      case Upheaval::clock_jumps:
        stage_.for_each_env(
            [](SimEnv& env) { env.wall_clock_error += (static_cast<int>(node_of(env.id())) - 2) * 240h; });
        stage_.world.run_for(3s);
        break;
      case Upheaval::lock_flood:
        for (int32_t round = 0; round < 20'000; ++round)
          stage_.search(1, {round % 80, 7, round % 80, 8 + round / 80});
        break;
      case Upheaval::long_wait:
        stage_.world.run_for(12min);
    }
  }

  std::string receipt(const check::Area& area) { return stage_.search(2, area).document.receipt; }
  Write placed(const check::Area& area) {
    Write write = house_in(area);
    write.ref.id = stage_.commit(1, {write}).document.ids.at(0);
    return write;
  }
  static Write moved(Write house, const check::Area& to) {
    return {Write::Op::update, house.ref, house_in(to).item, check::kShape};
  }

  Stage stage_{{.memory_bytes = 1 << 20}};
};

TEST_P(Across, WriteSkewOnEmptyTownsIsRefused) {
  const std::string first = receipt(town(0)), last = receipt(town(4));
  const Answered winner = stage_.commit(1, {house_in(town(4))}, {first});
  ASSERT_EQ(winner.status, 200);
  upheaval();
  EXPECT_EQ(stage_.commit(3, {house_in(town(0))}, {last}).status, 409);
}

TEST_P(Across, AMoveInOrOutIsAPhantom) {
  const Write house = placed(town(1));
  const std::string left = receipt(town(1)), entered = receipt(town(2)), spare = receipt(town(3));
  ASSERT_EQ(stage_.commit(1, {moved(house, town(2))}, {spare}).status, 200);
  upheaval();
  for (const std::string& stale : {left, entered})
    EXPECT_EQ(stage_.commit(3, {house_in(town(3))}, {stale}).status, 409);
}

TEST_P(Across, TheReadOnlyAnomalyIsRefused) {
  const std::string stale = receipt(town(0));
  placed(town(0));
  ASSERT_THAT(stage_.search(2, {0, 0, town(1).east, 6}).document.features, SizeIs(1));
  upheaval();
  EXPECT_EQ(stage_.commit(3, {house_in(town(1))}, {stale}).status, 409);
}

TEST_P(Across, AReceiptThatStillStandsIsGood) {
  placed(town(0));
  const std::string standing = receipt(town(0));
  upheaval();
  placed(town(1));
  const Answered reply = stage_.commit(3, {house_in(town(0))}, {standing});
  EXPECT_EQ(reply.status, 200) << reply.body;
}

TEST_P(Across, ARetryAppliesOnce) {
  const HttpRequest request =
      check::with_retry_key(check::post("/transactions", check::transaction_body({}, {river()})), 1);
  const Answered first = stage_.ask(1, request);
  upheaval();
  EXPECT_EQ(stage_.ask(2, request).body, first.body);
  EXPECT_THAT(stage_.search(3, town(2)).document.features, SizeIs(1));
}

TEST_P(Across, AWorkspaceKeepsItsWorkAndSeesADeletion) {
  const Write house = placed(town(0));
  const std::string root = stage_.open_workspace();
  const HttpRequest look = check::get(root + check::items_target({.area = town(0)}, 10));
  ASSERT_EQ(stage_.ask(1, look).status, 200);
  ASSERT_EQ(stage_.ask(1, check::post(root + "/transactions", check::transaction_body({}, {river()}))).status,
            200);
  ASSERT_EQ(stage_.commit(1, {{Write::Op::erase, house.ref}}).status, 200);
  upheaval();
  EXPECT_THAT(stage_.ask(2, look).document.features, SizeIs(2));
  const Answered refusal = stage_.ask(2, check::post(root + "/commit"));
  ASSERT_THAT(refusal.document.conflicts, SizeIs(1)) << refusal.body;
  EXPECT_EQ(refusal.document.conflicts[0].second.change, "deleted");
  ASSERT_EQ(
      stage_.ask(3, check::post(root + "/rebase", check::rebase_body(refusal.document.up_to, {}, "theirs")))
          .status,
      200);
  ASSERT_EQ(stage_.ask(3, check::post(root + "/commit")).status, 200);
  EXPECT_THAT(stage_.search(1, town(0)).document.features, SizeIs(1));
}

INSTANTIATE_TEST_SUITE_P(Upheavals, Across,
                         testing::Values(Upheaval::none, Upheaval::tree_growth, Upheaval::shard_split,
                                         Upheaval::new_leaders, Upheaval::blackout, Upheaval::clock_jumps,
                                         Upheaval::lock_flood, Upheaval::long_wait));

Task<> renew_later(Stage& stage, std::string target) {
  co_await stage.cluster.sleep(4s);
  std::ignore = co_await stage.cluster.send(0, check::post(target), 5s);
}

TEST(Hold, ThatIsDelayedUntilTheRestAfterAnotherIsStillAnsweredInTime) {
  Stage stage;
  const std::string target = stage.open_workspace() + "/hold";
  stage.world.isolate(3);
  stage.world.run_for(2s);
  ASSERT_EQ(stage.ask(1, check::post(target)).status, 200);
  stage.world.after(7100ms, [&] { stage.world.heal(); });
  Scope renewal;
  renewal.spawn(renew_later(stage, target));
  const Duration began = stage.world.now();
  const Answered late = stage.ask(3, check::post(target));
  EXPECT_EQ(late.status, 429) << late.body;
  EXPECT_LT(stage.world.now() - began, 10s);
}

TEST(Hold, OfACrashedClientEndsAndItsWorkspaceSurvives) {
  Stage stage;
  const std::string root = stage.open_workspace();
  const HttpRequest look = check::get(root + check::items_target({.area = town(0)}, 10));
  ASSERT_EQ(stage.ask(1, look).status, 200);
  ASSERT_EQ(stage.ask(1, check::post(root + "/transactions", check::transaction_body({}, {river()}))).status,
            200);
  ASSERT_EQ(stage.ask(1, check::post(root + "/hold")).status, 200);
  EXPECT_LT(stage.time_until_writable(2, town(1)), 20ms);
  const Duration held = stage.time_until_writable(2, town(0));
  EXPECT_GT(held, 1s);
  EXPECT_LT(held, 10s);
  EXPECT_THAT(stage.ask(3, look).document.features, SizeIs(1));
}

TEST(Pin, OfAWorkspaceThatIsSlowToOpenIsNotTakenForAnOrphan) {
  for (Duration delay = 0us; delay < 8ms && !HasFailure(); delay += 200us) {
    SCOPED_TRACE(delay / 1us);
    Stage stage({.nodes = 4, .settings = {.recent_window = 1s}});
    Scope scope;
    const HttpRequest open = check::post("/workspaces", R"({"name":"slow"})");
    const auto opened = start(stage.cluster.clients(), scope, stage.cluster.send(3, open, 20s));
    stage.world.run_for(delay);
    stage.cluster.node(4).pause(true);
    stage.world.run_for(6s);
    stage.cluster.node(4).pause(false);
    ASSERT_THAT((*stage.world.run(opened))->status, testing::AnyOf(201, 503, 504));
    stage.world.run_for(10s);
    // It needs the base of every open workspace.
    const Result<HttpResponse> backup = stage.cluster.call(1, {"POST", "/cluster/backups"});
    EXPECT_LT(backup->status, 300) << backup->body;
  }
}

TEST(Pin, HoldsOneVersionOfEachFeatureForThreeDays) {
  Stage stage;
  const Answered placed = stage.commit(1, std::vector(20, house_in(town(0))));
  const Answered pin = stage.ask(1, check::post("/snapshots", "{}"));
  const std::string pinned = "&snapshot=" + check::describe(*pin.document.snapshot);
  const Answered original = stage.search(1, kValley, pinned);
  ASSERT_THAT(original.document.features, SizeIs(20));
  const auto old_versions = [&] {
    uint64_t total = 0;
    for (const ShardState& shard : stage.cluster.shards(1)) total += shard.old_versions;
    return total;
  };

  for (uint64_t hour = 0; hour < 72; ++hour) {
    std::vector<Write> edits;
    for (const std::string& id : placed.document.ids) {
      edits.push_back({Write::Op::update, {check::Layer::roads, id}, {.fields = {hour + 2}}, 1});
    }
    const Answered edited = stage.commit(1 + hour % 3, edits);
    ASSERT_EQ(edited.status, 200) << edited.body;
    if (hour % 8 == 0) {
      stage.cluster.node(1 + hour % 3).crash(Crash::power);
      stage.cluster.node(1 + hour % 3).start();
    }
    stage.world.run_for(1h);
    ASSERT_EQ(stage.search(2, kValley, pinned).document.features, original.document.features) << hour;
    ASSERT_EQ(stage.search(2, kValley, "&snapshot=" + check::describe(*edited.document.commit)).status, 410);
  }
  EXPECT_LE(old_versions(), 2 * 20);
  ASSERT_EQ(stage.ask(1, {"DELETE", "/snapshots/" + pin.document.id}).status, 204);
  stage.world.run_for(1h);
  EXPECT_EQ(old_versions(), 0);
  EXPECT_EQ(stage.search(2, kValley, pinned).status, 410);
}

}  // namespace
}  // namespace varde::sim
