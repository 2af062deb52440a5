// Long history and undo as days pass and clocks leap.
#include <fmt/chrono.h>
#include <gmock/gmock.h>

#include "check/timeline.h"
#include "sim/backup.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

using check::Write;
using testing::SizeIs;

class Past : public testing::Test {
 protected:
  void SetUp() override {
    house_ = stage_.commit(1, {house_in(town(0))}).document.ids.at(0);
    stage_.world.run_for(1s);
  }

  void keep_history(Duration how_long) {
    HttpRequest request = check::post(roads(), fmt::format(R"({{"historySeconds":{}}})", how_long / 1s));
    request.method = "PATCH";
    ASSERT_EQ(stage_.ask(1, request).status, 200);
  }

  [[nodiscard]] Write edit(uint64_t value) const {
    return {Write::Op::update, {check::Layer::roads, house_}, {.fields = {value}}, 1};
  }
  static std::string roads() { return "/collections/" + check::collection_name(check::Layer::roads); }
  Answered history() { return stage_.ask(2, check::get(roads() + "/items/" + house_ + "/history")); }

  // Leaves no workspace, whose pin would keep versions too.
  int revert(Timestamp commit) {
    const Answered opened = stage_.ask(3, check::post("/commits/" + check::describe(commit) + "/revert"));
    if (opened.status != 201) return opened.status;
    const std::string path = "/workspaces/" + opened.document.id;
    EXPECT_THAT(stage_.ask(3, check::get(path + "/changes")).document.changes, SizeIs(1));
    EXPECT_EQ(stage_.ask(3, {"DELETE", path}).status, 204);
    return opened.status;
  }

  uint64_t old_versions() {
    uint64_t total = 0;
    for (const ShardState& shard : stage_.cluster.shards(1)) total += shard.old_versions;
    return total;
  }

  Stage stage_{{.settings = {.undo_window = 10h}}};
  std::string house_;
};

TEST_F(Past, ALandedWorkspaceKeepsOnlyItsOwnVersionsUntilTheUndoWindowEnds) {
  const std::string workspace = stage_.open_workspace();
  ASSERT_EQ(
      stage_.ask(1, check::post(workspace + "/transactions", check::transaction_body({}, {edit(2)}))).status,
      200);
  const Timestamp landed = stage_.ask(1, check::post(workspace + "/commit")).document.commit.value();
  for (uint64_t hour = 0; hour < 9; ++hour) {
    std::vector<Write> passing(20, house_in(town(0)));
    const Answered made = stage_.commit(1, passing);
    for (size_t i = 0; i < passing.size(); ++i)
      passing[i] = {Write::Op::erase, {check::Layer::roads, made.document.ids.at(i)}};
    passing.push_back(edit(3 + hour));
    ASSERT_EQ(stage_.commit(2, passing).status, 200);
    stage_.cluster.node(1 + hour % 3).crash(Crash::power);
    stage_.cluster.node(1 + hour % 3).start();
    stage_.world.run_for(1h);
    ASSERT_EQ(revert(landed), 201) << hour;
  }
  EXPECT_EQ(old_versions(), 2);
  stage_.world.run_for(90min);
  EXPECT_EQ(revert(landed), 410);
  EXPECT_EQ(old_versions(), 0);
}

TEST_F(Past, VersionsStayForTimeThatReallyPassed) {
  keep_history(5h);
  const Timestamp first = stage_.commit(1, {edit(2)}).document.commit.value();
  stage_.for_each_env([](SimEnv& env) { env.wall_clock_error = 100 * 24h; });
  stage_.world.run_for(4h);
  const Timestamp second = stage_.commit(1, {edit(3)}).document.commit.value();
  EXPECT_THAT(history().document.past, SizeIs(3));
  EXPECT_EQ(revert(first), 201);

  stage_.world.run_for(2h);
  EXPECT_THAT(history().document.past, SizeIs(2));
  EXPECT_GT(history().document.since, first);
  EXPECT_EQ(stage_.search(1, kValley, "&snapshot=" + check::describe(first - 1ns)).status, 410);
  EXPECT_EQ(revert(first), 410);
  EXPECT_EQ(revert(second), 201);
  EXPECT_EQ(old_versions(), 1);
}

TEST_F(Past, ARefusedRevertWithAKeyGetsTheSameRefusalLater) {
  const Timestamp idle = stage_.commit(1, {edit(2)}).document.commit.value() - 1ns;
  const HttpRequest keyed =
      check::with_retry_key(check::post("/commits/" + check::describe(idle) + "/revert"), 1);
  EXPECT_EQ(stage_.ask(1, keyed).status, 404);
  stage_.world.run_for(10min);
  EXPECT_EQ(revert(idle), 410);
  EXPECT_EQ(stage_.ask(2, keyed).status, 404);
}

TEST_F(Past, HistoryIsWholeFromTheMomentThatARestoreEnds) {
  keep_history(1h);
  ASSERT_EQ(stage_.commit(1, {edit(2)}).status, 200);
  const Result<Backup> backup = stage_.cluster.run(take_backup(stage_.cluster)).value();
  ASSERT_TRUE(backup);
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    check::History history;
    history.kept_from = kNever;
    history.biographies.push_back({.ref = {check::Layer::roads, house_}});
    restore_and_inspect(*backup, seed, {.nodes = 6}, history);
    ASSERT_THAT(history.biographies, SizeIs(2));
    EXPECT_THAT(history.biographies.back().versions, SizeIs(2)) << seed;
  }
}

TEST_F(Past, DatesStayTrueAfterAWrongClockHasMadeClusterTimeLeap) {
  keep_history(1h);
  const auto date = [&] {
    stage_.world.run_for(10s);
    const Duration now(raw(stage_.cluster.clients().wall_clock()));
    stage_.world.run_for(10s);
    return fmt::format("&snapshot={:%FT%T}Z", fmt::gmtime(static_cast<time_t>(now / 1s)));
  };
  std::vector<std::string> dates;
  for (const uint64_t value : {2, 3, 4}) {
    ASSERT_EQ(stage_.commit(1, {edit(value)}).status, 200);
    dates.push_back(date());
    stage_.for_each_env([&](SimEnv& env) { env.wall_clock_error = value * 24h; });
    stage_.world.run_for(5s);
    stage_.for_each_env([](SimEnv& env) { env.wall_clock_error = 0s; });
    stage_.world.run_for(5s);
  }
  for (size_t index = 0; index < dates.size(); ++index) {
    const Answered found = stage_.search(2, kValley, dates[index]);
    ASSERT_THAT(found.document.features, SizeIs(1)) << found.body;
    EXPECT_EQ(found.document.features[0].second.fields[0], 2 + index);
  }
}

}  // namespace
}  // namespace varde::sim
