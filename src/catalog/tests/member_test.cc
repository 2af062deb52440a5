#include <gmock/gmock.h>

#include "catalog/tests/test_cluster.h"

namespace varde::catalog {
namespace {

using testing::HasSubstr;

// Whether no move is under way, and every node that stays has at least so many replicas and leaders.
auto spread_over(size_t nodes, uint32_t replicas, uint32_t leaders) {
  return [=](const ClusterStatus& status) {
    const auto has_share = [&](const NodeStatus& node) {
      return node.up && node.replicas >= replicas && node.leaders >= leaders;
    };
    return status.moves == 0 && static_cast<size_t>(std::ranges::count_if(status.nodes, has_share)) == nodes;
  };
}

auto rid_of(NodeId node) {
  return [=](const ClusterStatus& status) {
    return std::ranges::find(status.nodes, node, [](const NodeStatus& each) { return each.info.id; })
                   ->replicas == 0 &&
           std::ranges::count(status.catalog_replicas, host_id(node, 0)) == 0 && status.moves == 0;
  };
}

auto replicated(size_t times) {
  return [=](const ClusterStatus& status) {
    return status.catalog_replicas.size() == times &&
           std::ranges::all_of(status.shards,
                               [&](const ShardReport& shard) { return shard.info.replicas.size() == times; });
  };
}

TEST_F(TestCluster, AChangeShowsAtOnceWhereItWasMadeOrRefreshedAndSoonEverywhere) {
  found(6);
  ASSERT_EQ(run(4, catalog(4).create_collection({.name = "roads"}, soon(4)))->id, 1);
  EXPECT_TRUE(catalog(4).view().collections.contains("roads"));
  ASSERT_TRUE(run(5, catalog(5).refresh(soon(5))));
  EXPECT_TRUE(catalog(5).view().collections.contains("roads"));
  world_.run_for(1s);
  EXPECT_TRUE(catalog(6).view().collections.contains("roads"));
}

TEST_F(TestCluster, AHostWithThousandsOfChangesUnderWayIsSentWhatItLacksOnce) {
  constexpr uint64_t kPins = 3000;
  found(4);
  world_.run_for(2s);
  size_t bytes = 0;
  world_.watch = [&](HostId /*from*/, HostId /*to*/, BytesView message) { bytes += message.size(); };
  std::vector<Task<Status>> pins;
  for (uint64_t owner = 1; owner <= kPins; ++owner)
    pins.push_back(catalog(4).add_pin({.owner = owner, .at = nodes_[4]->rpc.clock().now()}, soon(4)));
  for (const Status& added : run(4, all(nodes_[4]->env, std::move(pins)))) ASSERT_TRUE(added);
  world_.watch = nullptr;
  EXPECT_EQ(catalog(4).view().pins.size(), kPins);
  EXPECT_LT(bytes / kPins, 3000);
}

TEST_F(TestCluster, ANewLeaderSaysOfASilentNodeThatItHasYetToHearFromIt) {
  found(6);
  world_.run_for(5s);
  nodes_[6]->env.pause(true);
  crash(node_of(status().catalog_leader));
  EXPECT_TRUE(within(10s, [](const ClusterStatus& now) {
    return !now.nodes.back().up && now.nodes.back().trouble == "the catalogue has yet to hear from it";
  }));
  EXPECT_TRUE(within(10s, [](const ClusterStatus& now) { return now.nodes.back().trouble.empty(); }));
}

TEST_F(TestCluster, ACommandTakesEffectOnceOnANetworkThatLosesAndRepeats) {
  found(5);
  world_.run_for(2s);
  world_.network = {.loss = 0.02, .repeat = 0.3, .straggle = 0.2, .straggle_time = 300ms};
  for (CollectionId id = 1; id <= 50; ++id) {
    const auto made = run(5, catalog(5).create_collection({.name = std::to_string(id)}, soon(5) + 30s));
    ASSERT_TRUE(made) << made.error().detail;
    EXPECT_EQ(made->id, id);
    ASSERT_TRUE(run(5, catalog(5).add_pin({.owner = id, .at = nodes_[5]->rpc.clock().now()}, soon(5) + 30s)));
    ASSERT_TRUE(run(5, catalog(5).release_pins(Pin::Kind::snapshot, id, kForever, soon(5) + 30s)));
  }
  world_.run_for(5s);
  EXPECT_TRUE(catalog(1).view().pins.empty());
}

TEST_F(TestCluster, TheHorizonFollowsRealTimeThroughAClockJump) {
  found(3, {.recent_window = 20s});
  world_.run_for(1min);
  const Timestamp before = nodes_[1]->rpc.clock().now();
  EXPECT_GT(catalog(2).view().horizon, before - 30s);
  for (const NodeId id : {2, 3}) nodes_[id]->env.wall_clock_error = 1000h;
  world_.run_for(19s);
  EXPECT_LT(catalog(2).view().horizon, before);
  world_.run_for(11s);
  EXPECT_GT(catalog(2).view().horizon, before + 999h);
}

TEST_F(TestCluster, ARestartedHostServesWhileTheCatalogueIsDown) {
  found(9);
  split_into(36);
  ASSERT_TRUE(run(1, catalog(1).create_collection({.name = "roads"}, soon(1))));
  ASSERT_TRUE(within(10s, spread_over(9, 10, 2)));
  world_.run_for(3s);
  const ClusterStatus before = status();
  crash(1);
  crash(2);
  crash(9, sim::Crash::power);
  start(9);
  EXPECT_TRUE(catalog(9).view().collections.contains("roads"));
  size_t reached = 0;
  for (const ShardReport& shard : before.shards) {
    if (std::ranges::count_if(shard.info.replicas,
                              [](HostId host) { return node_of(host) <= 2 || node_of(host) == 9; }) > 1)
      continue;
    EXPECT_TRUE(reach(9, shard.info.keys.begin));
    ++reached;
  }
  EXPECT_GT(reached, 10);
  EXPECT_THAT(status().catalog_trouble, HasSubstr("needs a majority"));
  EXPECT_EQ(status().shards.size(), 36);
  EXPECT_TRUE(run(9, catalog(9).refresh(soon(9))).is(Errc::unavailable));
}

TEST_F(TestCluster, OneNodeGrowsToThreeReplicasThenFiveAndBack) {
  found(1);
  split_into(12);
  for (int i = 0; i < 5; ++i) start(run(1, admin(1).admit_node(soon(1)))->id);
  EXPECT_TRUE(within(10s, replicated(3)));
  ASSERT_TRUE(run(1, admin(1).change_settings({.replicas = 5}, soon(1))));
  EXPECT_TRUE(within(10s, replicated(5)));
  ASSERT_TRUE(run(1, admin(1).change_settings({.replicas = 3}, soon(1))));
  EXPECT_TRUE(within(10s, replicated(3)));
}

TEST_F(TestCluster, EveryFounderCanBeDrainedAndRemoved) {
  found(6);
  split_into(24);
  for (NodeId id = 1; id <= 3; ++id) {
    ASSERT_TRUE(run(6, admin(6).drain_node(id, true, soon(6))));
    ASSERT_TRUE(within(15s, rid_of(id)));
    ASSERT_TRUE(run(6, admin(6).remove_node(id, soon(6))));
    crash(id);
  }
  world_.run_for(2s);
  crash(4);
  start(4);
  EXPECT_TRUE(within(10s, spread_over(3, 24, 6)));
  EXPECT_TRUE(run(6, admin(6).drain_node(6, true, soon(6))).is(Errc::unprocessable));
}

TEST_F(TestCluster, TheReplicasOfADeadCatalogueLeaderAreRebuiltAfterTheGracePeriod) {
  found(6);
  split_into(24);
  ASSERT_TRUE(within(10s, spread_over(6, 10, 3)));
  const NodeId dead = node_of(status().catalog_leader);
  crash(dead, sim::Crash::power);
  world_.run_for(Settings().repair_after - 1s);
  EXPECT_GE(status().nodes[dead - 1].replicas, 10);
  EXPECT_FALSE(status().nodes[dead - 1].up);
  EXPECT_TRUE(within(10s, rid_of(dead)));
  EXPECT_TRUE(replicated(3)(status()));
  start(dead);
  EXPECT_TRUE(within(15s, spread_over(6, 10, 3)));
}

TEST_F(TestCluster, ANodeOnAnEmptyDiskWaitsFromItsFirstHeartbeat) {
  found(3);
  split_into(8);
  world_.run_for(5s);
  sim::SimEnv& env = nodes_.at(3)->env;
  crash(3);
  env.disk().restore({});
  ASSERT_TRUE(within(10s, [](const ClusterStatus& now) { return !now.nodes.back().up; }));
  world_.run_for(5s);
  start(3);
  for (int step = 0; step < 2000; ++step) {
    world_.run_for(1ms);
    if (const NodeStatus node = status().nodes.back(); !node.up || node.waiting > 0) continue;
    const Replicas& replicas = nodes_.at(3)->member.replicas();
    ASSERT_GE(replicas.stats().replicas, 8);
    return;
  }
  FAIL() << "it never caught up";
}

TEST_F(TestCluster, HotShardsPartAndThenRest) {
  found(12);
  split_into(48);
  ASSERT_TRUE(within(10s, spread_over(12, 10, 2)));
  std::set<Key> hot;
  for (const ShardReport& shard : status().shards) {
    if (std::ranges::count(shard.info.replicas, host_id(1, 0)) > 0 && hot.size() < 8)
      hot.insert(shard.info.keys.begin);
  }
  load_ = [&](KeyRange keys) { return hot.contains(keys.begin) ? 0.4 : 0; };
  world_.run_for(15s);
  for (const NodeStatus& node : status().nodes) EXPECT_LE(node.load, 0.4);
  const Bytes map = encode(admin(1).known_shards());
  world_.run_for(2min);
  EXPECT_EQ(encode(admin(1).known_shards()), map);
}

TEST_F(TestCluster, ALargeChangeLeavesTheLeaderOnlyAFewTimes) {
  found(100);
  ASSERT_TRUE(within(10s, spread_over(100, 0, 0)));
  world_.run_for(5s);
  size_t copies = 0;
  world_.watch = [&, leader = status().catalog_leader](HostId from, HostId /*to*/, BytesView message) {
    if (from == leader && message.size() > 50'000) ++copies;
  };
  ASSERT_TRUE(
      run(1, catalog(1).create_collection({.name = "wide", .description = Bytes(50'000, 'x')}, soon(1))));
  world_.run_for(2s);
  EXPECT_LE(copies, 20);
  for (const auto& [id, node] : nodes_) EXPECT_TRUE(catalog(id).view().collections.contains("wide"));
  world_.watch = nullptr;
}

class HeartbeatRelays : public TestCluster {
 protected:
  static constexpr NodeId kNodes = 400;  // Two levels of them.

  void SetUp() override {
    found(kNodes);
    ASSERT_TRUE(within(30s, spread_over(kNodes, 0, 0)));
    world_.run_for(30s);
  }
  void TearDown() override { world_.watch = nullptr; }

  void expect_news_to_spread(const std::string& name, Duration time) {
    ASSERT_TRUE(run(1, catalog(1).create_collection({.name = name}, soon(1))));
    world_.run_for(time);
    for (const auto& [id, node] : nodes_) EXPECT_TRUE(catalog(id).view().collections.contains(name)) << id;
  }
  std::set<NodeId> down() {
    std::set<NodeId> nodes;
    for (const NodeStatus& node : status().nodes) {
      if (!node.up) nodes.insert(node.info.id);
    }
    return nodes;
  }
};

TEST_F(HeartbeatRelays, NoNodeTalksToMoreThanAFewDozenOthers) {
  std::map<HostId, std::set<HostId>> peers;
  world_.watch = [&](HostId from, HostId to, BytesView /*message*/) { peers[from].insert(to); };
  world_.run_for(30s);
  expect_news_to_spread("roads", 5s);
  EXPECT_EQ(peers.size(), kNodes);
  for (const auto& [host, others] : peers) EXPECT_LE(others.size(), 40) << node_of(host);
  EXPECT_EQ(down(), std::set<NodeId>());
}

TEST_F(HeartbeatRelays, ADeadOneTakesNoOtherNodeWithIt) {
  crash(8, sim::Crash::power);
  crash(9);
  crash(20, sim::Crash::power);
  crash(390);
  world_.run_for(1s);
  EXPECT_EQ(down(), (std::set<NodeId>{9, 390}));
  const std::set<NodeId> dead{8, 9, 20, 390};
  for (int second = 0; second < 25; ++second) {
    world_.run_for(1s);
    EXPECT_TRUE(std::ranges::includes(dead, down()));
  }
  EXPECT_EQ(down(), dead);
  expect_news_to_spread("roads", 5s);
}

TEST_F(HeartbeatRelays, FindANewLeader) {
  const NodeId leader = node_of(status().catalog_leader);
  crash(leader, sim::Crash::power);
  world_.run_for(15s);
  EXPECT_EQ(down(), std::set{leader});
}

class LargeCatalog : public TestCluster {
 protected:
  static constexpr size_t kCollections = 96;

  Task<Status> describe(NodeId id, std::string name) {
    const Bytes text(kMaxDescriptionBytes - name.size(), static_cast<char>(world_.now().count()));
    const SharedBytes description = (model_[name] = name + text);
    const auto& known = catalog(id).view().collections;
    if (known.contains(name))
      co_return co_await catalog(id).describe_collection(known.at(name), description, soon(id));
    CO_TRY(co_await catalog(id).create_collection({.name = name, .description = description}, soon(id)));
    EXPECT_TRUE(known.contains(name));
    co_return Done{};
  }
  void describe_all_at_once(NodeId id) {
    std::vector<Task<Status>> changes;
    changes.reserve(kCollections);
    for (size_t i = 0; i < kCollections; ++i) changes.push_back(describe(id, std::to_string(i)));
    for (const Status& changed : run(id, all(nodes_.at(id)->env, std::move(changes)))) ASSERT_TRUE(changed);
  }
  void expect_model(NodeId id) {
    std::map<std::string, Bytes> found;
    for (const auto& [name, collection] : catalog(id).view().collections)
      found[name] = collection.description.view();
    EXPECT_TRUE(found == model_) << "on node " << id;
  }
  void expect_model_everywhere() {
    for (const auto& [id, node] : nodes_) {
      ASSERT_TRUE(run(id, catalog(id).refresh(soon(id))));
      expect_model(id);
    }
  }

  std::map<std::string, Bytes> model_;
};

TEST_F(LargeCatalog, WhatIsSentFollowsTheChange) {
  found(4);
  world_.run_for(5s);
  size_t total = 0, largest = 0;
  world_.watch = [&](HostId /*from*/, HostId to, BytesView message) {
    if (to != host_id(4, 0)) return;
    total += message.size();
    largest = std::max(largest, message.size());
  };
  describe_all_at_once(4);
  EXPECT_LT(total, 4 * kCollections * kMaxDescriptionBytes);
  world_.run_for(5s);
  total = 0;
  ASSERT_TRUE(run(1, describe(1, "a")));
  ASSERT_TRUE(run(1, describe(1, "b")));
  expect_model_everywhere();
  EXPECT_LT(total, 8 * kMaxDescriptionBytes);
  EXPECT_LT(largest, 1 << 20);
  world_.watch = nullptr;
}

TEST_F(LargeCatalog, ANewNodeTakesItInPiecesAndKeepsIt) {
  found(3);
  for (int round = 0; round < 2; ++round) describe_all_at_once(1);
  size_t largest = 0;
  world_.watch = [&](HostId /*from*/, HostId to, BytesView message) {
    if (to == host_id(4, 0)) largest = std::max(largest, message.size());
  };
  start(4);
  ASSERT_TRUE(run(4, catalog(4).await_view(soon(4))));
  expect_model_everywhere();
  EXPECT_LT(largest, 1 << 20);
  world_.watch = nullptr;

  world_.run_for(30s);
  for (NodeId id = 1; id <= 4; ++id) crash(id, sim::Crash::power);
  start(4);
  expect_model(4);
}

TEST_F(LargeCatalog, CheckpointsSurviveRestartsAndRebuildAReplica) {
  found(3);
  describe_all_at_once(1);
  crash(3);
  for (int round = 0; round < 3; ++round) {
    describe_all_at_once(1);
    nodes_.at(1)->member.replicas().find(kCatalogGroup)->request_checkpoint();
    world_.run_for(2s);
    for (const NodeId id : {1, 2}) crash(id);
    for (const NodeId id : {1, 2}) {
      std::ignore = world_.host(host_id(id, 0)).disk().remove("catalog.view");
      start(id);
    }
    expect_model_everywhere();
  }
  start(3);
  world_.run_for(15s);
  EXPECT_GT(nodes_.at(3)->member.replicas().stats().snapshots_installed, 0);
  crash(1);
  ASSERT_TRUE(run(3, describe(3, "last")));
  expect_model_everywhere();
}

TEST_F(LargeCatalog, ACheckpointAfterADeletionSurvivesARestart) {
  found(1);
  describe_all_at_once(1);
  const auto checkpoint = [&] {
    nodes_.at(1)->member.replicas().find(kCatalogGroup)->request_checkpoint();
    world_.run_for(2s);
  };
  checkpoint();
  const CollectionId id = catalog(1).view().collections.at("0").id;
  ASSERT_TRUE(run(1, catalog(1).delete_collection(id, 0, {}, soon(1))));
  const Bytes description = model_.extract("0").mapped();
  checkpoint();
  crash(1);
  std::ignore = world_.host(host_id(1, 0)).disk().remove("catalog.view");
  start(1);
  expect_model_everywhere();
  EXPECT_TRUE(catalog(1).view().shelved.at(id).collection.description.view() == description);
}

TEST_F(TestCluster, ANodeOfAnotherClusterIsNotListed) {
  found(3);
  start(4, Founding{{7}, {}, "another secret"});
  world_.run_for(5s);
  EXPECT_EQ(status().nodes.size(), 3);
}

}  // namespace
}  // namespace varde::catalog
