// Crowds: what they cost while they wait, how much of their work is done, and what bystanders notice.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "shard/protocol/messages.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

using check::Write;

class Crowd : public testing::Test {
 protected:
  Crowd() {
    stage_.world.watch = [this](HostId, HostId, BytesView message) {
      ++sent_[Decoder(message).read<Verb>()];
    };
  }

  // Each asks at least once, and again as soon as it has an answer or has given up.
  void gather(size_t clients, NodeId node, const HttpRequest& request, Duration span,
              Duration timeout = 11s) {
    for (size_t i = 0; i < clients; ++i)
      scope_.spawn(keep_asking(node - 1, request, stage_.world.now() + span, timeout));
  }

  Task<> keep_asking(size_t node, HttpRequest request, Duration until, Duration timeout) {
    do {
      const Result<HttpResponse> reply = co_await stage_.cluster.send(node, request, timeout);
      ++statuses_[reply ? reply->status : 0];
    } while (stage_.world.now() < until);
  }

  // Takes the majority of the first town's shard. Returns a town that keeps its own.
  int32_t strike_first_town(Crash how, bool spare_leader) {
    const ShardState first = stage_.shard_of(0);
    std::vector<NodeId> lost = first.replicas;
    std::erase(lost, first.leader);
    survivor_ = spare_leader ? first.leader : std::exchange(lost[0], first.leader);
    for (int32_t other = 1; other < kTowns; ++other) {
      const std::vector<NodeId> replicas = stage_.shard_of(other).replicas;
      if (std::ranges::count(replicas, lost[0]) + std::ranges::count(replicas, lost[1]) == 2) continue;
      for (const NodeId node : lost) stage_.cluster.node(node).crash(how);
      stage_.world.run_for(5s);
      return other;
    }
    ADD_FAILURE() << "all towns are on those nodes";
    return 0;
  }

  void expect_bystanders_unhurt(int32_t healthy) {
    for (int wave = 0; wave < 50; ++wave) {
      gather(100, survivor_, check::get(check::items_target({.area = town(0)}, 10)), 0s);
      stage_.world.run_for(100ms);
    }
    const Duration began = stage_.world.now();
    EXPECT_EQ(stage_.search(survivor_, town(healthy)).status, 200);
    EXPECT_EQ(stage_.commit(survivor_, {house_in(town(healthy))}).status, 200);
    EXPECT_LT(stage_.world.now() - began, 50ms);
    sent_.clear();
    stage_.world.run_for(1s);
    EXPECT_LT(sent_[SearchRequest::kVerb], 3 * 5000);
    stage_.world.run_for(8s);
    EXPECT_EQ(statuses_[503], 5000);
  }

  static constexpr uint32_t kNodes = 5;
  Stage stage_{{.nodes = kNodes}};
  NodeId survivor_ = 0;
  std::map<int, size_t> statuses_;
  std::map<Verb, size_t> sent_;
  Scope scope_;
};

TEST_F(Crowd, ForAKilledShardHoldsUpNoOther) {
  expect_bystanders_unhurt(strike_first_town(Crash::process, /*spare_leader=*/false));
}

TEST_F(Crowd, ForASilentShardHoldsUpNoOther) {
  expect_bystanders_unhurt(strike_first_town(Crash::power, /*spare_leader=*/false));
}

TEST_F(Crowd, ForALeaderWithoutFollowersHoldsUpNoOther) {
  expect_bystanders_unhurt(strike_first_town(Crash::power, /*spare_leader=*/true));
}

TEST_F(Crowd, OfWideCommitsIsTakenAWindowAtATime) {
  stage_.world.network = {10ms, 10ms};
  gather(1000, 1, check::post("/transactions", check::transaction_body({}, {river()})), 0s);
  stage_.world.run_for(15ms);
  EXPECT_THAT(sent_[VoteRequest::kVerb], testing::AllOf(testing::Gt(100), testing::Le(256 * kTowns)));
  stage_.world.run_for(1s);
  EXPECT_EQ(statuses_[200], 1000);
}

TEST_F(Crowd, OfSlowCommitsIsJoinedByFewUntilTheyHaveEnded) {
  stage_.world.network = {140ms, 140ms};
  gather(1000, 1, check::post("/transactions", check::transaction_body({}, {river()})), 0s);
  stage_.world.run_for(200ms);
  const size_t first_window = sent_[VoteRequest::kVerb];
  ASSERT_GT(first_window, 100);
  stage_.world.run_for(250ms);
  EXPECT_LT(sent_[VoteRequest::kVerb], first_window * 5 / 4);
  stage_.world.network = {1ms, 1ms};
  stage_.world.run_for(2s);
  EXPECT_EQ(statuses_[200], 1000);
}

TEST_F(Crowd, OfImpatientWritersOfOneHouseCommitsAsMuchAsAFew) {
  const Write house = house_in(town(2));
  const check::Ref ref{house.ref.layer, stage_.commit(1, {house}).document.ids.at(0)};
  const HttpRequest change = check::single_write("", {Write::Op::update, ref, {.fields = {2}}, 1});
  stage_.world.network = {2ms, 2ms};
  const auto commits_of = [&](size_t clients) {
    for (NodeId node = 1; node <= kNodes; ++node) gather(clients / kNodes, node, change, 10s, /*timeout=*/2s);
    stage_.world.run_for(4s);
    statuses_.clear();
    sent_.clear();
    stage_.world.run_for(6s);
    return statuses_[204];
  };
  const size_t peak = commits_of(20);
  ASSERT_GT(peak, 300);
  EXPECT_GT(commits_of(1500), peak * 85 / 100);
  EXPECT_LT(sent_[VoteRequest::kVerb] + sent_[TurnRequest::kVerb], 6 * peak);
}

// Work takes time, and a crowd asks one node for several times what it can do.
class Saturated : public Crowd {
 protected:
  Saturated() { stage_.world.costs.emplace(); }

  // The longest that any of some requests takes, one after another.
  Duration slowest_of(FunctionRef<void()> ask) {
    Duration slowest{};
    for (int i = 0; i < 20; ++i) {
      const Duration began = stage_.world.now();
      ask();
      slowest = std::max(slowest, stage_.world.now() - began);
      stage_.world.run_for(50ms);
    }
    return slowest;
  }

  static HttpRequest search_in(int32_t town_index) {
    return check::get(check::items_target({.area = town(town_index)}, 10));
  }

  NodeId leader_ = stage_.shard_of(0).leader;
};

TEST_F(Saturated, ByOneTownItServesTheOthersPromptly) {
  gather(200, leader_, search_in(0), 8s);
  stage_.world.run_for(500ms);
  const auto search = [&](int32_t index) { EXPECT_EQ(stage_.search(leader_, town(index)).status, 200); };
  search(3);
  search(3);
  EXPECT_LT(slowest_of([&] { search(3); }), 60ms);
  EXPECT_GT(statuses_[429], 0);
}

TEST_F(Saturated, ByBlindWritesItCommitsAFixPromptly) {
  const std::string receipt = stage_.search(leader_, town(3)).document.receipt;
  gather(2000, leader_, check::post("/transactions", check::transaction_body({}, {house_in(town(0))})), 5s);
  stage_.world.run_for(500ms);
  const auto fix = [&] { EXPECT_EQ(stage_.commit(leader_, {house_in(town(2))}, {receipt}).status, 200); };
  EXPECT_LT(slowest_of(fix), 100ms);
}

TEST_F(Saturated, ItLetsWorkOfLowPriorityWaitButRefusesNone) {
  HttpRequest bulk = search_in(0);
  bulk.headers.emplace_back("priority", "u=7");
  const auto time_of_bulk = [&] {
    const Duration began = stage_.world.now();
    EXPECT_EQ(stage_.ask(leader_, bulk).status, 200);
    return stage_.world.now() - began;
  };
  EXPECT_LT(time_of_bulk(), 10ms);
  gather(1000, leader_, search_in(0), 4s);
  stage_.world.run_for(1s);
  EXPECT_THAT(time_of_bulk(), testing::AllOf(testing::Ge(2s), testing::Lt(2500ms)));
}

TEST_F(Saturated, EverywhereNoNodeIsTakenForDead) {
  stage_.for_each_env([](SimEnv& env) { env.processor.speed = 0.3; });
  for (NodeId node = 1; node <= kNodes; ++node) {
    gather(1500, node, search_in(0), 6s);
    gather(1500, node, check::post("/transactions", check::transaction_body({}, {river()})), 6s);
  }
  stage_.world.run_for(15s);
  EXPECT_GT(statuses_[200], 1000);
  EXPECT_EQ(statuses_[503] + statuses_[504], 0);
  for (NodeId node = 1; node <= kNodes; ++node) EXPECT_EQ(stage_.cluster.node(node).silences(), 0) << node;
}

using OpenSaturated = Saturated;

TEST_F(OpenSaturated, ALeaderThatSuddenlySlowsIsNotTakenForDead) {
  gather(20, leader_, search_in(0), 8s);
  gather(20, leader_, check::post("/transactions", check::transaction_body({}, {river()})), 8s);
  stage_.world.run_for(2s);
  stage_.cluster.node(leader_).for_each_env([](SimEnv& env) { env.processor.speed = 0.015; });
  stage_.world.run_for(6s);
  uint64_t silences = 0;
  for (NodeId node = 1; node <= kNodes; ++node) silences += stage_.cluster.node(node).silences();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(silences, 0), "silences");
}

TEST_F(OpenSaturated, AtAFortiethOfTheSpeedEachWriteOfAFloodIsDoneOrRefused) {
  stage_.for_each_env([](SimEnv& env) { env.processor.speed = 0.025; });
  for (NodeId node = 1; node <= kNodes; ++node)
    gather(1000, node, check::post("/transactions", check::transaction_body({}, {river()})), 6s, 20s);
  stage_.world.run_for(30s);
  ASSERT_GT(statuses_[429], 0);
  const size_t in_doubt = statuses_[0] + statuses_[504];
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(in_doubt, 0), "in_doubt");
}

// Turns are by shard, so these share the crowd's line.
TEST_F(OpenSaturated, ByOneCornerOfATownItServesTheOtherPromptly) {
  gather(2000, leader_, check::get(check::items_target({.area = check::Area{0, 0, 2, 2}}, 10)), 8s);
  stage_.world.run_for(500ms);
  const Duration slowest = slowest_of([&] { stage_.search(leader_, {4, 4, 6, 6}); });
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(slowest, 1s), "slowest");
}

TEST_F(OpenSaturated, AllAtOnceASlowNodeKeepsItsPeak) {
  stage_.for_each_env([](SimEnv& env) { env.processor.speed = 0.2; });
  const auto answers_to = [&](size_t clients) {
    stage_.world.run_for(30s);
    statuses_.clear();
    gather(clients, stage_.shard_of(0).leader, search_in(0), 6s);
    stage_.world.run_for(6s);
    return statuses_[200];
  };
  const size_t peak = answers_to(50);
  ASSERT_GT(peak, 1000);
  const size_t crowded = answers_to(200);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(crowded, peak / 2), "crowded");
}

}  // namespace
}  // namespace varde::sim
