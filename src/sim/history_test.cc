// Long history and undo as days pass and clocks leap.
#include <fmt/chrono.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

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

// Cluster time leaps by an hour while some of nine nodes are down. A house is built after that.
struct MissedLeap {
  MissedLeap() {
    HttpRequest request =
        check::post("/collections/" + check::collection_name("roads"), R"({"historySeconds":9999})");
    request.method = "PATCH";
    EXPECT_EQ(stage.ask(1, request).status, 200);
    stage.world.run_for(30s);
    survey = *stage.cluster.run(stage.cluster.survey(1, 10s)).value();
  }

  void play(const std::set<NodeId>& down, int32_t place, Duration outage) {
    for (const NodeId id : down) stage.cluster.node(id).crash(Crash::process);
    leap_and_build(place);
    stage.world.run_for(outage);
    for (const NodeId id : down) stage.cluster.node(id).start();
  }

  void leap_and_build(int32_t place, Duration leap = 1h) {
    const NodeId witness = survey.shards.at(place).leader;
    stage.world.run_for(2s);
    for (const Duration error : {leap, Duration()}) {
      stage.cluster.node(witness).for_each_env([&](SimEnv& env) { env.wall_clock_error = error; });
      stage.world.run_for(1s);
    }
    ASSERT_EQ(stage.commit(witness, {house_in(town(place))}).status, 200);
    stage.world.run_for(3s);
    date = today();
  }

  std::string today() {
    const Duration now(raw(stage.cluster.clients().wall_clock()));
    return fmt::format("&snapshot={:%FT%T}Z", fmt::gmtime(static_cast<time_t>(now / 1s)));
  }

  // A shard that has its leader and its majority without the catalogue's nodes.
  [[nodiscard]] int32_t place_apart() const {
    const auto in_catalogue = [&](NodeId id) { return survey.catalogue.contains(id); };
    const auto is_apart = [&](const ShardState& shard) {
      return !in_catalogue(shard.leader) && std::ranges::count_if(shard.replicas, in_catalogue) < 2;
    };
    return static_cast<int32_t>(std::ranges::find_if(survey.shards, is_apart) - survey.shards.begin());
  }

  Stage stage{{.nodes = 9, .settings = {.repair_after = 1h}}};
  Survey survey;
  std::string date;
};

TEST(Dates, AreTrueAtANodeThatWasDownForALeap) {
  MissedLeap leap;
  NodeId away = 1;
  while (leap.survey.catalogue.contains(away) || std::ranges::count(leap.survey.shards[0].replicas, away) > 0)
    ++away;
  leap.play({away}, 0, 5s);
  const Answered found = leap.stage.search(away, town(0), leap.date);
  EXPECT_THAT(found.document.features, SizeIs(1)) << found.body;
}

TEST(Dates, AreTrueAfterALeapThatTheCatalogueWasDownFor) {
  MissedLeap leap;
  const int32_t place = leap.place_apart();
  ASSERT_LT(place, kTowns);
  leap.play(leap.survey.catalogue, place, 2min);
  leap.stage.world.run_for(20s);
  const Answered found = leap.stage.search(1, town(place), leap.date);
  EXPECT_THAT(found.document.features, SizeIs(1)) << found.body;
}

TEST(Dates, AreTrueAfterALeapWhoseWitnessesHaveRestarted) {
  MissedLeap leap;
  const int32_t place = leap.place_apart();
  ASSERT_LT(place, kTowns);
  Cluster& cluster = leap.stage.cluster;
  for (const NodeId id : leap.survey.catalogue) cluster.node(id).crash(Crash::process);
  leap.leap_and_build(place);
  leap.stage.world.run_for(2min);
  for (NodeId id = 1; id <= cluster.nodes(); ++id) cluster.node(id).crash(Crash::process);
  for (NodeId id = 1; id <= cluster.nodes(); ++id) cluster.node(id).start();
  leap.stage.world.run_for(20s);
  const Answered found = leap.stage.search(1, town(place), leap.date);
  EXPECT_THAT(found.document.features, SizeIs(1)) << found.body;
}

// Each stop is shorter than the lead that cluster time has gained.
size_t wrong_dates_after_restarts(bool keep_clock_files) {
  Stage stage({.nodes = 3});
  const auto date = [&] {
    const Duration now(raw(stage.cluster.clients().wall_clock()));
    return fmt::format("&snapshot={:%FT%T}.{:09}Z", fmt::gmtime(static_cast<time_t>(now / 1s)),
                       (now % 1s).count());
  };
  stage.for_each_env([](SimEnv& env) { env.wall_clock_error = 10s; });
  stage.world.run_for(1s);
  stage.for_each_env([](SimEnv& env) { env.wall_clock_error = 0s; });
  stage.world.run_for(3s);
  std::vector<std::string> dates;  // Each has one more house.
  for (int32_t round = 0; round < 3 * kTowns; ++round) {
    EXPECT_EQ(stage.commit(1, {house_in(town(round % kTowns))}).status, 200);
    stage.world.run_for(1s);
    dates.push_back(date());
    stage.world.run_for(1s);
    if (round % 3 != 2) continue;
    for (NodeId id = 1; id <= 3; ++id) stage.cluster.node(id).crash(Crash::process);
    if (!keep_clock_files) {
      for (NodeId id = 1; id <= 3; ++id)
        std::ignore = stage.world.host(host_id(id, 0)).disk().remove("catalog.clock");
    }
    stage.world.run_for(round % 2 * 2s);
    for (NodeId id = 1; id <= 3; ++id) stage.cluster.node(id).start();
    stage.world.run_for(2s);
  }
  size_t wrong = 0;
  for (size_t index = 0; index < dates.size(); ++index) {
    const Answered found = stage.search(1, kValley, dates[index]);
    EXPECT_EQ(found.status, 200) << found.body;
    wrong += found.document.features.size() != index + 1;
  }
  return wrong;
}

TEST(Dates, StayTrueThroughRestartsOfAllNodes) {
  EXPECT_EQ(wrong_dates_after_restarts(/*keep_clock_files=*/true), 0);
}

// As after 0.2.0, which has none.
TEST(OpenDates, StayTrueThroughRestartsWithoutClockFiles) {
  const size_t wrong = wrong_dates_after_restarts(/*keep_clock_files=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(wrong, 0), "");
}

TEST(OpenDates, OfEarlierCommitsAreTrueWhileTheClocksAreSlow) {
  MissedLeap leap;
  const std::string date = leap.today();
  leap.stage.world.run_for(3s);
  ASSERT_EQ(leap.stage.commit(1, {house_in(town(0))}).status, 200);
  leap.stage.for_each_env([](SimEnv& env) { env.wall_clock_error = -10s; });
  leap.stage.world.run_for(15s);
  const Answered found = leap.stage.search(1, town(0), date);
  ASSERT_EQ(found.status, 200) << found.body;
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(found.document.features, SizeIs(0)), "");
}

TEST(OpenDates, AreTrueAfterHundredsOfLeapsThatTheCatalogueWasDownFor) {
  MissedLeap leap;
  const int32_t place = leap.place_apart();
  ASSERT_LT(place, kTowns);
  for (const NodeId id : leap.survey.catalogue) leap.stage.cluster.node(id).crash(Crash::process);
  leap.leap_and_build(place);
  for (int number = 1; number <= 200; ++number) {
    leap.stage.for_each_env([&](SimEnv& env) { env.wall_clock_error = 1h + number * 1min; });
    leap.stage.world.run_for(1s);
  }
  leap.stage.for_each_env([](SimEnv& env) { env.wall_clock_error = 0s; });
  for (const NodeId id : leap.survey.catalogue) leap.stage.cluster.node(id).start();
  leap.stage.world.run_for(20s);
  const Answered found = leap.stage.search(1, town(place), leap.date);
  ASSERT_EQ(found.status, 200) << found.body;
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(found.document.features, SizeIs(1)), "");
}

TEST(Dates, OfEarlierCommitsAreTrueAfterASlowClockIsPutRightDuringAStop) {
  for (const Duration error : {Duration(1h), Duration(365 * 24h)}) {
    Stage stage({.nodes = 1});
    stage.world.run_for(3s);
    const Duration now(raw(stage.cluster.clients().wall_clock()));
    const std::string date = fmt::format("&snapshot={:%FT%T}Z", fmt::gmtime(static_cast<time_t>(now / 1s)));
    stage.world.run_for(3s);
    ASSERT_EQ(stage.commit(1, {house_in(town(0))}).status, 200);
    stage.for_each_env([&](SimEnv& env) { env.wall_clock_error = -error; });
    stage.world.run_for(4s);
    stage.cluster.node(1).crash(Crash::process);
    stage.for_each_env([](SimEnv& env) { env.wall_clock_error = 0s; });
    stage.cluster.node(1).start();
    stage.world.run_for(5s);
    const Answered found = stage.search(1, town(0), date);
    EXPECT_EQ(found.status, 200) << found.body;
    EXPECT_THAT(found.document.features, SizeIs(0));
  }
}

// One node, whose clock is wrong from a boot until NTP sets it.
struct WrongBoot {
  void boot(Duration error) {
    stage.cluster.node(1).crash(Crash::process);
    stage.for_each_env([&](SimEnv& env) { env.wall_clock_error = error; });
    stage.cluster.node(1).start();
    stage.world.run_for(4s);
    stage.for_each_env([](SimEnv& env) { env.wall_clock_error = 0s; });
    stage.world.run_for(4s);
  }
  std::string today() {
    const Duration now(raw(stage.cluster.clients().wall_clock()));
    return fmt::format("&snapshot={:%FT%T}Z", fmt::gmtime(static_cast<time_t>(now / 1s)));
  }

  Stage stage{{.nodes = 1}};
};

TEST(Dates, InAStopAreTrueAfterABootWithAFastClock) {
  WrongBoot node;
  node.boot(40s);
  ASSERT_EQ(node.stage.commit(1, {house_in(town(0))}).status, 200);
  node.stage.cluster.node(1).crash(Crash::process);
  node.stage.world.run_for(10s);
  const std::string date = node.today();
  node.stage.world.run_for(32s);
  node.stage.cluster.node(1).start();
  node.stage.world.run_for(5s);
  EXPECT_THAT(node.stage.search(1, town(0), date).document.features, SizeIs(1));
}

TEST(OpenDates, OfEarlierCommitsAreTrueAfterABootWithAClockThatIsSecondsSlow) {
  WrongBoot node;
  std::vector<std::string> dates;  // Each is 2 s or more from a commit.
  for (int round = 0; round < 12; ++round) {
    ASSERT_EQ(node.stage.commit(1, {house_in(town(0))}).status, 200);
    node.stage.world.run_for(3s);
    dates.push_back(node.today());
    node.stage.world.run_for(2s);
  }
  node.boot(-30s);
  size_t wrong = 0;
  for (size_t index = 0; index < dates.size(); ++index)
    wrong += node.stage.search(1, town(0), dates[index]).document.features.size() != index + 1;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(wrong, 0), "");
}

TEST(Dates, AreTrueRightAfterABurstOfLeaps) {
  Stage stage({.nodes = 3});
  Duration lead{};
  for (NodeId id = 1; id <= 3; ++id) {
    for (int leap = 0; leap < 50; ++leap) {
      lead += 1h;
      stage.cluster.node(id).for_each_env([&](SimEnv& env) { env.wall_clock_error = lead; });
      std::ignore = stage.search(id, town(0));
    }
    stage.cluster.node(id).for_each_env([](SimEnv& env) { env.wall_clock_error = 0s; });
    const std::string house = stage.commit(id, {house_in(town(0))}).document.ids.at(0);
    const Duration now(raw(stage.cluster.clients().wall_clock()));
    const std::string target =
        "/collections/" + check::collection_name("roads") + "/items/" + house + "/history";
    EXPECT_THAT(
        stage.ask(id, check::get(target)).body,
        testing::HasSubstr(fmt::format(R"("time":"{:%FT%H}:)", fmt::gmtime(static_cast<time_t>(now / 1s)))));
  }
}

TEST(OpenDates, AreTrueAfterALeapOnOneSideOfAPartition) {
  MissedLeap leap;
  const int32_t place = leap.place_apart();
  ASSERT_LT(place, kTowns);
  World& world = leap.stage.world;
  for (const NodeId one : leap.survey.catalogue) {
    for (NodeId other = 1; other <= leap.stage.cluster.nodes(); ++other) {
      if (leap.survey.catalogue.contains(other)) continue;
      world.cut(one, other);
      world.cut(other, one);
    }
  }
  leap.leap_and_build(place, 10s);
  world.run_for(15s);
  const std::string before_the_second = leap.today();
  world.run_for(3s);
  const auto beside = std::ranges::find_if(leap.survey.shards, [&](const ShardState& shard) {
    return leap.survey.catalogue == std::set(shard.replicas.begin(), shard.replicas.end());
  });
  ASSERT_LT(beside - leap.survey.shards.begin(), kTowns);
  const check::Area other = town(static_cast<int32_t>(beside - leap.survey.shards.begin()));
  ASSERT_EQ(leap.stage.commit(beside->leader, {house_in(other)}).status, 200);
  world.run_for(15s);
  world.heal();
  world.run_for(20s);
  std::vector<size_t> houses;
  for (const std::string& date : {leap.date, before_the_second}) {
    const Answered found = leap.stage.search(1, kValley, date);
    ASSERT_EQ(found.status, 200) << found.body;
    houses.push_back(found.document.features.size());
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(houses, testing::Each(1)), "");
}

}  // namespace
}  // namespace varde::sim
