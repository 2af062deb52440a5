// History must not lapse under a request whose node has stalled, or whose clock is behind.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "coordinator/database.h"
#include "sim/leaps.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

using check::get;
using check::post;

constexpr Duration kWindow = 2s;

// Every workspace that is listed can be read, and backed up. Returns how many there are.
size_t count_sound_workspaces(Stage& stage, NodeId asking) {
  stage.world.run_for(5 * kWindow);
  const std::vector<check::Listed> open = stage.ask(asking, get("/workspaces")).document.listed;
  for (const check::Listed& workspace : open) {
    const std::string target = "/workspaces/" + workspace.id + check::items_target({.area = kValley}, 10);
    EXPECT_EQ(stage.ask(asking, get(target + "&track=false")).status, 200);
  }
  EXPECT_EQ(stage.cluster.call(asking, post("/cluster/backups"))->status, 201);
  return open.size();
}

TEST(StalledOpening, NeverLeavesAWorkspaceWithoutItsBase) {
  const HttpRequest request = post("/workspaces", fmt::format(R"({{"name":"{}"}})", check::kWorkspaceName));
  std::set<size_t> outcomes;
  for (Duration delay = 0ms; delay < 6ms; delay += 100us) {
    SCOPED_TRACE(fmt::format("the node stalls {} microseconds after the request", delay / 1us));
    Stage stage({.nodes = 4, .settings = {.recent_window = kWindow, .retry_window = 1s, .repair_after = 1h}});
    Scope scope;
    const auto opened = start(stage.cluster.clients(), scope, stage.cluster.send(3, request, 1h));
    stage.world.run_for(delay);
    stage.cluster.node(4).pause(true);
    stage.world.run_for(90s);
    stage.cluster.node(4).pause(false);
    const int status = (*stage.world.run(opened))->status;

    const size_t open = count_sound_workspaces(stage, 1);
    if (status != 504) EXPECT_EQ(open, status == 201 ? 1 : 0) << status;
    outcomes.insert(open);
  }
  EXPECT_THAT(outcomes, testing::ElementsAre(0, 1));
}

TEST(StagedCommit, OutlivesTheHistoryThatItWasPlannedOn) {
  for (Duration delay = 0ms; delay < 10ms; delay += 200us) {
    SCOPED_TRACE(fmt::format("the node stalls {} microseconds after the request", delay / 1us));
    Stage stage({.nodes = 4, .settings = {.recent_window = 1s}, .largest_commit = 1});
    const check::Write house = house_in(town(0));
    const check::Ref ref{house.ref.layer, stage.commit(1, {house}).document.ids.at(0)};
    const check::Write update{check::Write::Op::update, ref, {.fields = {2}}, 1};
    Scope scope;
    const HttpRequest request = post("/transactions", check::transaction_body({}, {update, house}));
    const auto done = start(stage.cluster.clients(), scope, stage.cluster.send(3, request, 11s));
    stage.world.run_for(delay);
    stage.cluster.node(4).pause(true);
    stage.world.run_for(3s);
    stage.cluster.node(4).pause(false);
    ASSERT_EQ((*stage.world.run(done))->status, 200);
    EXPECT_EQ(stage.search(1, town(0)).document.features.size(), 2);
  }
}

// The first town's shard has a majority without the catalogue's.
class SlowClock : public testing::Test {
 protected:
  void SetUp() override {
    stage_.world.run_for(2min);  // Until shards have stopped merging, which would record the time.
    ASSERT_EQ(stage_.commit(1, {house_in(town(0))}).status, 200);
    const ShardState shard = stage_.shard_of(0);
    for (const NodeId node : shard.replicas) {
      if (node > 3) apart_.push_back(node);  // Nodes 1 to 3 founded the catalogue.
    }
    ASSERT_GE(apart_.size(), 2) << "the placement put the shard with the catalogue";
  }

  [[nodiscard]] bool is_apart(NodeId node) const { return std::ranges::count(apart_, node) > 0; }
  void set_clocks(NodeId node, Duration error) {
    stage_.cluster.node(node).for_each_env([error](SimEnv& env) { set_both_clocks(env, error); });
  }

  Answered search_after_a_restart_apart() {
    for (const NodeId node : apart_) stage_.cluster.node(node).crash(Crash::process);
    stage_.world.run_for(4 * kLongerWindow);
    for (const NodeId node : apart_) {
      for (NodeId other = 1; other <= 6; ++other) {
        if (is_apart(other)) continue;
        stage_.world.cut(node, other);
        stage_.world.cut(other, node);
      }
      stage_.cluster.node(node).start();
    }
    stage_.world.run_for(5s);
    Answered search = stage_.search(apart_[0], town(0));
    stage_.world.heal();
    return search;
  }

  Answered search_after_missing_a_leap(Duration time_apart) {
    for (NodeId node = 1; node <= 6; ++node) {
      if (is_apart(node)) continue;
      set_clocks(node, 1h);
      for (const NodeId other : apart_) {
        stage_.world.cut(node, other);
        stage_.world.cut(other, node);
      }
    }
    stage_.world.run_for(time_apart);
    Answered search = stage_.search(apart_[0], town(0));
    stage_.world.heal();
    return search;
  }

  void expect_to_last(const Answered& search) {
    ASSERT_EQ(search.status, 200) << search.body;
    stage_.world.run_for(kLongerWindow / 2);
    const std::string at = "&snapshot=" + format_timestamp(*search.document.snapshot);
    EXPECT_EQ(stage_.search(apart_[0], town(0), at).status, 200);
    stage_.world.run_for(3 * kLongerWindow);
    EXPECT_EQ(stage_.search(apart_[0], town(0), at).status, 410);
  }

  static constexpr Duration kLongerWindow = 5s;
  Stage stage_{{.nodes = 6, .settings = {.recent_window = kLongerWindow, .repair_after = 1h}}};
  std::vector<NodeId> apart_;
};

TEST_F(SlowClock, OfNodesThatWereCutOffFromALeap) {
  expect_to_last(search_after_missing_a_leap(4 * kLongerWindow));
}

TEST_F(SlowClock, OfNodesThatRestartedBeforeTheCatalogue) {
  for (NodeId node = 1; node <= 6; ++node) set_clocks(node, 1h);
  stage_.world.run_for(4 * kLongerWindow);
  for (NodeId node = 1; node <= 6; ++node) stage_.cluster.node(node).crash(Crash::process);
  for (NodeId node = 1; node <= 6; ++node) set_clocks(node, 0h);
  for (const NodeId node : apart_) stage_.cluster.node(node).start();
  stage_.world.run_for(5s);
  const Answered search = stage_.search(apart_[0], town(0));
  for (NodeId node = 1; node <= 6; ++node) stage_.cluster.node(node).start();
  expect_to_last(search);
}

TEST_F(SlowClock, OfNodesThatRestartedOutOfTheCataloguesReach) {
  set_clocks(1, 1h);
  stage_.world.run_for(kLongerWindow);
  set_clocks(1, 0h);
  stage_.world.run_for(4 * kLongerWindow);
  expect_to_last(search_after_a_restart_apart());
}

class OpenSlowClock : public SlowClock {
 protected:
  void expect_to_end_early(const Answered& search) {
    ASSERT_EQ(search.status, 200) << search.body;
    stage_.world.run_for(kLongerWindow / 2);
    const std::string at = "&snapshot=" + format_timestamp(*search.document.snapshot);
    const int status = stage_.search(apart_[0], town(0), at).status;
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, 200), "410");
  }
};

// The horizon cannot know how far behind they are.
TEST_F(OpenSlowClock, OfNodesThatRestartedApartWithSlowWallClocks) {
  for (const NodeId node : apart_) set_clocks(node, -1h);
  expect_to_end_early(search_after_a_restart_apart());
}

TEST_F(OpenSlowClock, OfNodesThatWereCutOffFromALeapForOverTenMinutes) {
  expect_to_end_early(search_after_missing_a_leap(11min));
}

// With a session token, the node takes the time of a search of several shards from its own clock.
TEST_F(SlowClock, OfANodeThatHasJustRestarted) {
  stage_.split_at(town(1).west, town(1).south);
  HttpRequest request = get(check::items_target({.area = kValley}, 10));
  request.headers.emplace_back("varde-session",
                               find_header(stage_.cluster.call(1, request)->headers, "varde-session"));
  stage_.world.run_for(1s);
  stage_.cluster.node(apart_[0]).crash(Crash::process);
  set_clocks(1, kLongerWindow - 1s);
  stage_.world.run_for(4 * kLongerWindow);
  stage_.cluster.node(apart_[0]).start();
  stage_.world.isolate(apart_[0]);
  stage_.world.after(10ms, [this] { stage_.world.heal(); });
  expect_to_last(stage_.ask(apart_[0], request));
}

}  // namespace
}  // namespace varde::sim
