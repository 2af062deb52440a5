// Searches at followers: when they answer, how old the answer may be, and what it costs when nobody asks.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "shard/protocol/standing_grants.h"
#include "sim/rolling_upgrade.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

class Followers : public testing::Test {
 protected:
  struct Found {
    int status = 0;
    size_t houses = 0;
    Duration took{};
  };

  explicit Followers(ClusterOptions options = {.nodes = 5}, uint64_t seed = 1)
      : stage_(options, seed), shard_(stage_.shard_of(0)) {
    for (NodeId node = 1; node <= options.nodes; ++node) {
      if (node != shard_.leader)
        (std::ranges::count(shard_.replicas, node) > 0 ? follower_ : stranger_) = node;
    }
    stage_.world.watch = [this](HostId /*from*/, HostId to, BytesView message) {
      const Verb verb = Decoder(message).read<Verb>();
      grant_messages_ +=
          verb == GrantRequest::kVerb || verb == Granted::kVerb || verb == GrantExchange::kVerb ? 1 : 0;
      grant_requests_ += verb == GrantRequest::kVerb ? 1 : 0;
      searches_at_leader_ += verb == SearchRequest::kVerb && node_of(to) == shard_.leader ? 1 : 0;
    };
    search(shard_.leader, token_);
  }

  HttpResponse send(NodeId node, HttpRequest request, std::string& token) {
    if (!token.empty()) request.headers.emplace_back("varde-session", token);
    HttpResponse response = *stage_.cluster.call(node, std::move(request));
    token = find_header(response.headers, "varde-session");
    return response;
  }
  Found search(NodeId node, std::string& token, std::string read = "any", check::Area area = town(0)) {
    HttpRequest request = check::get(check::items_target({.area = area}, 100));
    request.headers.emplace_back("varde-read", std::move(read));
    const Duration began = stage_.world.now();
    const HttpResponse response = send(node, std::move(request), token);
    const check::Document document = *check::parse_document(response.body);
    receipt_ = document.receipt;
    return {response.status, document.features.size(), stage_.world.now() - began};
  }
  // Others search the first town 200 times a second from now on, at its leader.
  void make_popular() {
    const auto crowd = [](Cluster& cluster, NodeId leader) -> Task<> {
      for (Scope searches;; co_await cluster.sleep(5ms)) searches.spawn(search_once(cluster, leader));
    };
    crowd_.spawn(crowd(stage_.cluster, shard_.leader));
    stage_.world.run_for(300ms);
  }
  static Task<> search_once(Cluster& cluster, NodeId node) {
    std::ignore =
        co_await cluster.send(node - 1, check::get(check::items_target({.area = town(0)}, 100)), 1s);
  }
  int build(std::string& token, const std::vector<std::string>& receipts = {}, int32_t place = 0) {
    return send(shard_.leader,
                check::post("/transactions", check::transaction_body(receipts, {house_in(town(place))})),
                token)
        .status;
  }
  void build_as_another() { ASSERT_EQ(stage_.commit(shard_.leader, {house_in(town(0))}).status, 200); }

  Stage stage_;
  ShardState shard_;
  NodeId follower_ = 0, stranger_ = 0;  // The second has no replica of the first town.
  std::string token_, receipt_;
  size_t grant_messages_ = 0, grant_requests_ = 0, searches_at_leader_ = 0;
  Scope crowd_;
};

TEST_F(Followers, ShareOneGrantAmongManySearches) {
  build_as_another();
  for (int i = 0; i < 10; ++i) EXPECT_EQ(search(follower_, token_, "here").houses, 1);
  EXPECT_EQ(searches_at_leader_, 0);
  EXPECT_EQ(grant_messages_, 1);
}

// All are saturated, so no leader moves.
struct SwampedLeader : Followers {
  SwampedLeader() {
    stage_.for_each_env([](SimEnv& env) { env.looks_busy = true; });
    for (int i = 0; i < 100; ++i, stage_.world.run_for(20ms)) search(follower_, token_, "here");
  }
};

TEST_F(SwampedLeader, GetsNoSearchesFromAFollowerThoughItsGrantsComeLate) {
  stage_.cluster.node(shard_.leader).for_each_env([](SimEnv& env) { env.send_delay = 450ms; });
  searches_at_leader_ = 0;
  for (size_t houses = 1; houses <= 3; ++houses) {
    ASSERT_EQ(build(token_), 200);
    EXPECT_EQ(search(follower_, token_, "here").houses, houses);
    EXPECT_EQ(search(follower_, token_, "here").houses, houses);
  }
  EXPECT_EQ(searches_at_leader_, 0);
}

TEST_F(SwampedLeader, IsNotWaitedForOnceItHasDied) {
  stage_.cluster.node(shard_.leader).crash(Crash::power);
  stage_.world.run_for(300ms);
  const Found found = search(follower_, token_, "here");
  EXPECT_EQ(found.status, 200);
  EXPECT_LT(found.took, 4s);  // A saturated host is given three.
}

// A search that begins at a leader names that shard, which may have split by the time that it is answered.
struct FormerShard : Followers {
  explicit FormerShard(uint64_t seed) : Followers({.nodes = 5}, seed) {}
  void TestBody() override;
  bool leaders_differed = false;  // Otherwise the elections have made the case too easy.
};

void FormerShard::TestBody() {
  std::vector<int> statuses;
  const auto search_at = [&](int32_t x) -> Task<> {
    HttpRequest request = check::get(check::items_target({.area = check::Area{x, 1, x, 1}}, 100));
    request.headers.emplace_back("varde-read", "here");
    statuses.push_back((co_await stage_.cluster.send(shard_.leader - 1, request, 11s))->status);
  };
  stage_.world.isolate(shard_.leader);
  Scope clients;
  std::vector<Key> keys;
  for (int32_t x = 1; x <= 6; ++x) {
    clients.spawn(search_at(x));
    keys.push_back(key_at({x, 1}));
  }
  stage_.world.run_for(2s);
  ASSERT_EQ(stage_.ask(follower_, split_request(keys)).status, 204);
  stage_.world.run_for(1s);
  SimNode& successor = stage_.cluster.node(stage_.shard_of(0, follower_).leader);
  successor.crash(Crash::process);
  successor.start();
  stage_.world.run_for(2s);
  const std::vector<ShardState> shards = stage_.cluster.shards(follower_);
  leaders_differed =
      std::ranges::count(std::span(shards).subspan(1, 6), shards[0].leader, &ShardState::leader) < 6;
  stage_.world.heal();
  stage_.world.run_for(6s);
  EXPECT_EQ(statuses, std::vector(6, 200));
}

TEST(FollowersOfAFormerShard, KeepNoSearchFromItsLeader) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    FormerShard play(seed);
    play.TestBody();
    if (play.leaders_differed) return;
  }
  FAIL() << "one node always led all the shards";
}

TEST_F(Followers, CostNothingWhileTheLeaderIsPromptOrTheShardIdle) {
  for (const NodeId node : {follower_, stranger_}) {
    for (int i = 0; i < 10; ++i) EXPECT_EQ(search(node, token_).status, 200);
  }
  EXPECT_EQ(searches_at_leader_, 20);
  EXPECT_EQ(grant_messages_, 0);
  search(follower_, token_, "here");
  stage_.world.run_for(1min);
  EXPECT_EQ(grant_messages_, 1);
}

TEST_F(Followers, GetTheGrantsOfAllTheirShardsInOneMessageWhileSearchesComeAndNoneAfter) {
  stage_.split_at(2, 2);
  const auto search_for = [&](Duration time) {
    for (const Duration end = stage_.world.now() + time; stage_.world.now() < end;
         stage_.world.run_for(20ms)) {
      for (const check::Area area : {check::Area{1, 1, 1, 1}, check::Area{3, 3, 3, 3}}) {
        std::string old = token_;
        ASSERT_EQ(search(follower_, old, "here", area).status, 200);
      }
    }
  };
  search_for(500ms);
  grant_messages_ = grant_requests_ = searches_at_leader_ = 0;
  search_for(5s);
  EXPECT_EQ(grant_requests_, 0);
  EXPECT_EQ(searches_at_leader_, 0);
  EXPECT_LE(grant_messages_, 5 * 23);  // Twenty a second, and the renewals of the request.
  stage_.world.run_for(3s);
  grant_messages_ = 0;
  stage_.world.run_for(10s);
  EXPECT_EQ(grant_messages_, 0);
}

TEST_F(Followers, ShowASessionItsCommitAndANewcomerEverything) {
  search(follower_, token_, "here");
  ASSERT_EQ(build(token_), 200);
  EXPECT_EQ(search(follower_, token_, "here").houses, 1);
  build_as_another();
  std::string none;
  EXPECT_EQ(search(follower_, none, "here").houses, 2);
  EXPECT_EQ(searches_at_leader_, 0);
}

TEST_F(Followers, AreNeverAQuarterOfASecondBehind) {
  for (size_t houses = 1; houses <= 4; ++houses) {
    search(follower_, token_, "here");
    build_as_another();
    stage_.world.run_for(250ms);
    EXPECT_EQ(search(follower_, token_, "here", houses % 2 == 0 ? town(0) : kValley).houses, houses);
  }
}

TEST_F(Followers, ShowWhatARefusalRestedOnAndGiveWayOnRequest) {
  search(follower_, token_, "here");
  const std::string receipt = receipt_;
  std::string same_age = token_;
  build_as_another();
  EXPECT_EQ(search(follower_, token_, "here").houses, 0);
  EXPECT_EQ(search(follower_, same_age, "leader").houses, 1);
  ASSERT_EQ(build(token_, {receipt}), 409);
  EXPECT_EQ(search(follower_, token_, "here").houses, 1);
}

TEST_F(Followers, GoOnAfterASplit) {
  build_as_another();
  search(follower_, token_, "here");
  stage_.split_at(2, 2);
  searches_at_leader_ = 0;
  ASSERT_EQ(build(token_), 200);
  stage_.world.run_for(100ms);
  EXPECT_EQ(search(follower_, token_, "here").houses, 2);
  EXPECT_EQ(searches_at_leader_, 0);
}

TEST_F(Followers, TakeOverTheSearchesOfASlowLeader) {
  make_popular();
  search(stranger_, token_);
  stage_.cluster.node(shard_.leader).for_each_env([](SimEnv& env) { env.send_delay = 20ms; });
  for (int i = 0; i < 20; ++i) search(stranger_, token_);
  size_t prompt = 0;
  for (int i = 0; i < 100; ++i) {
    std::string old = token_;
    prompt += search(stranger_, old).took < 5ms ? 1 : 0;
  }
  EXPECT_GT(prompt, 90);
}

// A grant for each search would cost the leader as much as the search.
TEST_F(Followers, LeaveASeldomSearchedShardToItsSlowLeader) {
  stage_.cluster.node(shard_.leader).for_each_env([](SimEnv& env) { env.send_delay = 12ms; });
  for (int i = 0; i < 100; ++i) EXPECT_EQ(search(stranger_, token_).status, 200);
  EXPECT_EQ(grant_messages_, 0);
}

TEST_F(Followers, AnswerOldSessionsWhenTheLeaderHasDiedOnlyWhileTheyAreFreshEnough) {
  build_as_another();
  std::string busy = token_;
  for (int i = 0; i < 32; ++i) search(stranger_, busy);
  stage_.world.run_for(5ms);
  ASSERT_EQ(build(busy), 200);
  stage_.cluster.node(shard_.leader).crash(Crash::power);
  for (int i = 0; i < 2; ++i) {
    const Found found = search(stranger_, token_);
    EXPECT_EQ(found.houses, 1);
    EXPECT_LT(found.took, 100ms);
  }
  stage_.world.run_for(250ms);
  EXPECT_EQ(search(stranger_, token_).houses, 2);
  EXPECT_EQ(search(stranger_, busy).houses, 2);
}

// Its log is slow, and a commit in the first town is under way.
class LeaderBesideACommit : public Followers {
 protected:
  LeaderBesideACommit() {
    make_popular();
    for (const NodeId node : shard_.replicas) {
      if (node != shard_.leader)
        stage_.cluster.node(node).for_each_env([](SimEnv& env) { env.send_delay = 400ms; });
    }
  }
  void during_a_commit(Duration after, const Meanwhile& step) {
    const auto meanwhile = [&] {
      stage_.world.run_for(after);
      step();
    };
    EXPECT_EQ(stage_.commit(shard_.leader, {house_in(town(0))}, {}, meanwhile).status, 200);
  }
};

TEST_F(LeaderBesideACommit, AnswersBeneathItAtOnce) {
  during_a_commit(20ms, [&] {
    const Found found = search(shard_.leader, token_);
    EXPECT_EQ(found.houses, 0);
    EXPECT_LT(found.took, 5ms);
  });
}

TEST_F(LeaderBesideACommit, WaitsForItOnRequest) {
  during_a_commit(20ms, [&] { EXPECT_EQ(search(shard_.leader, token_, "leader").houses, 1); });
}

TEST_F(LeaderBesideACommit, WaitsForItIfTheSessionHasSeenALaterTime) {
  during_a_commit(20ms, [&] {
    ASSERT_EQ(search(shard_.leader, token_, "leader", {3, 3, 5, 5}).houses, 0);
    EXPECT_EQ(search(shard_.leader, token_).houses, 1);
  });
}

TEST_F(LeaderBesideACommit, WaitsForItRatherThanBeAQuarterOfASecondBehind) {
  during_a_commit(250ms, [&] { EXPECT_EQ(search(shard_.leader, token_).houses, 1); });
}

// The outcome of a commit to several shards is acknowledged before they have applied it.
TEST_F(Followers, AMuchSearchedLeaderShowsAnOldSessionEveryAcknowledgedCommit) {
  make_popular();
  for (size_t built = 1; built <= 10; ++built) {
    ASSERT_EQ(stage_.commit(shard_.leader, {house_in(town(0)), house_in(town(1))}).status, 200);
    EXPECT_EQ(search(shard_.leader, token_).houses, built);
    stage_.world.run_for(20ms);
  }
}

TEST_F(Followers, AreAskedForInOneOfThreeWords) {
  EXPECT_EQ(search(follower_, token_, "nearest").status, 400);
}

// Each node follows the shards that it does not lead.
class FollowersAcrossABorder : public Followers {
 protected:
  static constexpr check::Area kTwoTowns{0, 0, town(1).east, 6};

  FollowersAcrossABorder() : Followers({.nodes = 3}) {
    cross(60);
    searches_at_leader_ = 0;
  }
  void cross(int times, const std::string& read = "any") {
    for (int i = 0; i < times; ++i) {
      std::string old = token_;
      EXPECT_EQ(search(follower_, old, read, kTwoTowns).status, 200);
      stage_.world.run_for(30ms);
    }
  }
};

TEST_F(FollowersAcrossABorder, AnswerWithoutAskingUntilSearchesCease) {
  cross(100);
  EXPECT_EQ(searches_at_leader_, 0);
  cross(3, "leader");
  EXPECT_EQ(searches_at_leader_, 3);
  stage_.world.run_for(20s);
  grant_messages_ = 0;
  stage_.world.run_for(10s);
  EXPECT_EQ(grant_messages_, 0);
}

TEST_F(FollowersAcrossABorder, ShowASessionItsCommitANewcomerEverythingAndAnyoneAllButAQuarterOfASecond) {
  std::string old = token_, none;
  ASSERT_EQ(build(token_), 200);
  EXPECT_EQ(search(follower_, token_, "any", kTwoTowns).houses, 1);
  build_as_another();
  EXPECT_EQ(search(follower_, none, "any", kTwoTowns).houses, 2);
  stage_.world.cut(shard_.leader, follower_);
  build_as_another();
  stage_.world.run_for(250ms);
  stage_.world.after(100ms, [&] { stage_.world.heal(); });
  EXPECT_EQ(search(follower_, old, "any", kTwoTowns).houses, 3);
}

class FollowersOfAShortWindow : public Followers {
 protected:
  FollowersOfAShortWindow() : Followers({.nodes = 5, .settings = {.recent_window = 2s}}) {}
};

TEST_F(FollowersOfAShortWindow, GiveNoSnapshotThatIsHalfExpired) {
  search(follower_, token_, "here");
  stage_.world.cut(shard_.leader, follower_);
  build_as_another();
  stage_.world.run_for(50ms);
  std::string same_age = token_;
  EXPECT_EQ(search(follower_, same_age, "here").houses, 0);
  stage_.world.run_for(700ms);
  stage_.world.after(100ms, [&] { stage_.world.heal(); });
  EXPECT_EQ(search(follower_, token_, "here").houses, 1);
}

using OpenFollowers = Followers;

// A grant that covers its time may be older than the collection's deletion.
TEST_F(OpenFollowers, AnswerASearchAtASnapshot) {
  build_as_another();
  const uint64_t snapshot = fmt::underlying(*stage_.search(follower_, town(0)).document.snapshot);
  stage_.world.run_for(1s);
  HttpRequest request =
      check::get(fmt::format("{}&snapshot={:016x}", check::items_target({.area = town(0)}, 100), snapshot));
  request.headers.emplace_back("varde-read", "here");
  searches_at_leader_ = 0;
  ASSERT_EQ(send(follower_, std::move(request), token_).status, 200);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(searches_at_leader_, 0), "searches_at_leader_");
}

}  // namespace
}  // namespace varde::sim
