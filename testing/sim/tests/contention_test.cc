// Commits that want the same feature, or an area that is held.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "shard/protocol/messages.h"
#include "sim/scenario.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

using check::Write;
using testing::_;
using testing::ElementsAre;
using testing::Pair;

class Contention : public testing::Test {
 protected:
  explicit Contention(uint64_t seed = 1) : stage_({.nodes = kNodes}, seed) {
    stage_.world.watch = [this](HostId, HostId, BytesView message) {
      votes_ += Decoder(message).read<Verb>() == VoteRequest::kVerb ? 1 : 0;
    };
  }

  // Adds the feature, and returns a change of one of its fields.
  Write update_of(const Write& insert) {
    const check::Ref ref{insert.ref.layer, stage_.commit(1, {insert}).document.ids.at(0)};
    return {Write::Op::update, ref, {.fields = {2}}, 1};
  }
  HttpRequest change_of(const Write& insert) { return check::single_write("", update_of(insert)); }

  void start_client(NodeId node, HttpRequest request, Duration span) {
    start(stage_.cluster.clients(), scope_,
          keep_sending(node - 1, std::move(request), stage_.world.now() + span));
  }

  Task<size_t> keep_sending(size_t node, HttpRequest request, Duration until) {
    size_t commits = 0;
    while (stage_.world.now() < until) {
      const Result<HttpResponse> reply = co_await stage_.cluster.send(node, request, 11s);
      ++statuses_[reply ? reply->status : 0];
      commits += reply && reply->status == 204 ? 1 : 0;
    }
    co_return commits;
  }

  // Each client's number of commits, in rising order.
  std::vector<size_t> compete(size_t clients, const HttpRequest& request, Duration latency) {
    stage_.world.network = {latency, latency};
    std::vector<Task<size_t>> tasks;
    while (tasks.size() < clients)
      tasks.push_back(keep_sending(tasks.size() % kNodes, request, stage_.world.now() + 30s));
    std::vector<size_t> commits = *stage_.cluster.run(all(stage_.cluster.clients(), std::move(tasks)));
    std::ranges::sort(commits);
    fmt::print("{} clients: statuses {}, {} to {} commits each, {} votes\n", clients, statuses_,
               commits.front(), commits.back(), votes_);
    return commits;
  }

  // A town, and two nodes whose loss stops its shard and not the first town's.
  std::pair<int32_t, std::vector<NodeId>> town_to_lose() {
    const ShardState home = stage_.shard_of(0);
    std::vector<NodeId> lost;
    int32_t other = 0;
    while (lost.size() < 2 && ++other < kTowns) {
      lost = stage_.shard_of(other).replicas;
      std::erase(lost, home.leader);
      std::ranges::sort(lost, {}, [&](NodeId node) { return std::ranges::count(home.replicas, node); });
      lost.resize(std::ranges::count(home.replicas, lost[0]) == 0 ? 2 : 0);
    }
    return {other, lost};
  }

  static constexpr uint32_t kNodes = 5;
  Stage stage_;
  std::map<int, size_t> statuses_;
  size_t votes_ = 0;
  Scope scope_;
};

TEST_F(Contention, EveryWriterOfARiverGetsItsTurn) {
  const std::vector<size_t> commits = compete(50, change_of(river()), 2ms);
  EXPECT_THAT(statuses_, ElementsAre(Pair(204, _)));
  EXPECT_GT(2 * commits.front(), commits.back());
  EXPECT_LT(votes_, 4 * kTowns * statuses_[204]);
}

TEST_F(Contention, ACommitThatWaitsForItsRoundHoldsUpNoSearch) {
  stage_.world.network = {100us, 100us};
  stage_.for_each_env([](SimEnv& env) {
    env.looks_busy = true;
    env.job_time = 2ms;
  });
  const HttpRequest change = change_of(house_in(town(2)));
  stage_.world.run_for(1s);
  start_client(1, change, 1200ms);
  size_t searches = 0;
  for (const Duration until = stage_.world.now() + 1s; stage_.world.now() < until; ++searches)
    ASSERT_EQ(stage_.search(2, town(2)).status, 200);
  fmt::print("{} searches, {} commits\n", searches, statuses_[204]);
  // Each search that met a commit would send its round off early.
  EXPECT_THAT(statuses_, ElementsAre(Pair(204, testing::AllOf(testing::Ge(70), testing::Le(100)))));
  EXPECT_GT(searches, 500);
}

TEST_F(Contention, EveryWriterOfAHouseGetsItsTurn) {
  const std::vector<size_t> commits = compete(100, change_of(house_in(town(2))), 2ms);
  EXPECT_THAT(statuses_, ElementsAre(Pair(204, _)));
  EXPECT_GT(2 * commits.front(), commits.back());
  EXPECT_LT(votes_, 4 * statuses_[204]);
}

TEST_F(Contention, WritersForWhomThereIsNoTimeGet429) {
  compete(200, change_of(river()), 10ms);
  EXPECT_THAT(statuses_, ElementsAre(Pair(204, testing::Gt(100)), Pair(429, _)));
}

TEST_F(Contention, ATransactionGetsItsTurnAtTenBusyHouses) {
  std::vector<Write> updates;
  while (updates.size() < 10)
    updates.push_back(update_of(house_in(town(static_cast<int32_t>(updates.size()) % kTowns))));
  stage_.world.network = {2ms, 2ms};
  for (size_t i = 0; i < updates.size(); ++i)
    start_client(i % kNodes + 1, check::single_write("", updates[i]), 10s);
  stage_.world.run_for(200ms);
  EXPECT_EQ(stage_.commit(3, updates).status, 200);
  EXPECT_THAT(statuses_, ElementsAre(Pair(204, _)));
}

TEST_F(Contention, WaitingForARiverHoldsUpNoHouse) {
  const Write house = update_of(house_in(town(0))), flood = update_of(river());
  stage_.world.network = {2ms, 2ms};
  for (NodeId client = 0; client < 300; ++client)
    start_client(client % kNodes + 1, check::single_write("", flood), 5s);
  stage_.world.run_for(1s);
  start_client(1, check::post("/transactions", check::transaction_body({}, {house, flood})), 5s);
  for (const Duration began = stage_.world.now(); stage_.world.now() < began + 3s;) {
    const Duration sent = stage_.world.now();
    ASSERT_EQ(stage_.commit(3, {house}).status, 200);
    ASSERT_LT(stage_.world.now() - sent, 500ms);
  }
}

TEST_F(Contention, ALandingThatMergesABusyFeatureDoesNotWaitOutItsQueue) {
  std::vector<std::pair<Write, int>> crowds{{update_of(river()), 30}, {update_of(house_in(town(2))), 80}};
  stage_.world.network = {5ms, 5ms};
  for (auto& [theirs, clients] : crowds) {
    const std::string root = stage_.open_workspace();
    const Write mine{Write::Op::update, theirs.ref, {.fields = {0, 7}}, /*parts=*/2};
    ASSERT_EQ(stage_.ask(1, check::single_write(root, mine)).status, 204);
    for (int client = 0; client < clients; ++client) {
      theirs.item.fields[0] = 10 + client;
      start_client(client % kNodes + 1, check::single_write("", theirs), 8s);
    }
    stage_.world.run_for(3s);
    const Duration began = stage_.world.now();
    EXPECT_EQ(stage_.ask(1, check::post(root + "/commit")).status, 200);
    fmt::print("beside {} writers it took {} ms\n", clients, (stage_.world.now() - began) / 1ms);
    EXPECT_LT(stage_.world.now() - began, 1s);
    stage_.world.run_for(15s);
    const auto found = stage_.search(1, kValley).document.features;
    EXPECT_EQ(std::map(found.begin(), found.end()).at(theirs.ref.id).fields[1], 7);
  }
  EXPECT_THAT(statuses_, testing::Each(Pair(testing::AnyOf(204, 429), _)));
}

TEST_F(Contention, NorDoesItsTimeDependOnLuck) {
  Write theirs = update_of(river());
  stage_.world.network = {5ms, 5ms};
  for (uint64_t landing = 1; landing <= 12; ++landing) {
    const std::string root = stage_.open_workspace();
    const Write mine{Write::Op::update, theirs.ref, {.fields = {0, landing}}, /*parts=*/2};
    ASSERT_EQ(stage_.ask(1, check::single_write(root, mine)).status, 204);
    for (int client = 0; client < 30; ++client) {
      theirs.item.fields[0] = 100 * landing + client;
      start_client(client % kNodes + 1, check::single_write("", theirs), 5s);
    }
    stage_.world.run_for(3s);
    const Duration began = stage_.world.now();
    EXPECT_EQ(stage_.ask(1, check::post(root + "/commit")).status, 200);
    EXPECT_LT(stage_.world.now() - began, 1s);
    stage_.world.run_for(10s);
  }
}

TEST_F(Contention, AQueueOutlastsTheLongestHold) {
  Write write = update_of(house_in(town(0)));
  const std::string root = stage_.open_workspace();
  ASSERT_EQ(stage_.ask(1, check::get(root + check::items_target({.area = town(0)}, 10))).status, 200);
  stage_.world.network = {2ms, 2ms};
  for (NodeId client = 0; client < 20; ++client) {
    write.item.fields[0] = 10 + client;
    start_client(client % kNodes + 1, check::single_write("", write), 2s);
  }
  for (const Duration pause : {1s, 3s}) {
    stage_.world.run_for(pause);
    ASSERT_EQ(stage_.ask(1, check::post(root + "/hold")).status, 200);
  }
  stage_.world.run_for(10s);
  EXPECT_THAT(statuses_, ElementsAre(Pair(204, _)));
}

TEST_F(Contention, AQueueThatWaitsForAMajorityDoesNotPassForOverload) {
  const HttpRequest request = change_of(river());
  const ShardState home = stage_.shard_of(0);
  const auto beside_home = [&](NodeId node) { return std::ranges::count(home.replicas, node) > 0; };
  std::vector<NodeId> lost;
  for (int32_t index = 1; index < kTowns && lost.empty(); ++index) {
    std::vector<NodeId> replicas = stage_.shard_of(index).replicas;
    std::erase(replicas, home.leader);
    std::ranges::sort(replicas, {}, beside_home);
    if (!beside_home(replicas[0])) lost = {replicas[0], replicas[1]};
  }
  ASSERT_EQ(lost.size(), 2);
  for (int client = 0; client < 30; ++client) start_client(home.leader, request, 10s);
  stage_.world.run_for(1s);
  for (const NodeId node : lost) stage_.cluster.node(node).crash(Crash::power);
  stage_.world.run_for(20s);
  EXPECT_GT(statuses_[503], 0);
  EXPECT_EQ(statuses_[429], 0);
}

TEST_F(Contention, NorDoesALineWhoseHeadWaitsForAnotherShard) {
  const ShardState home = stage_.shard_of(0);
  const auto [other, lost] = town_to_lose();
  ASSERT_EQ(lost.size(), 2);
  const std::vector writes{update_of(house_in(town(0))), update_of(house_in(town(other)))};
  for (int client = 0; client < 60; ++client)
    start_client(home.leader, check::post("/transactions", check::transaction_body({}, writes)), 10s);
  stage_.world.run_for(1s);
  for (const NodeId node : lost) stage_.cluster.node(node).crash(Crash::power);
  stage_.world.run_for(20s);
  EXPECT_GT(statuses_[503], 0);
  EXPECT_EQ(statuses_[429], 0);
}

// Every fix needs the shard that stops.
class HeldUpFixes : public Contention {
 public:
  explicit HeldUpFixes(uint64_t seed) : Contention(seed) {}
  [[nodiscard]] size_t told_of_overload() { return statuses_[429]; }

  void TestBody() override {
    const auto [other, lost] = town_to_lose();
    std::vector<Write> here, there;
    for (int i = 0; i < 3; ++i) here.push_back(update_of(house_in(town(0))));
    for (int i = 0; i < 3; ++i) there.push_back(update_of(house_in(town(other))));
    for (NodeId client = 0; client < 170; ++client) {
      const NodeId node = client % kNodes + 1;
      const std::string body = check::transaction_body({}, {here[client % 3], there[client / 3 % 3]});
      if (std::ranges::count(lost, node) == 0) start_client(node, check::post("/transactions", body), 10s);
    }
    stage_.world.run_for(1s);
    for (const NodeId node : lost) stage_.cluster.node(node).crash(Crash::power);
    stage_.world.run_for(20s);
    ASSERT_GT(statuses_[503], 0);
  }
};

TEST(ManyLines, ALineWhoseHeadIsYoungerNamesTheStoppedShard) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    HeldUpFixes fixes(seed);
    fixes.TestBody();
    EXPECT_EQ(fixes.told_of_overload(), 0) << "seed " << seed;
  }
}

TEST_F(Contention, TheQueueMovesOnWhenACoordinatorDies) {
  const HttpRequest request = change_of(river());
  const NodeId victim = stage_.shard_of(0).leader % kNodes + 1, observer = victim % kNodes + 1;
  for (int client = 0; client < 20; ++client) start_client(victim, request, 2s);
  stage_.world.run_for(2s);
  stage_.cluster.node(victim).crash(Crash::power);
  const Duration struck = stage_.world.now();
  EXPECT_EQ(stage_.ask(observer, request).status, 204);
  EXPECT_LT(stage_.world.now() - struck, 4s);
}

TEST_F(Contention, ACommitThatWaitsForAHoldIsInNobodysWay) {
  const HttpRequest request = change_of(river());
  const std::string root = stage_.open_workspace();
  ASSERT_EQ(stage_.ask(1, check::get(root + check::items_target({.area = town(0)}, 10))).status, 200);
  ASSERT_EQ(stage_.ask(1, check::post(root + "/hold")).status, 200);
  const auto held = start(stage_.cluster.clients(), scope_, stage_.cluster.send(1, request, 11s));
  stage_.world.run_for(100ms);
  votes_ = 0;
  stage_.world.run_for(3s);
  EXPECT_FALSE(held.ready());
  EXPECT_EQ(votes_, 0);

  ASSERT_EQ(stage_.ask(1, {"DELETE", root + "/hold"}).status, 204);
  const Duration released = stage_.world.now();
  EXPECT_EQ((*stage_.world.run(held))->status, 204);
  EXPECT_LT(stage_.world.now() - released, 50ms);
}

TEST(HeldLanding, OutlastsAShortRecentWindow) {
  Stage stage({.settings = {.recent_window = 2s}});
  const std::string holder = stage.open_workspace(), lander = stage.open_workspace();
  ASSERT_EQ(
      stage.ask(1, check::post(lander + "/transactions", check::transaction_body({}, {river()}))).status,
      200);
  ASSERT_EQ(stage.ask(1, check::get(holder + check::items_target({.area = town(0)}, 10))).status, 200);
  ASSERT_EQ(stage.ask(1, check::post(holder + "/hold")).status, 200);
  const Duration began = stage.world.now();
  EXPECT_EQ(stage.ask(1, check::post(lander + "/commit")).status, 200);
  EXPECT_GT(stage.world.now() - began, 4s);
}

TEST(ContendedMap, KeepsItsPromisesThoughNodesAreFarApart) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    const Verdict verdict = play(
        {.seed = seed,
         .cluster = {.nodes = 6, .settings = {.shard_features = 20}},
         .workload =
             {.seed = seed, .fixers = 24, .editors = 6, .map_size = 128, .blanket = true, .think_time = 20ms},
         .latency = seed <= 3 ? 10ms : 25ms,
         .duration = 15s});
    for (const auto& [promise, detail] : verdict.violations) ADD_FAILURE() << promise << ": " << detail;
  }
}

}  // namespace
}  // namespace varde::sim
