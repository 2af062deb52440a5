// Dates are right to a second while the wall clocks of a majority of the nodes are.
#include <fmt/chrono.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "sim/backup.h"
#include "sim/leaps.h"
#include "sim/rolling_upgrade.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

using testing::SizeIs;

Timestamp true_time(Stage& stage) { return stage.cluster.clients().wall_clock(); }

std::string as_of(Timestamp date) {
  const Duration time(raw(date));
  return fmt::format("&snapshot={:%FT%T}.{:09}Z", fmt::gmtime(static_cast<time_t>(time / 1s)),
                     (time % 1s).count());
}

void set_wall_clock(SimNode& node, Duration error) {
  node.for_each_env([&](SimEnv& env) { env.wall_clock_error = error; });
}

bool has_a_time(Stage& stage, const std::string& house, NodeId asked = 1) {
  const std::string roads = "/collections/" + check::collection_name("roads");
  const Answered history = stage.ask(asked, check::get(roads + "/items/" + house + "/history"));
  EXPECT_EQ(history.status, 200);
  return history.body.find(R"("time":)") != std::string::npos;
}

// A minority of the clocks is wrong in ever new ways, while nodes fail under reads and commits.
class DatesUnderFaults : public testing::TestWithParam<uint64_t> {
 protected:
  SimNode& any_node() { return stage_.cluster.node(1 + random_.below(nodes_)); }

  void set_a_wrong_clock() {
    const Duration error = random_.between(0s, random_.chance(0.5) ? 5s : 1000h);
    const auto id = static_cast<NodeId>(1 + (first_wrong_ + random_.below(nodes_ / 2)) % nodes_);
    set_wall_clock(stage_.cluster.node(id), random_.chance(0.5) ? error : -error);
  }

  void work_for(Duration span) {
    for (const Duration end = stage_.world.now() + span; stage_.world.now() < end;
         stage_.world.run_for(200ms)) {
      const NodeId node = any_node().id();
      const check::Area area = town(static_cast<int32_t>(random_.below(kTowns)));
      if (node == victim_ || stage_.search(node, kValley).status != 200) continue;
      const Timestamp sent = true_time(stage_);
      const Answered built = stage_.commit(node, {house_in(area)});
      if (built.status == 200) commits_.push_back({*built.document.commit, sent, true_time(stage_)});
    }
  }

  void play_a_fault() {
    SimNode& node = any_node();
    const Duration span = random_.between(0s, 4s);
    const uint64_t kind = random_.below(6);
    if (kind == 0) {
      for (NodeId id = 1; id <= nodes_; ++id) stage_.cluster.node(id).crash(Crash::power);
      stage_.world.run_for(random_.chance(0.5) ? span : 40 * 24h);
    } else {
      victim_ = node.id();
      if (kind == 1) node.pause(true);
      if (kind == 2) stage_.world.isolate(node.id());
      if (kind > 2) node.crash(Crash::process);
      work_for(span);
    }
    victim_ = 0;
    node.pause(false);
    stage_.world.heal();
    for (NodeId id = 1; id <= nodes_; ++id) stage_.cluster.node(id).start();
  }

  struct Commit {
    Timestamp at, sent, answered;
  };
  Random random_{GetParam()};
  uint32_t nodes_ = std::array{3U, 5U, 9U}.at(GetParam() % 3);
  uint64_t first_wrong_ = random_.below(2) * random_.below(nodes_);  // The first nodes have the catalogue.
  Stage stage_{{.nodes = nodes_}, GetParam()};
  NodeId victim_ = 0;
  std::vector<Commit> commits_;
};

TEST_P(DatesUnderFaults, AreRightToASecond) {
  for (int round = 0; round < 12; ++round) {
    set_a_wrong_clock();
    play_a_fault();
    work_for(random_.between(500ms, 3s));
  }
  stage_.world.run_for(15s);
  const Manifest manifest = stage_.cluster.run(take_backup(stage_.cluster)).value()->manifest;
  ASSERT_GT(commits_.size(), 30);
  for (const auto& [at, sent, answered] : commits_) {
    const Timestamp date = manifest.history.date_of(at);
    ASSERT_THAT(date, testing::AllOf(testing::Gt(sent - 1s), testing::Lt(answered + 1s)));
    ASSERT_LT(*manifest.history.time_of(sent - 1s, manifest.at), at);
    ASSERT_GT(*manifest.history.time_of(answered + 1s, manifest.at), at);
  }
  EXPECT_LT(manifest.lead, 50ms);  // Every leap has been repaid.
}

INSTANTIATE_TEST_SUITE_P(Seeds, DatesUnderFaults, testing::Range<uint64_t>(1, 13));

// One wall clock leaps by an hour while some of nine nodes are down. A house is built after that.
struct MissedLeap {
  explicit MissedLeap(const Release& release = ClusterOptions().release, uint64_t seed = 1,
                      uint32_t nodes = 9)
      : stage({.nodes = nodes, .settings = {.repair_after = 1h}, .release = release}, seed) {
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
    const NodeId observer = survey.shards.at(place).leader;
    stage.world.run_for(2s);
    for (const Duration error : {leap, Duration()}) {
      set_wall_clock(stage.cluster.node(observer), error);
      if (drags_cluster_time)
        stage.cluster.node(observer).for_each_env([&](SimEnv& env) { set_both_clocks(env, error); });
      stage.world.run_for(1s);
    }
    const Answered built = stage.commit(observer, {house_in(town(place))});
    ASSERT_EQ(built.status, 200);
    house = built.document.ids.at(0);
    stage.world.run_for(3s);
    date = today();
  }

  std::string today() { return as_of(true_time(stage)); }

  [[nodiscard]] bool has_a_town_on_each_side() const {
    const auto is_beside = [&](const ShardState& shard) {
      return shard.on_map && std::ranges::is_permutation(shard.replicas, survey.catalogue);
    };
    return place_apart() < kTowns && std::ranges::any_of(survey.shards, is_beside);
  }

  // A shard that has its leader and its majority without the catalogue's nodes.
  [[nodiscard]] int32_t place_apart() const {
    const auto in_catalogue = [&](NodeId id) { return survey.catalogue.contains(id); };
    const auto is_apart = [&](const ShardState& shard) {
      return !in_catalogue(shard.leader) && std::ranges::count_if(shard.replicas, in_catalogue) < 2;
    };
    return static_cast<int32_t>(std::ranges::find_if(survey.shards, is_apart) - survey.shards.begin());
  }

  Stage stage;
  bool drags_cluster_time = false;  // As a majority of the clocks would, or one of a node of 0.3.0.
  Survey survey;
  std::string date, house;
};

TEST(Dates, AreTrueAtANodeThatWasDownForALeap) {
  for (const bool drags : {false, true}) {
    MissedLeap leap;
    leap.drags_cluster_time = drags;
    NodeId away = 1;
    while (leap.survey.catalogue.contains(away) ||
           std::ranges::count(leap.survey.shards[0].replicas, away) > 0)
      ++away;
    leap.play({away}, 0, 5s);
    const Answered found = leap.stage.search(away, town(0), leap.date);
    EXPECT_THAT(found.document.features, SizeIs(1)) << found.body;
  }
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

// About one seed in eighty has that placement, and any change of the program draws them anew.
uint64_t seed_with_a_town_on_each_side() {
  static uint64_t seed = 1;
  while (!MissedLeap(ClusterOptions().release, seed).has_a_town_on_each_side()) VARDE_CHECK(++seed < 1000);
  return seed;
}

// Some nodes start with wrong clocks while they reach no others, and build a house.
struct StartApart : MissedLeap {
  StartApart(Duration error, bool with_the_catalogue)
      : StartApart(error, with_the_catalogue, ClusterOptions().release, seed_with_a_town_on_each_side()) {}

  // Those nodes start with the newest program, whatever the others have.
  StartApart(Duration error, bool with_the_catalogue, const Release& release, uint64_t seed)
      : MissedLeap(release, seed) {
    const auto is_beside = [&](const ShardState& shard) {
      return std::ranges::is_permutation(shard.replicas, survey.catalogue);
    };
    place = with_the_catalogue
                ? static_cast<int32_t>(std::ranges::find_if(survey.shards, is_beside) - survey.shards.begin())
                : place_apart();
    team = {survey.shards.at(place).replicas.begin(), survey.shards.at(place).replicas.end()};
    before = today();
    stage.world.run_for(2s);
    for (const NodeId id : team) {
      stage.cluster.node(id).crash(Crash::process);
      stage.cluster.node(id).install(ClusterOptions().release);
      set_wall_clock(stage.cluster.node(id), error);
      for (NodeId other = 1; other <= stage.cluster.nodes(); ++other) {
        if (team.contains(other)) continue;
        stage.world.cut(id, other);
        stage.world.cut(other, id);
      }
    }
    stage.world.run_for(20s);
    for (const NodeId id : team) stage.cluster.node(id).start();
    stage.world.run_for(7s);
    without_the_house = today();
    stage.world.run_for(3s);
    house = stage.commit(*team.begin(), {house_in(town(place))}).document.ids.at(0);
    stage.world.run_for(3s);
    with_the_house = today();
    stage.world.run_for(3s);
  }
  void set_clocks_right() {
    for (const NodeId id : team) set_wall_clock(stage.cluster.node(id), 0s);
  }
  void meet(std::optional<Crash> restart = std::nullopt) {
    for (const NodeId id : team) {
      if (restart) stage.cluster.node(id).crash(*restart);
    }
    set_clocks_right();
    stage.world.heal();
    for (const NodeId id : team) stage.cluster.node(id).start();
    stage.world.run_for(30s);
  }
  void expect_dates(bool are_known) {
    const NodeId asked = *team.begin();
    for (size_t houses = 0; const std::string& date : {without_the_house, with_the_house}) {
      const Answered found = stage.search(asked, town(place), date);
      EXPECT_EQ(found.status, are_known ? 200 : 400) << found.body;
      if (are_known) EXPECT_THAT(found.document.features, SizeIs(houses++));
    }
    EXPECT_EQ(has_a_time(stage, house, asked), are_known);
    const Answered since = search(as_of(true_time(stage) - 2s));
    EXPECT_THAT(since.document.features, SizeIs(1)) << since.body;
  }
  Answered search(const std::string& when) { return stage.search(*team.begin(), town(place), when); }

  int32_t place = 0;
  std::set<NodeId> team;
  std::string before, without_the_house, with_the_house;
};

TEST(Dates, AreRefusedOnlyWhereNodesStartedApartWithWrongClocks) {
  for (const Duration error : {3600s, 10s, 0s, -10s}) {
    for (const bool with_the_catalogue : {false, true}) {
      SCOPED_TRACE(fmt::format("{} s, {}", error / 1s, with_the_catalogue));
      StartApart apart(error, with_the_catalogue);
      apart.meet();
      for (const std::string& date : {apart.without_the_house, apart.with_the_house})
        EXPECT_EQ(apart.search(date).status, error == 0s ? 200 : 400);
      EXPECT_EQ(has_a_time(apart.stage, apart.house), error == 0s);
      EXPECT_EQ(apart.search(apart.before).status, 200);
      const Answered since = apart.search(as_of(true_time(apart.stage) - 2s));
      EXPECT_THAT(since.document.features, SizeIs(1)) << since.body;
    }
  }
}

// After a reboot, nothing tells whether the clocks were right.
TEST(Dates, AreTrueOrRefusedWhereNodesRestartBeforeTheyMeetAMajority) {
  for (const Duration error : {3600s, 0s, -10s}) {
    for (const Crash crash : {Crash::process, Crash::power}) {
      SCOPED_TRACE(fmt::format("{} s, {}", error / 1s, crash == Crash::power));
      StartApart apart(error, /*with_the_catalogue=*/false);
      apart.meet(crash);
      apart.expect_dates(/*are_known=*/error == 0s && crash == Crash::process);
    }
  }
}

TEST(Dates, AreRefusedWhereSlowClocksWereSetBeforeARebootApart) {
  StartApart apart(-10s, /*with_the_catalogue=*/false);
  apart.set_clocks_right();
  apart.stage.world.run_for(1s);
  apart.meet(Crash::power);
  apart.expect_dates(/*are_known=*/false);
}

// Every node runs, but a shard has its leader long before the catalogue. Then all lose power again.
TEST(Dates, AreTrueAfterAStartInWhichTheCatalogueWasLateToElect) {
  for (const Duration error : {0s, -10s, 3600s}) {
    SCOPED_TRACE(error / 1s);
    MissedLeap leap(ClusterOptions().release, 1, /*nodes=*/15);  // No node shares shards with a majority.
    Stage& stage = leap.stage;
    const int32_t place = leap.place_apart();
    ASSERT_LT(place, kTowns);
    const auto restart_all = [&](Crash crash) {
      for (NodeId id = 1; id <= stage.cluster.nodes(); ++id) stage.cluster.node(id).crash(crash);
      stage.world.run_for(20s);
      for (NodeId id = 1; id <= stage.cluster.nodes(); ++id) stage.cluster.node(id).start();
    };
    for (const NodeId one : leap.survey.catalogue) {
      for (const NodeId other : leap.survey.catalogue) {
        if (one != other) stage.world.cut(one, other);
      }
    }
    const ShardState& shard = leap.survey.shards.at(place);
    for (const NodeId id : shard.replicas) set_wall_clock(stage.cluster.node(id), error);
    restart_all(Crash::process);
    stage.world.run_for(10s);
    const std::string without_the_house = leap.today();
    stage.world.run_for(2s);
    ASSERT_EQ(stage.commit(shard.leader, {house_in(town(place))}).status, 200);
    stage.world.run_for(2s);
    const std::string with_the_house = leap.today();
    stage.world.run_for(2s);
    restart_all(Crash::power);
    stage.world.heal();
    stage.world.run_for(30s);
    for (size_t houses = 0; const std::string& date : {without_the_house, with_the_house}) {
      const Answered found = stage.search(1, town(place), date);
      ASSERT_EQ(found.status, 200) << found.body;
      EXPECT_THAT(found.document.features, SizeIs(houses++));
    }
  }
}

TEST(Dates, OutlastTheAbsenceOfANodeThatHadOnlyAPeersWord) {
  Stage stage({.nodes = 5});
  for (const NodeId id : {1, 2, 3, 5}) stage.cluster.node(id).crash(Crash::process);
  stage.cluster.node(5).start();
  stage.world.run_for(5s);
  stage.cluster.node(5).crash(Crash::power);
  for (const NodeId id : {1, 2, 3}) stage.cluster.node(id).start();
  stage.world.run_for(15s);
  const std::string house = stage.commit(1, {house_in(town(0))}).document.ids.at(0);
  stage.world.run_for(5s);
  stage.cluster.node(5).start();
  stage.world.run_for(20s);
  EXPECT_TRUE(has_a_time(stage, house));
}

TEST(Dates, AreTrueOrRefusedWhicheverNodeThatStartedApartStaysDown) {
  for (const Duration error : {0s, -10s}) {
    for (int dead = 0; dead < 3; ++dead) {
      SCOPED_TRACE(fmt::format("{} s, {}", error / 1s, dead));
      StartApart apart(error, /*with_the_catalogue=*/false);
      apart.stage.cluster.node(apart.team.extract(std::next(apart.team.begin(), dead)).value())
          .crash(Crash::power);
      apart.meet();
      apart.expect_dates(/*are_known=*/error == 0s);
    }
  }
}

TEST(Dates, AreRefusedWhicheverNodeThatStartedApartLosesItsDiskWhileTheOthersReboot) {
  for (const Duration error : {3600s, -10s}) {
    for (int lost = 0; lost < 3; ++lost) {
      SCOPED_TRACE(fmt::format("{} s, {}", error / 1s, lost));
      StartApart apart(error, /*with_the_catalogue=*/false);
      SimNode& node = apart.stage.cluster.node(*std::next(apart.team.begin(), lost));
      node.crash(Crash::power);
      node.replace_disks();
      apart.meet(Crash::power);
      apart.expect_dates(/*are_known=*/false);
    }
  }
}

TEST(Dates, AreLeftOutOfAHistoryWhileNoMajorityOfTheClocksAgrees) {
  Stage stage({.nodes = 4});
  const std::string house = stage.commit(1, {house_in(town(0))}).document.ids.at(0);
  for (NodeId id = 2; id <= 4; ++id) set_wall_clock(stage.cluster.node(id), id * -1min);
  stage.world.run_for(3s);
  stage.cluster.node(1).for_each_env([](SimEnv& env) { set_both_clocks(env, 1h); });
  stage.world.run_for(3s);
  EXPECT_FALSE(has_a_time(stage, house));
  EXPECT_EQ(stage.search(1, town(0), as_of(true_time(stage) - 5s)).status, 503);
  const std::string feed = "/changes?since=now&collections=" + check::collection_name("roads");
  EXPECT_EQ(stage.ask(1, check::get(feed)).status, 200);
}

TEST(OpenDates, AreTrueOrRefusedWhileNodesWithWrongClocksAreStillApart) {
  StartApart apart(-10s, /*with_the_catalogue=*/false);
  const Answered found = apart.search(apart.without_the_house);
  ASSERT_EQ(found.status, 200) << found.body;
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(found.document.features, SizeIs(0)), "");
}

TEST(Dates, AreRefusedWhereAllClocksLeaptWhileTheCatalogueWasDown) {
  MissedLeap leap;
  const int32_t place = leap.place_apart();
  ASSERT_LT(place, kTowns);
  for (const NodeId id : leap.survey.catalogue) leap.stage.cluster.node(id).crash(Crash::process);
  for (const Duration error : {1h, 0h}) {
    leap.stage.for_each_env([&](SimEnv& env) { set_both_clocks(env, error); });
    leap.stage.world.run_for(1s);
  }
  leap.play(leap.survey.catalogue, place, 2min);
  leap.stage.world.run_for(20s);
  EXPECT_THAT(leap.stage.search(1, town(place), leap.date).body, testing::HasSubstr("use a timestamp"));
  EXPECT_FALSE(has_a_time(leap.stage, leap.house));
  EXPECT_THAT(leap.stage.search(1, town(place), leap.today()).document.features, SizeIs(1));
}

TEST(Dates, AreUnknownWhereClocksWereSetBackWhileTheCatalogueHadNoLeader) {
  for (const auto& [before, after] : {std::pair(10s, 60s), {2s, 3s}}) {
    MissedLeap leap;
    const int32_t place = leap.place_apart();
    ASSERT_LT(place, kTowns);
    Stage& stage = leap.stage;
    for (const NodeId one : leap.survey.catalogue) {
      for (const NodeId other : leap.survey.catalogue) {
        if (one != other) stage.world.cut(one, other);
      }
    }
    stage.world.run_for(before);
    stage.for_each_env([](SimEnv& env) { env.wall_clock_error = -1h; });
    stage.world.run_for(before);
    const std::string house =
        stage.commit(leap.survey.shards.at(place).leader, {house_in(town(place))}).document.ids.at(0);
    stage.world.run_for(after);
    stage.world.heal();
    stage.world.run_for(20s);
    EXPECT_FALSE(has_a_time(stage, house)) << after / 1s;
  }
}

TEST(Dates, AreTrueOrRefusedAfterALeapWhoseObserversHaveRestarted) {
  for (const bool drags : {false, true}) {
    MissedLeap leap;
    leap.drags_cluster_time = drags;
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
    if (drags) {
      EXPECT_THAT(found.body, testing::HasSubstr("use a timestamp"));
    } else {
      EXPECT_THAT(found.document.features, SizeIs(1)) << found.body;
    }
  }
}

// Each stop is shorter than the lead that cluster time has gained.
TEST(Dates, StayTrueThroughRestartsOfAllNodes) {
  Stage stage({.nodes = 3});
  stage.for_each_env([](SimEnv& env) { env.wall_clock_error = 10s; });
  stage.world.run_for(1s);
  stage.for_each_env([](SimEnv& env) { env.wall_clock_error = 0s; });
  stage.world.run_for(3s);
  std::vector<std::string> dates;  // Each has one more house.
  for (int32_t round = 0; round < 3 * kTowns; ++round) {
    EXPECT_EQ(stage.commit(1, {house_in(town(round % kTowns))}).status, 200);
    stage.world.run_for(1s);
    dates.push_back(as_of(true_time(stage)));
    stage.world.run_for(1s);
    if (round % 3 != 2) continue;
    for (NodeId id = 1; id <= 3; ++id) stage.cluster.node(id).crash(Crash::process);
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
  EXPECT_EQ(wrong, 0);
}

TEST(Dates, OfEarlierCommitsAreTrueWhileTheCataloguesClocksAreSlow) {
  MissedLeap leap;
  const std::string date = leap.today();
  leap.stage.world.run_for(3s);
  ASSERT_EQ(leap.stage.commit(1, {house_in(town(0))}).status, 200);
  for (const NodeId id : leap.survey.catalogue) set_wall_clock(leap.stage.cluster.node(id), -10s);
  leap.stage.world.run_for(15s);
  const Answered found = leap.stage.search(1, town(0), date);
  ASSERT_EQ(found.status, 200) << found.body;
  EXPECT_THAT(found.document.features, SizeIs(0));
}

TEST(Dates, AreRefusedAfterHundredsOfLeapsThatTheCatalogueWasDownFor) {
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
  EXPECT_THAT(found.body, testing::HasSubstr("use a timestamp"));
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
  std::string today() { return as_of(true_time(stage)); }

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

TEST(Dates, OfEarlierCommitsAreTrueAfterABootWithAClockThatIsSecondsSlow) {
  WrongBoot node;
  std::vector<std::string> dates;  // Each is 2 s or more from a commit.
  for (int round = 0; round < 12; ++round) {
    ASSERT_EQ(node.stage.commit(1, {house_in(town(0))}).status, 200);
    node.stage.world.run_for(3s);
    dates.push_back(node.today());
    node.stage.world.run_for(2s);
  }
  node.boot(-30s);
  size_t refused = 0;  // The clock has shown four seconds twice.
  for (size_t index = 0; index < dates.size(); ++index) {
    const Answered found = node.stage.search(1, town(0), dates[index]);
    refused += found.status == 400;
    if (found.status != 400) EXPECT_THAT(found.document.features, SizeIs(index + 1));
  }
  EXPECT_LE(refused, 1);
}

TEST(Dates, AreTrueRightAfterABurstOfLeaps) {
  for (const bool drags : {false, true}) {
    Stage stage({.nodes = 3});
    Duration lead{};
    for (NodeId id = 1; id <= 3; ++id) {
      for (int leap = 0; leap < 50; ++leap) {
        lead += 1h;
        set_wall_clock(stage.cluster.node(id), lead);
        if (drags) stage.cluster.node(id).for_each_env([&](SimEnv& env) { set_both_clocks(env, lead); });
        std::ignore = stage.search(id, town(0));
      }
      stage.cluster.node(id).for_each_env([](SimEnv& env) { env.wall_clock_error = 0s; });
      const std::string house = stage.commit(id, {house_in(town(0))}).document.ids.at(0);
      const Duration now(raw(stage.cluster.clients().wall_clock()));
      const std::string target =
          "/collections/" + check::collection_name("roads") + "/items/" + house + "/history";
      EXPECT_THAT(stage.ask(id, check::get(target)).body,
                  testing::HasSubstr(
                      fmt::format(R"("time":"{:%FT%H}:)", fmt::gmtime(static_cast<time_t>(now / 1s)))));
    }
  }
}

// The last reading of the first clock and the second clock itself look like a majority.
TEST(Dates, AreTrueWhereOneClockGoesWrongJustAsAnotherIsPutRight) {
  Stage stage({.nodes = 3});
  set_wall_clock(stage.cluster.node(1), 1h);
  stage.world.run_for(2s);
  set_wall_clock(stage.cluster.node(1), 0s);
  set_wall_clock(stage.cluster.node(2), 1h);
  stage.world.run_for(15ms);
  const std::string house = stage.commit(2, {house_in(town(0))}).document.ids.at(0);
  const Duration now(raw(true_time(stage)));
  const std::string roads = "/collections/" + check::collection_name("roads");
  const Answered history = stage.ask(2, check::get(roads + "/items/" + house + "/history"));
  ASSERT_EQ(history.status, 200) << history.body;
  const std::string hour = fmt::format(R"("time":"{:%FT%H}:)", fmt::gmtime(static_cast<time_t>(now / 1s)));
  EXPECT_THAT(history.body, testing::HasSubstr(hour));
}

TEST(Dates, AreTrueAfterALeapOnOneSideOfAPartition) {
  MissedLeap leap(ClusterOptions().release, seed_with_a_town_on_each_side());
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
  EXPECT_THAT(houses, testing::Each(1));
}

TEST(Dates, ThatTheClocksShowedTwiceAreRefused) {
  Stage stage;
  stage.world.run_for(20s);
  const Timestamp date = true_time(stage) - 5s;
  stage.for_each_env([](SimEnv& env) { env.wall_clock_error = -10s; });
  stage.world.run_for(10s);
  EXPECT_THAT(stage.search(1, town(0), as_of(date)).body, testing::HasSubstr("showed that date twice"));
  EXPECT_EQ(stage.search(1, town(0), as_of(date - 7s)).status, 200);
}

TEST(Dates, AreTrueAgainOnceSlowClocksArePutRight) {
  for (const uint32_t nodes : {1U, 3U}) {
    Stage stage({.nodes = nodes});
    stage.world.run_for(30s);
    stage.for_each_env([](SimEnv& env) { env.wall_clock_error = -1h; });
    stage.world.run_for(4s);
    const Timestamp built_at = true_time(stage);
    ASSERT_EQ(stage.commit(1, {house_in(town(0))}).status, 200);
    stage.world.run_for(3s);
    stage.for_each_env([](SimEnv& env) { env.wall_clock_error = 0s; });
    stage.world.run_for(5s);
    for (size_t houses = 0; const Timestamp date : {built_at - 1s, built_at + 1s}) {
      const Answered found = stage.search(1, town(0), as_of(date));
      EXPECT_EQ(found.status, 200) << found.body;
      EXPECT_THAT(found.document.features, SizeIs(houses++)) << nodes;
    }
  }
}

TEST(Dates, OweNothingToTheFastClockOfAFounderOrOfANewNode) {
  for (const NodeId fast : {1, 2}) {
    World world(1);
    world.host(host_id(fast, 0)).wall_clock_error = 1h;
    Cluster cluster(world, {.nodes = 1});
    for (int joined = 0; joined < 2; ++joined) {
      world.run_for(3s);
      cluster.add_node();
    }
    world.run_for(10s);
    const Manifest manifest = cluster.run(take_backup(cluster)).value()->manifest;
    EXPECT_EQ(manifest.lead > 1s, fast == 1);
    const Result<Timestamp> at = manifest.history.time_of(cluster.clients().wall_clock() - 3s, manifest.at);
    ASSERT_TRUE(at) << at.error().detail;
    EXPECT_THAT(*at, testing::AllOf(testing::Gt(manifest.at - 4s), testing::Lt(manifest.at - 2s)));
  }
}

// As with a flat battery. Each boot must not add decades to the timestamps.
TEST(Dates, AreTrueAfterBootsIn1970) {
  WrongBoot node;
  for (int round = 1; round <= 3; ++round) {
    node.boot(-Duration(raw(true_time(node.stage))));
    ASSERT_LT(node.stage.commit(1, {house_in(town(0))}).document.commit.value(), true_time(node.stage) + 1s);
    node.stage.world.run_for(2s);
    EXPECT_THAT(node.stage.search(1, town(0), node.today()).document.features, SizeIs(round));
    EXPECT_THAT(node.stage.search(1, town(0), as_of(true_time(node.stage) - 3s)).document.features,
                SizeIs(round - 1));
  }
}

}  // namespace
}  // namespace varde::sim
