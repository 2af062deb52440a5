// An operator follows "Overriding a wait" in docs/operating/operations.md, and must get back every commit
// that any node still had.
#include <gmock/gmock.h>
#include <simdjson.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

using testing::HasSubstr;

class Overridden : public testing::TestWithParam<int> {
 protected:
  explicit Overridden(ClusterOptions options) : stage_(std::move(options), GetParam()) {}

  SimNode& node(NodeId id) { return cluster_.node(id); }
  std::vector<NodeId> shuffled_nodes() {
    std::vector<NodeId> ids;
    for (NodeId id = 1; id <= cluster_.nodes(); ++id)
      ids.insert(ids.begin() + static_cast<ptrdiff_t>(random_.below(id)), id);
    return ids;
  }
  std::pair<int32_t, int32_t> any_place() {
    return {static_cast<int32_t>(random_.below(kValley.east)), static_cast<int32_t>(random_.below(7))};
  }
  // Returns their keys, by id.
  std::map<std::string, Key> build_houses(NodeId at) {
    std::map<std::string, Key> houses;
    for (int count = 0; count < 25; ++count) {
      const auto [x, y] = any_place();
      const Answered built = stage_.commit(at, {house_in({x, y, x, y})});
      EXPECT_EQ(built.status, 200) << built.body;
      if (built.status != 200) break;
      houses[built.document.ids.at(0)] = key_at({x, y});
      owed_.insert(built.document.ids.at(0));
    }
    world_.run_for(2s);
    return houses;
  }
  std::set<NodeId> holders_of(Key key, NodeId asking) {
    simdjson::dom::parser parser;
    const std::string digits = fmt::format("{:016x}", key);
    std::set<NodeId> holders;
    for (const auto shard : parser.parse(stage_.ask(asking, check::get("/cluster")).body)["shards"]) {
      if (digits < std::string_view(shard["keys"].at(0)) || std::string_view(shard["keys"].at(1)) <= digits)
        continue;
      for (const auto id : shard["replicas"]) holders.insert(static_cast<NodeId>(uint64_t(id)));
    }
    return holders;
  }
  void lose_disk(NodeId id) {
    node(id).crash(Crash::power);
    node(id).replace_disks();
    cluster_.introduce(id);
  }
  Answered overrule(NodeId id, NodeId at) {
    return stage_.ask(at,
                      check::post(fmt::format("/cluster/nodes/{}/trust-disk", id), R"({"acceptLoss":true})"));
  }
  bool is_well(NodeId at) {
    const std::optional<Survey> survey = cluster_.run(cluster_.survey(at, 10s)).value();
    return survey && survey->from_the_catalogue && survey->waiting == 0 &&
           survey->up.size() == cluster_.nodes() && stage_.search(at, kValley).status == 200;
  }
  void overrule_until_well(NodeId at, bool accept_losses = false) {
    for (int round = 0; round == 0 || !is_well(at); ++round) {
      ASSERT_LT(round, 10) << stage_.search(at, kValley).body;
      for (const NodeId id : shuffled_nodes()) overrule(id, at);
      world_.run_for(3s);
      if (!accept_losses) continue;
      simdjson::dom::parser parser;
      for (const auto area : parser.parse(stage_.ask(at, check::get("/cluster")).body)["lostAreas"])
        stage_.ask(at, {"DELETE", "/cluster/lost-areas/" + std::string(area["id"])});
    }
  }
  void overrule_after_a_power_cut() {
    const std::vector<NodeId> ids = shuffled_nodes();
    for (const NodeId id : ids) node(id).crash(Crash::power);
    for (const NodeId id : std::span(ids).subspan(1)) node(id).start();
    world_.run_for(3s);
    for (const NodeId id : std::span(ids).subspan(1)) EXPECT_EQ(overrule(id, id).status, 200);
    world_.run_for(5s);
    expect_every_house(ids[1]);
    node(ids[0]).start();
    world_.run_for(15s);
  }
  void expect_every_house(NodeId at) {
    const Answered found = stage_.search(at, kValley);
    ASSERT_EQ(found.status, 200) << found.body;
    std::set<std::string> missing = owed_;
    for (const auto& [id, item] : found.document.features) missing.erase(id);
    EXPECT_EQ(missing.size(), 0) << "of " << owed_.size() << " houses are missing at node " << at;
  }

  // Every copy was weighed, so none is in question.
  void expect_nothing_set_aside(NodeId at) {
    EXPECT_THAT(stage_.ask(at, check::get("/cluster")).body, testing::Not(HasSubstr("set aside")));
  }

  // It is given shards, is stopped while they merge, and returns.
  void miss_merges(NodeId id, NodeId at) {
    for (int splits = 0; splits < 6; ++splits) stage_.ask(at, split_request({key_at(any_place())}));
    world_.run_for(20s);
    node(id).crash(Crash::process);
    const size_t shards = cluster_.shards(at).size();
    world_.run_for(5min);
    EXPECT_LT(cluster_.shards(at).size(), shards);
    node(id).start();
    world_.run_for(30s);
  }
  void join_and_miss_merges(NodeId at) {
    cluster_.add_node();
    world_.run_for(10s);
    miss_merges(cluster_.nodes(), at);
    expect_every_house(at);
    expect_nothing_set_aside(at);
  }

  Stage stage_;
  World& world_ = stage_.world;
  Cluster& cluster_ = stage_.cluster;
  Random random_{static_cast<uint64_t>(GetParam())};
  std::set<std::string> owed_;
};

class LostMajority : public Overridden {
 protected:
  LostMajority()
      : Overridden({.nodes = replicas() + spares(),
                    .lanes = static_cast<uint8_t>(GetParam() % 5 == 0 ? 2 : 1),
                    .settings = {.replicas = replicas(), .repair_after = repairs() ? Duration(6s) : 24h}}) {}

  static uint32_t replicas() { return GetParam() % 4 == 0 ? 5 : 3; }
  static uint32_t spares() { return GetParam() % 3; }
  static bool repairs() { return spares() > 0 && GetParam() % 7 < 4; }

  // One node lags, and then as many others lose their disks as make a majority.
  void lose_and_recover() {
    const std::vector<NodeId> ids = shuffled_nodes();
    const NodeId stale = ids[0], writer = ids[1];
    const std::set<NodeId> lost(ids.begin() + 1, ids.begin() + 2 + replicas() / 2);
    const NodeId current = lost.contains(ids.back()) ? stale : ids.back();
    build_houses(writer);
    random_.chance(0.3) ? world_.isolate(stale)
                        : node(stale).crash(random_.chance(0.5) ? Crash::power : Crash::process);
    world_.run_for(2s);
    std::map<std::string, Key> missed = build_houses(writer);
    for (uint64_t splits = random_.below(4); splits > 0; --splits)
      stage_.ask(writer, split_request({key_at(any_place())}));
    // A merge that every survivor has missed leaves an area on no disk.
    const bool merges = (repairs() || replicas() == 5) && random_.chance(0.3);
    world_.run_for(merges ? 200s : 20s);
    missed.merge(build_houses(writer));
    for (const auto& [house, key] : missed) {
      const auto lacks_it = [&](NodeId id) { return id == stale || lost.contains(id); };
      if (std::ranges::all_of(holders_of(key, writer), lacks_it)) owed_.erase(house);
    }

    for (const NodeId id : lost) lose_disk(id);
    const bool is_late = current != stale && random_.chance(0.3);
    if (is_late) node(current).crash(Crash::process);
    world_.heal();
    node(stale).start();
    world_.run_for(random_.between(0s, 8s));
    for (const NodeId id : lost) node(id).start();
    world_.run_for(random_.chance(0.5) ? 1s : 8s);
    if (is_late) {
      for (const NodeId id : shuffled_nodes()) overrule(id, stale);
      world_.run_for(5s);
      node(current).start();
    }
    ASSERT_NO_FATAL_FAILURE(overrule_until_well(current));
    world_.run_for(15s);
    for (const NodeId id : ids) expect_every_house(id);
    expect_nothing_set_aside(current);
  }
};

TEST_P(LostMajority, CostsNoCommitThatANodeStillHas) {
  if (random_.chance(0.4)) overrule_after_a_power_cut();
  for (int time = 0; time < 2 && !HasFailure(); ++time) lose_and_recover();
  if (GetParam() % 4 == 1 && !HasFailure()) join_and_miss_merges(1);
}

int seeds() {
  const char* given = std::getenv("OVERRIDE_SEEDS");
  return given != nullptr ? std::stoi(given) : 60;
}

INSTANTIATE_TEST_SUITE_P(Seeds, LostMajority, testing::Range(0, seeds()));

class TwoSurvivors : public Overridden {
 protected:
  TwoSurvivors() : Overridden({.nodes = 5, .settings = {.repair_after = 24h}}) {}

  void drain(NodeId id, const char* method = "PUT") {
    ASSERT_EQ(stage_.ask(5, {method, fmt::format("/cluster/nodes/{}/drain", id)}).status, 204);
    world_.run_for(15s);
  }
};

// Both have all the keys at one epoch, so nothing but the override can tell which copy is the later.
TEST_P(TwoSurvivors, ThatBothMissedSplitsGoOnFromTheLaterCopy) {
  for (const NodeId id : {4, 5}) drain(id);
  build_houses(5);
  node(1).crash(Crash::process);
  drain(4, "DELETE");
  drain(1);
  build_houses(5);
  node(4).crash(random_.chance(0.5) ? Crash::power : Crash::process);
  world_.run_for(2s);
  for (uint64_t splits = 1 + random_.below(3); splits > 0; --splits)
    ASSERT_EQ(stage_.ask(5, split_request({key_at(any_place())})).status, 204);
  world_.run_for(4s);
  for (const NodeId id : {2, 3}) lose_disk(id);
  for (const NodeId id : shuffled_nodes()) node(id).start();
  world_.run_for(random_.between(1s, 8s));
  ASSERT_NO_FATAL_FAILURE(overrule_until_well(5));
  world_.run_for(15s);
  for (const NodeId id : {1, 4}) expect_every_house(id);
  expect_nothing_set_aside(5);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TwoSurvivors, testing::Range(0, seeds() / 3));

class OverriddenThree : public Overridden {
 protected:
  // Only node 3 has the last houses.
  OverriddenThree() : Overridden({}) {
    build_houses(1);
    node(1).crash(Crash::power);
    world_.run_for(2s);
    build_houses(2);
    lose_disk(2);
  }
};

TEST_P(OverriddenThree, WaitForTheNodeThatMayHaveTheNewestCopy) {
  node(3).crash(Crash::process);
  for (const NodeId id : {1, 2}) node(id).start();
  world_.run_for(10s);
  EXPECT_THAT(stage_.ask(1, check::get("/cluster")).body, HasSubstr(R"("awaited":true)"));
  for (const NodeId id : {1, 2, 3}) {
    const Answered refused = overrule(id, 1);
    EXPECT_EQ(refused.status, 409);
    EXPECT_THAT(refused.body, HasSubstr("start node 3 first"));
  }
  world_.run_for(10s);
  node(3).start();
  world_.run_for(10s);
  expect_every_house(1);
}

TEST_P(OverriddenThree, AreLeftAloneIfTheyCanRecover) {
  for (const NodeId id : {1, 2}) node(id).start();
  world_.run_for(GetParam() * 400ms);
  for (const NodeId id : {1, 2, 3}) EXPECT_THAT(overrule(id, 3).body, HasSubstr(R"("replicas":0)"));
  world_.run_for(10s);
  expect_every_house(1);
}

INSTANTIATE_TEST_SUITE_P(Moments, OverriddenThree, testing::Range(1, 5));

class OverriddenAfterMerges : public Overridden {
 protected:
  OverriddenAfterMerges() : Overridden({.nodes = 4, .settings = {.repair_after = 24h}}) {}
};

// The fourth node has the tombstones of the shards that the first took in.
TEST_P(OverriddenAfterMerges, TheSurvivorKeepsEveryShardThatItHeld) {
  const std::map<std::string, Key> houses = build_houses(1);
  const std::vector<NodeId> team = stage_.shard_of(0).replicas;
  const NodeId survivor = team[GetParam() % 3];
  for (const auto& [house, key] : houses) {
    if (!holders_of(key, 1).contains(survivor)) owed_.erase(house);
  }
  node(survivor).crash(GetParam() % 2 == 0 ? Crash::process : Crash::power);
  world_.run_for(10min);
  for (const NodeId id : team) {
    if (id != survivor) lose_disk(id);
  }
  node(survivor).start();
  world_.run_for(5s);
  for (const NodeId id : team) node(id).start();
  world_.run_for(5s);
  ASSERT_NO_FATAL_FAILURE(overrule_until_well(survivor, /*accept_losses=*/true));
  expect_every_house(survivor);
  world_.run_for(10s);
  expect_nothing_set_aside(survivor);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OverriddenAfterMerges, testing::Range(0, seeds() / 10));

class LaterNode : public Overridden {
 protected:
  LaterNode() : Overridden({.nodes = 5, .settings = {.shard_features = 40, .repair_after = 24h}}) {}

  std::vector<NodeId> two_of(std::vector<NodeId> team) {
    team.erase(team.begin() + GetParam() % 3);
    return team;
  }
  std::vector<NodeId> catalogue() {
    simdjson::dom::parser parser;
    std::vector<NodeId> team;
    for (const auto id : parser.parse(stage_.ask(1, check::get("/cluster")).body)["catalogue"]["replicas"])
      team.push_back(static_cast<NodeId>(uint64_t(id)));
    return team;
  }
  void lose_and_overrule(const std::vector<NodeId>& lost) {
    for (const NodeId id : lost) {  // They are told only of the first five.
      node(id).crash(Crash::power);
      node(id).replace_disks();
    }
    for (NodeId id = 1; id <= 5; ++id) {
      if (!node(id).up()) node(id).start();
    }
    world_.run_for(10s);
    for (int round = 0; round < 4; ++round) {
      for (NodeId id = 1; id <= 5; ++id) overrule(id, lost[0]);
      world_.run_for(3s);
    }
    const Answered found = stage_.search(lost[0], kValley);
    ASSERT_EQ(found.status, 200) << found.body;
  }
  size_t copies_aside(NodeId id) {
    return std::ranges::count_if(*world_.host(host_id(id, 0)).disk().list(),
                                 [](const std::string& name) { return name.ends_with(".aside"); });
  }
};

TEST_P(LaterNode, ThatJoinedAfterAnOverrideSetsNothingAside) {
  ASSERT_NO_FATAL_FAILURE(lose_and_overrule(two_of(stage_.shard_of(0).replicas)));
  join_and_miss_merges(1);
}

TEST_P(LaterNode, ThatMissedAnOverrideWhichGaveUpNoDiskSetsNothingAside) {
  for (NodeId id = 1; id <= 5; ++id) node(id).crash(Crash::power);
  const NodeId late = 1 + GetParam() % 3;
  for (NodeId id = 1; id <= 5; ++id) {
    if (id != late) node(id).start();
  }
  world_.run_for(3s);
  for (NodeId id = 1; id <= 5; ++id) overrule(id, 5);
  world_.run_for(5min);
  EXPECT_THAT(stage_.ask(5, check::get("/cluster")).body, HasSubstr(R"("overridden":true)"));
  node(late).start();
  world_.run_for(30s);
  expect_nothing_set_aside(5);
}

TEST_P(LaterNode, ThatNoSurvivorKnewOfKeepsItsCopiesThroughMerges) {
  if (GetParam() % 2 == 1) ASSERT_NO_FATAL_FAILURE(lose_and_overrule(two_of(catalogue())));
  const std::vector<NodeId> lost = two_of(catalogue());
  const NodeId at = lost[0];
  std::vector<NodeId> down{1, 2, 3, 4, 5};
  for (const NodeId id : lost) std::erase(down, id);
  for (const NodeId id : down) node(id).crash(Crash::process);
  cluster_.add_node();
  world_.run_for(10s);
  for (const NodeId id : down) stage_.ask(at, {"PUT", fmt::format("/cluster/nodes/{}/drain", id)});
  world_.run_for(20s);
  size_t held = 0;
  node(6).for_each_group([&](const Group& /*group*/) { ++held; });
  ASSERT_GT(held, 1);
  node(6).crash(Crash::process);
  ASSERT_NO_FATAL_FAILURE(lose_and_overrule(lost));
  // The first shard was overruled. These keep it from taking in the others.
  for (int count = 0; count < 30; ++count) ASSERT_EQ(stage_.commit(at, {house_in(town(0))}).status, 200);
  world_.run_for(5min);
  node(6).start();
  world_.run_for(30s);
  EXPECT_EQ(copies_aside(6), held);

  miss_merges(6, at);
  EXPECT_EQ(copies_aside(6), held) << "those that it has got since are sound";
}

INSTANTIATE_TEST_SUITE_P(Seeds, LaterNode, testing::Range(0, seeds() / 5));

class OverriddenLongAgo : public Overridden {
 protected:
  OverriddenLongAgo() : Overridden({.nodes = 6}) { overrule_after_a_power_cut(); }
};

// Its partners have left the shard too. One has a tombstone, and the other an empty disk.
TEST_P(OverriddenLongAgo, ALeaderThatWakesDoesNotReviveItsCopy) {
  build_houses(1);
  const ShardState shard = stage_.shard_of(GetParam() % kTowns);
  std::vector<NodeId> partners = shard.replicas;
  std::erase(partners, shard.leader);
  NodeId other = 1;
  while (std::ranges::count(shard.replicas, other) > 0) ++other;
  world_.run_for(random_.between(0s, 2s));
  node(shard.leader).pause(true);
  world_.run_for(300ms);  // It wakes to their pings, and so leads for another second.
  world_.isolate(shard.leader);
  world_.run_for(3s);
  for (const NodeId id : shard.replicas)
    ASSERT_EQ(stage_.ask(other, {"PUT", fmt::format("/cluster/nodes/{}/drain", id)}).status, 204);
  world_.run_for(15s);
  for (const NodeId id : partners) world_.isolate(id);
  node(partners[0]).crash(Crash::power);
  lose_disk(partners[1]);
  build_houses(other);
  world_.heal();
  node(shard.leader).pause(false);
  world_.run_for(4s);
  for (const NodeId id : partners) node(id).start();
  for (int look = 0; look < 20 && !HasFailure(); ++look) {
    world_.run_for(1s);
    expect_every_house(other);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, OverriddenLongAgo, testing::Range(0, seeds()));

}  // namespace
}  // namespace varde::sim
