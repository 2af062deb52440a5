// Old, copied and replaced disks as clients see them. Each script rests on one rule of replication/README.md.
#include "sim/narrow.h"

namespace varde::sim {
namespace {

class NarrowDisks : public Narrow {
 protected:
  explicit NarrowDisks(uint32_t nodes = 3) : Narrow({.nodes = nodes}) {}

  SimNode& node(NodeId id) { return stage_.cluster.node(id); }
  SimEnv& machine(NodeId id) { return world_.host(host_id(id, 0)); }

  void build_house(NodeId asking, const check::Area& area = town(0)) {
    world_.run_for(5s);
    ASSERT_EQ(commit(asking, {house_in(area)}), 200);
  }

  // Leaves nodes 1 and 2 down, and node 2 with an image from just before a commit that node 3 lacks.
  void roll_back_behind_a_firewall() {
    world_.isolate(3);
    for (const NodeId id : {1, 2}) world_.reset_connections(host_id(id, 0));
    build_house(1);
    world_.run_for(1s);
    const SimDisk::Image image = machine(2).disk().image();
    ASSERT_EQ(commit(1, {house_in(town(0))}), 200);
    for (const NodeId id : {1, 2}) node(id).crash(Crash::process);
    machine(2).disk().restore(image);
    world_.heal();
  }

  void expect_to_wait_for_node_1() {
    world_.run_for(15s);
    EXPECT_FALSE(try_search(3, town(0)));
    node(1).start();
    world_.run_for(15s);
    EXPECT_EQ(search(3, town(0)).read.answer.size(), history_.transactions.size());
  }

  World& world_ = stage_.world;
};

TEST_F(NarrowDisks, AnImageLacksOneCommit) {
  roll_back_behind_a_firewall();
  node(2).start();
  expect_to_wait_for_node_1();
}

TEST_F(NarrowDisks, AnImageStartsAndCrashes) {
  roll_back_behind_a_firewall();
  node(2).start();
  world_.run_for(2s);
  node(2).crash(Crash::process);
  node(2).start();
  expect_to_wait_for_node_1();
}

// Node 2 goes on from a copy on another machine. The first machine's disk still matches its note.
TEST_F(NarrowDisks, TheMachineThatANodeLeftIsStartedAgain) {
  node(2).crash(Crash::process);
  const SimDisk::Image image = machine(2).disk().image();
  const std::vector<char> note(machine(2).note().begin(), machine(2).note().end());
  machine(2).forget_note();
  node(2).start();
  world_.run_for(5s);
  node(3).crash(Crash::process);
  build_house(1);
  for (const NodeId id : {1, 2}) node(id).crash(Crash::process);
  machine(2).disk().restore(image);
  std::ranges::copy(note, machine(2).note().begin());
  for (const NodeId id : {2, 3}) node(id).start();
  expect_to_wait_for_node_1();
}

TEST_F(NarrowDisks, TwoReplacedDisksMeetASurvivorThatMissedACommit) {
  node(3).crash(Crash::power);
  build_house(1);
  for (const NodeId id : {1, 2}) {
    node(id).crash(Crash::power);
    node(id).replace_disks();
  }
  for (const NodeId id : {1, 2, 3}) node(id).start();
  world_.run_for(30s);
  EXPECT_FALSE(try_search(3, town(0)));
}

class NarrowDisksOfSix : public NarrowDisks {
 protected:
  NarrowDisksOfSix() : NarrowDisks(6) {}
};

// The images are from before the shard was born, so they hold neither it nor its tombstone. The node that
// returns reaches only those two.
TEST_F(NarrowDisksOfSix, FormerPartnersReturnWithImagesThatKnowNothingOfAShard) {
  constexpr check::Area kSuburb{8, 0, 12, 6};
  std::map<NodeId, SimDisk::Image> images;
  for (NodeId id = 1; id <= 6; ++id) images[id] = machine(id).disk().image();
  stage_.split_at(kSuburb.west, kSuburb.south);
  world_.run_for(2s);
  const std::vector<NodeId> former = stage_.cluster.shards(1).at(1).replicas;
  const NodeId absent = former[0];
  std::erase_if(images, [&](const auto& each) { return each.first != former[1] && each.first != former[2]; });
  std::vector<NodeId> others;
  for (NodeId id = 1; id <= 6; ++id) {
    if (std::ranges::count(former, id) == 0) others.push_back(id);
  }
  node(absent).crash(Crash::power);
  world_.run_for(3s);
  for (const NodeId id : former)
    ASSERT_EQ(stage_.ask(others[0], {"PUT", fmt::format("/cluster/nodes/{}/drain", id)}).status / 100, 2);
  world_.run_for(60s);
  build_house(others[0], kSuburb);
  for (const auto& [id, image] : images) {
    node(id).crash(Crash::power);
    machine(id).disk().restore(image);
    node(id).start();
    world_.run_for(20s);
  }
  for (const NodeId id : others) {
    world_.cut(absent, id);
    world_.cut(id, absent);
  }
  node(absent).start();
  const auto has_a_leader = [&] {
    bool led = false;
    node(absent).for_each_group([&](const Group& group) { led |= group.leader() != kNoHost; });
    return led;
  };
  EXPECT_FALSE(world_.run_until(has_a_leader, 10s)) << "a shard that has left these nodes was revived";
  try_search(absent, kSuburb);
  world_.heal();
  world_.run_for(10s);
  for (NodeId id = 1; id <= 6; ++id) EXPECT_EQ(search(id, kSuburb).read.answer.size(), 1);
}

// Every router knows a term that went with the two lost disks.
TEST_F(NarrowDisksOfSix, RoutesFollowASurvivorWhoseTermIsOlderThanTheirs) {
  const std::vector<ShardState> shards = stage_.cluster.shards(1);
  const auto apart = std::ranges::find_if(shards, [&](const ShardState& shard) {
    return shard.on_map && std::ranges::count_if(shard.replicas, [](NodeId id) { return id <= 3; }) <= 1;
  });
  ASSERT_NE(apart, shards.end());
  const check::Area area = town(static_cast<int32_t>(apart - shards.begin()));
  const auto [survivor, lost] = std::pair(apart->replicas[0], std::span(apart->replicas).subspan(1));
  build_house(survivor, area);
  world_.run_for(1s);
  node(survivor).crash(Crash::process);
  for (int round = 0; round < 6; ++round) {
    for (const NodeId id : lost) node(id).crash(Crash::process);
    for (const NodeId id : lost) node(id).start();
    world_.run_for(1500ms);
  }
  for (NodeId id = 1; id <= 6; ++id) try_search(id, area);
  for (const NodeId id : lost) {
    node(id).crash(Crash::power);
    node(id).replace_disks();
  }
  for (const NodeId id : apart->replicas) node(id).start();
  world_.run_for(3s);
  for (const NodeId id : lost)
    stage_.ask(id, check::post(fmt::format("/cluster/nodes/{}/trust-disk", id), R"({"acceptLoss":true})"));
  world_.run_for(5s);
  for (NodeId id = 1; id <= 6; ++id) EXPECT_EQ(search(id, area).read.answer.size(), 1);
}

// Every group moves from the first three nodes to three that their images know nothing of.
class NarrowDisksOfFormerMembers : public NarrowDisks {
 protected:
  NarrowDisksOfFormerMembers() {
    world_.run_for(2s);
    std::map<NodeId, SimNode::Image> images;
    for (const NodeId id : kFormer) images[id] = node(id).image();
    for (int added = 0; added < 3; ++added) stage_.cluster.add_node();
    world_.run_for(5s);
    for (const NodeId id : kFormer)
      EXPECT_EQ(stage_.ask(4, {"PUT", fmt::format("/cluster/nodes/{}/drain", id)}).status / 100, 2);
    world_.run_for(60s);
    build_house(4);
    for (const NodeId id : kFormer) {
      node(id).crash(Crash::power);
      node(id).restore(images[id]);
    }
    world_.run_for(1s);
  }

  static constexpr std::array<NodeId, 3> kFormer{1, 2, 3};
};

TEST_F(NarrowDisksOfFormerMembers, AreCalledBeforeTheyElectEachOther) {
  for (const NodeId id : kFormer) node(id).start();
  for (int round = 0; round < 10; ++round) {
    for (const NodeId id : kFormer) try_search(id, town(0));
    world_.run_for(500ms);
  }
  for (const NodeId id : kFormer) EXPECT_EQ(search(id, town(0)).read.answer.size(), 1);
}

TEST_F(NarrowDisksOfFormerMembers, ThatWentOnBehindAPartitionStopOnceTheyAreCalled) {
  for (const NodeId id : kFormer) {
    for (NodeId other = 4; other <= 6; ++other) world_.cut(other, id);
    node(id).shunned = true;
    node(id).start();
  }
  world_.run_for(10s);
  world_.heal();
  world_.run_for(10s);
  EXPECT_TRUE(std::ranges::any_of(kFormer, [&](NodeId id) { return node(id).diverged(); }));
  for (const NodeId id : kFormer) node(id).shunned = false;
  for (const NodeId id : kFormer) try_search(id, town(0));
  for (NodeId id = 4; id <= 6; ++id) EXPECT_EQ(search(id, town(0)).read.answer.size(), 1);
}

class NarrowDisksOfOne : public NarrowDisks {
 protected:
  NarrowDisksOfOne() : NarrowDisks(1) {}
};

TEST_F(NarrowDisksOfOne, AnImageFromBeforeTheClusterGrew) {
  const SimDisk::Image image = machine(1).disk().image();
  for (int added = 0; added < 2; ++added) stage_.cluster.add_node();
  world_.run_for(30s);
  build_house(2);
  node(1).crash(Crash::process);
  machine(1).disk().restore(image);
  world_.isolate(1);
  node(1).start();
  world_.run_for(10s);
  EXPECT_FALSE(try_search(1, town(0)));
  world_.heal();
  world_.run_for(15s);
  EXPECT_EQ(search(1, town(0)).read.answer.size(), 1);
}

// Node 1 is down, and its whole machine is back in its days alone.
class NarrowDisksOfAFounder : public NarrowDisksOfOne {
 protected:
  NarrowDisksOfAFounder() {
    const SimNode::Image image = node(1).image();
    for (int added = 0; added < 3; ++added) stage_.cluster.add_node();
    world_.run_for(5s);
    EXPECT_EQ(stage_.ask(2, {"PUT", "/cluster/nodes/4/drain"}).status / 100, 2);
    world_.run_for(30s);
    build_house(2);
    world_.run_for(1s);
    node(1).crash(Crash::power);
    later_cache_ = machine(1).disk().image().at(kCache);
    node(1).restore(image);
  }

  int overrule() {
    return stage_.ask(1, check::post("/cluster/nodes/1/trust-disk", R"({"acceptLoss":true})")).status;
  }
  void expect_the_house() {
    world_.heal();
    world_.run_for(20s);
    for (const NodeId id : {2, 3, 4}) EXPECT_EQ(search(id, town(0)).read.answer.size(), 1);
  }

  static constexpr const char* kCache = "catalog.view";
  SimDisk::Image::mapped_type later_cache_;
};

// A wide search asks every host for the time, and this one knows of no other.
TEST_F(NarrowDisksOfAFounder, DoesNotTakeItsOwnClockForThePresent) {
  node(1).brief({.seeds = node(1).image().briefing.seeds, .has_grown = true});
  machine(1).wall_clock_error = -20s;
  world_.isolate(1);
  node(1).start();
  world_.after(1s, [&] { world_.heal(); });
  const Answered found = stage_.ask(1, check::get(check::items_target({}, 100)));
  ASSERT_EQ(found.status, 200) << found.body;
  EXPECT_EQ(found.document.features.size(), 1);
}

// As after damage to its log alone.
TEST_F(NarrowDisksOfAFounder, AnOverrideIsRefusedIfItsCacheShowsTheGrowth) {
  SimDisk::Image image = machine(1).disk().image();
  image[kCache] = later_cache_;
  machine(1).disk().restore(image);
  world_.isolate(1);
  node(1).start();
  EXPECT_EQ(overrule(), 409);
  world_.run_for(10s);
  expect_the_house();
  EXPECT_EQ(search(1, town(0)).read.answer.size(), 1);
}

TEST_F(NarrowDisksOfAFounder, AnOverrideWaitsForTheFirstCalls) {
  world_.isolate(1);
  node(1).start();
  world_.after(1200ms, [&] { world_.heal(); });
  overrule();
  world_.run_for(500ms);
  try_search(1, town(0));
  expect_the_house();
  EXPECT_EQ(search(1, town(0)).read.answer.size(), 1);
}

TEST_F(NarrowDisksOfAFounder, AnOverrideIsRefusedIfItsMarkShowsTheGrowth) {
  node(1).brief({.seeds = node(1).image().briefing.seeds, .has_grown = true});
  world_.isolate(1);
  node(1).start();
  EXPECT_EQ(overrule(), 409);
  expect_the_house();
  EXPECT_EQ(search(1, town(0)).read.answer.size(), 1);
}

TEST_F(NarrowDisksOfAFounder, AnOverrideInIgnoranceReplacesNoSoundCopy) {
  world_.isolate(1);
  node(1).start();
  ASSERT_EQ(overrule(), 200);
  world_.run_for(5s);
  expect_the_house();
  EXPECT_TRUE(node(1).diverged());
}

TEST_F(NarrowDisksOfAFounder, AnOverrideIsObeyedOnceNoLaterCopyIsLeft) {
  for (const NodeId id : {2, 3}) node(id).crash(Crash::power);
  node(1).brief({.seeds = node(1).image().briefing.seeds, .awaits_peers = true});
  node(1).start();
  world_.run_for(10s);
  EXPECT_EQ(overrule(), 409);
  for (const NodeId id : {2, 3}) {
    node(id).replace_disks();
    stage_.cluster.introduce(id);
    node(id).start();
  }
  world_.run_for(10s);
  EXPECT_EQ(overrule(), 200);
  world_.run_for(30s);
  for (NodeId id = 1; id <= 4; ++id) EXPECT_EQ(stage_.search(id, town(0)).status, 200) << id;
}

// In some of these, the joiner's first thread never shares a group with the founder.
TEST(AShrunkCluster, ReturnsFromARebootWhicheverThreadsHaveMetTheFounder) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    World world(seed);
    Cluster cluster(world, {.nodes = 1, .lanes = 2});
    world.run_for(3s);
    ASSERT_EQ(cluster.call(1, check::post("/collections", R"({"id":"c"})"))->status, 201);
    SimNode& joiner = cluster.add_node();
    world.run_for(2s);
    ASSERT_EQ(cluster.call(2, {"PUT", "/cluster/nodes/1/drain"})->status / 100, 2);
    while (cluster.call(2, {"DELETE", "/cluster/nodes/1"})->status != 204) {
      ASSERT_LT(world.now(), 1min);
      world.run_for(200ms);
    }
    cluster.node(1).crash(Crash::power);
    world.run_for(10s);
    joiner.crash(Crash::power);
    joiner.brief({.seeds = joiner.image().briefing.seeds,
                  .awaits_peers = true,
                  .awaited_urls = {"http://node1.test:7400"}});
    joiner.start();
    world.run_for(5s);
    EXPECT_EQ(cluster.call(2, check::get("/collections/c/items"))->status, 200);
  }
}

}  // namespace
}  // namespace varde::sim
