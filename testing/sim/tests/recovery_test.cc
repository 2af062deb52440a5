// Coming back from the loss of a majority of disks, and from lost touch. See docs/operating/operations.md.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <simdjson.h>

#include "check/timeline.h"
#include "replication/restart/overrides.h"
#include "replication/restart/successors.h"
#include "shard/protocol/copies.h"
#include "sim/backup.h"
#include "sim/rolling_upgrade.h"
#include "sim/stage.h"
#include "sim/torn_commits.h"

namespace varde::sim {
namespace {

using testing::HasSubstr;

class Recovery : public testing::Test {
 protected:
  explicit Recovery(ClusterOptions options, uint64_t seed = 1) : stage_(options, seed) {}

  SimNode& node(NodeId id) { return stage_.cluster.node(id); }
  void drain(NodeId id, const char* method = "PUT") {
    ASSERT_EQ(stage_.ask(4, {method, fmt::format("/cluster/nodes/{}/drain", id)}).status, 204);
    world_.run_for(10s);
  }
  void build_in_every_town() {
    for (int32_t index = 0; index < kTowns; ++index)
      ASSERT_EQ(stage_.commit(4, {house_in(town(index))}).status, 200);
    world_.run_for(2s);
  }
  void lose_disks(const std::vector<NodeId>& lost) {
    for (const NodeId id : lost) {
      node(id).crash(Crash::power);
      node(id).replace_disks();
    }
  }
  int overrule(NodeId id) {
    const std::string path = fmt::format("/cluster/nodes/{}/trust-disk", id);
    return stage_.ask(asked_.value_or(id), check::post(path, R"({"acceptLoss":true})")).status;
  }
  void start_and_overrule(const std::vector<NodeId>& nodes) {
    for (const NodeId id : nodes) node(id).start();
    world_.run_for(10s);
    for (int round = 0; round < 4; ++round) {
      for (const NodeId id : nodes) EXPECT_EQ(overrule(id), 200);
      world_.run_for(3s);
    }
    world_.run_for(10s);
  }
  // Nodes must answer until the override has been decided, and may fail from then on.
  void overrule_and_at_once(NodeId id, const std::function<void()>& fault) {
    bool struck = false;
    world_.watch = [&](HostId /*from*/, HostId /*to*/, BytesView message) {
      if (Decoder(message).read<FrameHead>().verb == replica::GiveMandates::kVerb &&
          !std::exchange(struck, true))
        world_.after(0ns, fault);
    };
    EXPECT_EQ(overrule(id), 200);
    world_.watch = nullptr;
    EXPECT_TRUE(struck);
    world_.run_for(22s);
  }
  void expect_houses(size_t count) {
    for (NodeId id = 1; id <= stage_.cluster.nodes(); ++id) {
      const Answered found = stage_.search(id, kValley);
      ASSERT_EQ(found.status, 200) << found.body;
      EXPECT_EQ(found.document.features.size(), count) << "at node " << id;
    }
  }
  std::vector<std::string> lost_areas() {
    simdjson::dom::parser parser;
    std::vector<std::string> ids;
    for (const auto area : parser.parse(stage_.ask(1, check::get("/cluster")).body)["lostAreas"])
      ids.emplace_back(std::string_view(area["id"]));
    return ids;
  }
  std::set<NodeId> nodes_with_copies_aside() {
    simdjson::dom::parser parser;
    std::set<NodeId> ids;
    for (const auto each : parser.parse(stage_.ask(1, check::get("/cluster")).body)["nodes"]) {
      if (simdjson::minify(each).find(replica::kHasSetAside) != std::string::npos)
        ids.insert(static_cast<NodeId>(uint64_t(each["id"])));
    }
    return ids;
  }
  void accept_losses() {
    for (int round = 0; round < 2; ++round) {
      for (const std::string& id : lost_areas()) {
        EXPECT_EQ(stage_.ask(1, {"DELETE", "/cluster/lost-areas/" + id}).status, 204);
        world_.run_for(10s);
      }
    }
  }
  void upgrade(NodeId id) {
    if (node(id).up()) node(id).crash(Crash::process);
    node(id).install(kNewRelease);
    node(id).start();
    world_.run_for(10s);
  }
  bool is_named_as_lost(Key key) {
    simdjson::dom::parser parser;
    const std::string digits = fmt::format("{:016x}", key);
    for (const auto shard : parser.parse(stage_.ask(1, check::get("/cluster")).body)["shards"]) {
      if (!shard["lost"].is_array()) continue;
      for (const auto area : shard["lost"]) {
        if (std::string_view(area["keys"].at(0)) <= digits && digits < std::string_view(area["keys"].at(1)))
          return true;
      }
    }
    return false;
  }
  int create(NodeId at, std::string_view name) {
    return stage_.ask(at, check::post("/collections", fmt::format(R"({{"id":"{}"}})", name))).status;
  }
  int add_point(NodeId at, std::string_view name) {
    constexpr auto kPoint =
        R"({"type":"Feature","geometry":{"type":"Point","coordinates":[1,1]},"properties":{}})";
    return stage_.ask(at, check::post(fmt::format("/collections/{}/items", name), kPoint)).status;
  }
  void rebase(NodeId at, const std::string& workspace) {
    const Answered listed = stage_.ask(at, check::get(workspace + "/conflicts"));
    ASSERT_EQ(listed.status, 200) << listed.body;
    const std::string answer = fmt::format(R"({{"upTo":"{}","others":"mine"}})", listed.document.up_to);
    const Answered rebased = stage_.ask(at, check::post(workspace + "/rebase", answer));
    ASSERT_EQ(rebased.status, 200) << rebased.body;
  }
  std::string count(NodeId at, std::string_view name) {
    return stage_.ask(at, check::get(fmt::format("/collections/{}/count", name))).body;
  }

  Stage stage_;
  World& world_ = stage_.world;
  std::optional<NodeId> asked_;  // For overrides. Only a node of an old release gives one beside such nodes.
};

// Nodes 1 to 3 hold everything, and node 4 only remembers.
class RecoveryOfThree : public Recovery {
 protected:
  explicit RecoveryOfThree(Release release = {.format = kFormat})
      : Recovery({.nodes = 4, .settings = {.repair_after = 24h}, .release = std::move(release)}) {
    drain(4);
    build_in_every_town();
  }
  // Only the cache of node 4 will have them.
  void lose_the_lakes() {
    node(1).crash(Crash::process);
    ASSERT_EQ(create(4, "lakes"), 201);
    world_.run_for(2s);
    lose_disks({2, 3});
  }
  // Node 4 is replaced too, and is then left down, with its own folder again.
  void overrule_without_the_lakes() {
    const SimNode::Image folder = node(4).image();
    lose_disks({4});
    start_and_overrule({1, 2, 3, 4});
    node(4).crash(Crash::power);
    node(4).restore(folder);
  }
  void expect_one_map(const char* of_the_lakes) {
    ASSERT_EQ(add_point(1, "rivers"), 201);
    stage_.cluster.add_node();  // It has no cache, and so shows the catalogue's own state.
    world_.run_for(5s);
    for (NodeId id = 1; id <= 5; ++id) {
      EXPECT_THAT(count(id, "lakes"), HasSubstr(of_the_lakes)) << id;
      EXPECT_THAT(count(id, "rivers"), HasSubstr(R"("count":1)")) << id;
    }
  }
  // Returns the path of the workspace, whose end the survivor has missed.
  std::string override_after_a_discard() {
    std::string workspace = stage_.open_workspace();
    world_.run_for(2s);
    node(1).crash(Crash::process);
    world_.run_for(2s);
    EXPECT_EQ(stage_.ask(2, {"DELETE", workspace}).status, 204);
    world_.run_for(6min);
    lose_disks({2, 3});
    start_and_overrule({1, 2, 3});
    return workspace;
  }
  // No request moves just one shard.
  void move_alone(GroupId shard, const std::vector<HostId>& voters) {
    for (const NodeId id : {2, 3}) {
      node(id).for_each_group([&](const Group& group) {
        if (group.id() == shard && group.leader() == host_id(id, 0))
          std::ignore = const_cast<Group&>(group).reconfigure(voters);
      });
    }
  }
  bool await_vote_of_node_4(GroupId shard) {
    const auto has_moved = [&] {
      bool moved = false;
      node(4).for_each_group([&](const Group& group) {
        moved |= group.id() == shard && group.members().votes(host_id(4, 0)) && !group.members().changing();
      });
      return moved;
    };
    return world_.run_until(has_moved, 10s);
  }
  void await_merges() {
    const size_t shards = stage_.cluster.shards(4).size();
    world_.run_for(10min);
    ASSERT_LT(stage_.cluster.shards(4).size(), shards);
  }
};

TEST_F(RecoveryOfThree, ADrainedNodeIsNotRemovedWhileItCouldStandInForADeadOne) {
  node(3).crash(Crash::process);
  world_.run_for(10s);
  EXPECT_THAT(stage_.ask(1, {"DELETE", "/cluster/nodes/4"}).body, HasSubstr("node 3 is down"));
  node(3).start();
  world_.run_for(10s);
  EXPECT_EQ(stage_.ask(1, {"DELETE", "/cluster/nodes/4"}).status, 204);
}

TEST_F(RecoveryOfThree, AnOverrideMustAcceptTheLoss) {
  for (const char* body : {"", "{}", R"({"acceptLoss":false})"}) {
    const Answered refused = stage_.ask(1, check::post("/cluster/nodes/1/trust-disk", body));
    EXPECT_EQ(refused.status, 400);
    EXPECT_THAT(refused.body, HasSubstr("acceptLoss"));
  }
}

TEST_F(RecoveryOfThree, TheCatalogueKeepsWhatOnlyACacheHas) {
  node(1).crash(Crash::process);
  ASSERT_EQ(create(4, "lakes"), 201);
  world_.run_for(2s);
  lose_disks({2, 3});
  start_and_overrule({1, 2, 3});
  ASSERT_EQ(create(1, "rivers"), 201);
  ASSERT_EQ(add_point(1, "rivers"), 201);
  stage_.cluster.add_node();
  world_.run_for(5s);
  for (NodeId id = 1; id <= 5; ++id) {
    EXPECT_THAT(count(id, "lakes"), HasSubstr(R"("count":0)")) << id;
    EXPECT_THAT(count(id, "rivers"), HasSubstr(R"("count":1)")) << id;
  }
}

TEST_F(RecoveryOfThree, ACacheThatWasAwayGivesUpTheLostCommands) {
  node(1).crash(Crash::process);
  ASSERT_EQ(create(4, "lakes"), 201);
  world_.run_for(2s);
  node(4).crash(Crash::process);
  lose_disks({2, 3});
  overrule_without_the_lakes();
  ASSERT_EQ(create(1, "rivers"), 201);
  ASSERT_EQ(add_point(1, "rivers"), 201);
  node(4).start();
  EXPECT_GE(add_point(4, "lakes"), 400);
  world_.run_for(5s);
  for (NodeId id = 1; id <= 4; ++id) {
    EXPECT_THAT(count(id, "lakes"), HasSubstr("not-found")) << id;
    EXPECT_THAT(count(id, "rivers"), HasSubstr(R"("count":1)")) << id;
  }
}

// The empty nodes make the children again from their parents' logs, as they were at their birth.
class RecoveryAfterSplits : public Recovery, public testing::WithParamInterface<int> {
 protected:
  RecoveryAfterSplits() : Recovery({.nodes = 4, .settings = {.repair_after = 24h}}, GetParam()) {}
};

TEST_P(RecoveryAfterSplits, EmptyNodesDoNotOutvoteTheSurvivor) {
  drain(4);
  build_in_every_town();
  node(1).crash(Crash::power);
  lose_disks({2, 3});
  start_and_overrule({2, 3, 1});
  expect_houses(kTowns);
}

// Node 4 restarts, and no client calls it, so its replicas are all that tells of the splits.
TEST_P(RecoveryAfterSplits, ASurvivorLeavesItsKeysToChildrenThatLiveElsewhere) {
  drain(4);
  std::set<GroupId> older;
  for (const ShardState& shard : stage_.cluster.shards(1)) older.insert(shard.id);
  node(1).crash(Crash::process);
  for (int32_t x = 0; x < 16 * kTowns; x += 4)
    ASSERT_EQ(stage_.ask(2, split_request({key_at({x + 3, 3})})).status, 204);
  ASSERT_EQ(stage_.ask(2, {"DELETE", "/cluster/nodes/4/drain"}).status, 204);
  ASSERT_EQ(stage_.ask(2, {"PUT", "/cluster/nodes/1/drain"}).status, 204);
  std::set<GroupId> children;  // The first to have moved.
  for (int step = 0; step < 2000 && children.empty(); ++step) {
    world_.run_for(5ms);
    for (const ShardState& shard : stage_.cluster.shards(2)) {
      if (!older.contains(shard.id) && std::ranges::count(shard.replicas, 1) == 0) children.insert(shard.id);
    }
  }
  ASSERT_FALSE(children.empty());
  node(4).crash(Crash::process);
  lose_disks({2, 3});
  start_and_overrule({1, 2, 3, 4});
  for (const ShardState& shard : stage_.cluster.shards(1)) children.erase(shard.id);
  EXPECT_THAT(children, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RecoveryAfterSplits, testing::Range(1, 11));

// Two empty nodes are a majority of the members that node 1 knows of, and of those that node 4 does.
TEST_F(RecoveryOfThree, ASurvivorThatMissedAMoveDefersToALaterOne) {
  node(1).crash(Crash::process);
  drain(4, "DELETE");
  drain(1);
  build_in_every_town();
  lose_disks({2, 3});
  start_and_overrule({1, 2, 3});
  expect_houses(size_t{2} * kTowns);
}

// The new leader waits for the paused node's cache, and so has logged nothing when they stop.
TEST_F(RecoveryOfThree, AnOverrideOutlastsTheProcessesThatGotIt) {
  lose_the_lakes();
  for (const NodeId id : {1, 2, 3}) node(id).start();
  world_.run_for(10s);
  ASSERT_EQ(overrule(1), 200);
  node(4).pause(true);
  for (const NodeId id : {2, 3}) ASSERT_EQ(overrule(id), 200);
  world_.run_for(1800ms);
  for (const NodeId id : {1, 2, 3}) node(id).crash(Crash::process);
  node(4).pause(false);
  for (const NodeId id : {1, 2, 3}) node(id).start();
  world_.run_for(20s);
  ASSERT_EQ(create(1, "rivers"), 201);
  expect_one_map(R"("count":0)");
}

class RecoveryInAnUpgrade : public RecoveryOfThree {
 protected:
  RecoveryInAnUpgrade() : RecoveryOfThree(kOldRelease) {
    lose_the_lakes();
    for (const NodeId id : {1, 2, 3}) node(id).install(kNewRelease);
  }
};

TEST_F(RecoveryInAnUpgrade, TheCatalogueKeepsWhatOnlyTheCacheOfAnOldNodeHas) {
  asked_ = 4;
  start_and_overrule({1, 2, 3});
  ASSERT_EQ(create(1, "rivers"), 201);
  expect_one_map(R"("count":0)");
}

TEST_F(RecoveryInAnUpgrade, TheCacheOfAnOldNodeThatWasAwayIsReplaced) {
  asked_ = 4;
  node(4).crash(Crash::process);
  overrule_without_the_lakes();
  ASSERT_EQ(create(1, "rivers"), 201);
  node(4).start();
  world_.run_for(10s);
  expect_one_map("not-found");
}

class RecoveryOfAnOldFolder : public RecoveryOfThree {
 protected:
  RecoveryOfAnOldFolder() : RecoveryOfThree(kSecondRelease) {}
};

TEST_F(RecoveryOfAnOldFolder, TakesAnOverrideOnceEveryNodeRunsThisRelease) {
  lose_the_lakes();
  for (const NodeId id : {1, 2, 3}) upgrade(id);
  EXPECT_EQ(overrule(1), 409);
  upgrade(4);
  start_and_overrule({1, 2, 3});
  expect_houses(kTowns);
  ASSERT_EQ(create(1, "rivers"), 201);
  expect_one_map(R"("count":0)");
}

TEST_F(RecoveryOfThree, ASurvivorThatMissedSplitsServesAllItsKeys) {
  node(1).crash(Crash::process);
  for (const int32_t x : {0, 32})
    ASSERT_EQ(stage_.ask(4, split_request({key_at({x + 3, 3}), key_at({x + 8, 0})})).status, 204);
  world_.run_for(2s);
  lose_disks({2, 3});
  start_and_overrule({1, 2, 3});
  expect_houses(kTowns);
  build_in_every_town();
  expect_houses(size_t{2} * kTowns);
}

TEST_F(RecoveryOfThree, ASurvivorMaySplitWhereOnlyOneNodeRemembersALostSplit) {
  const HttpRequest split = split_request({key_at({3, 3})});
  node(1).crash(Crash::process);
  ASSERT_EQ(stage_.ask(2, split).status, 204);
  world_.run_for(2s);
  lose_disks({2, 3});
  world_.isolate(4);
  for (const NodeId id : {1, 2, 3}) node(id).start();
  world_.run_for(10s);
  world_.heal();
  overrule_and_at_once(1, [&] { node(4).pause(true); });
  ASSERT_EQ(stage_.ask(1, split).status, 204);
  node(4).pause(false);
  world_.run_for(2s);
  expect_houses(kTowns);
  // One of these led the lost shard, and may happen to lead the new one.
  for (const NodeId id : {2, 3}) {
    node(id).crash(Crash::process);
    world_.run_for(3s);
    EXPECT_EQ(stage_.search(4, kValley).document.features.size(), kTowns) << "without node " << id;
    node(id).start();
    world_.run_for(10s);
  }
}

TEST_F(RecoveryOfThree, ASurvivorThatMissedAMoveNeedsNoReboot) {
  stage_.cluster.add_node();
  world_.run_for(5s);
  drain(5);
  ASSERT_EQ(stage_.ask(4, {"DELETE", "/cluster/nodes/5/drain"}).status, 204);
  ASSERT_EQ(stage_.ask(4, {"PUT", "/cluster/nodes/2/drain"}).status, 204);
  node(1).crash(Crash::process);
  world_.run_for(20s);
  node(1).start();
  lose_disks({2, 3, 5});
  world_.run_for(10s);
  for (const NodeId id : {2, 3, 5}) node(id).start();
  world_.run_for(10s);
  for (int round = 0; round < 4; ++round) {
    for (const NodeId id : {1, 2, 3, 5})
      stage_.ask(id, check::post(fmt::format("/cluster/nodes/{}/trust-disk", id), R"({"acceptLoss":true})"));
    world_.run_for(3s);
  }
  world_.run_for(10s);
  expect_houses(kTowns);
}

TEST_F(RecoveryOfThree, ASurvivorThatMissedMergesKeepsItsShards) {
  node(1).crash(Crash::process);
  await_merges();
  lose_disks({2, 3});
  start_and_overrule({1, 2, 3});
  expect_houses(kTowns);
  build_in_every_town();
  expect_houses(size_t{2} * kTowns);
}

// A merge needs only two nodes, and reaches the third later.
class MergeOfThree : public RecoveryOfThree, public testing::WithParamInterface<NodeId> {};
INSTANTIATE_TEST_SUITE_P(Survivors, MergeOfThree, testing::Values(1, 2, 3));

TEST_P(MergeOfThree, LeavesEveryKeyOnARunningSurvivor) {
  const auto replicas = [&] {
    size_t held = 0;
    node(GetParam()).for_each_group([&](const Group& /*group*/) { ++held; });
    return held;
  };
  const size_t before = replicas();
  for (const Duration end = world_.now() + 10min; replicas() == before; world_.run_for(500us))
    ASSERT_LT(world_.now(), end);
  std::vector<NodeId> others{1, 2, 3};
  std::erase(others, GetParam());
  lose_disks(others);
  start_and_overrule(others);
  expect_houses(kTowns);
}

// The survivor's leftover of the parent is the child's only copy.
TEST_F(RecoveryOfThree, ServesAChildWhoseParentHasMovedOffTheSurvivor) {
  ASSERT_EQ(stage_.commit(4, {house_in({5, 5, 5, 5})}).status, 200);
  world_.run_for(2s);
  node(1).crash(Crash::process);
  ASSERT_EQ(stage_.commit(4, {house_in({1, 1, 1, 1})}).status, 200);  // The parent's later copy has it.
  const GroupId parent = stage_.shard_of(0, 2).id;
  ASSERT_EQ(stage_.ask(2, split_request({key_at({3, 3})})).status, 204);
  world_.run_for(2s);
  const GroupId child = stage_.cluster.shards(2).at(1).id;
  ASSERT_EQ(stage_.ask(2, {"DELETE", "/cluster/nodes/4/drain"}).status, 204);
  move_alone(parent, {host_id(2, 0), host_id(3, 0), host_id(4, 0)});
  std::set<GroupId> moved;
  for (const Duration end = world_.now() + 1min; !moved.contains(parent); world_.run_for(100us)) {
    ASSERT_LT(world_.now(), end);
    node(4).for_each_group([&](const Group& group) {
      if (group.members().votes(host_id(4, 0))) moved.insert(group.id());
    });
  }
  ASSERT_FALSE(moved.contains(child));
  lose_disks({2, 3});
  start_and_overrule({1, 2, 3, 4});
  expect_houses(kTowns + 2);
}

// The parent needs no override, and dismisses the survivor before any is given.
TEST_F(RecoveryOfThree, ServesAChildWhoseParentHasAMajorityElsewhere) {
  stage_.cluster.add_node();
  world_.run_for(5s);
  drain(5);
  ASSERT_EQ(stage_.commit(4, {house_in({5, 5, 5, 5})}).status, 200);
  world_.run_for(2s);
  node(1).crash(Crash::process);
  ASSERT_EQ(stage_.commit(4, {house_in({1, 1, 1, 1})}).status, 200);
  world_.run_for(2s);
  const GroupId parent = stage_.shard_of(0, 2).id;
  ASSERT_EQ(stage_.ask(2, split_request({key_at({3, 3})})).status, 204);
  world_.run_for(2s);
  move_alone(parent, {host_id(stage_.shard_of(0, 2).leader, 0), host_id(4, 0), host_id(5, 0)});
  ASSERT_TRUE(await_vote_of_node_4(parent));
  lose_disks({2, 3});
  start_and_overrule({1, 2, 3, 4, 5});
  expect_houses(kTowns + 2);
}

// Only the lost disks knew of node 5, so nothing waits for it.
TEST_F(RecoveryOfThree, KeepsAndNamesTheCopiesOfANodeThatNoSurvivorKnewOf) {
  for (const NodeId id : {1, 4}) node(id).crash(Crash::process);
  stage_.cluster.add_node();
  world_.run_for(10s);
  ASSERT_EQ(stage_.ask(2, {"PUT", "/cluster/nodes/1/drain"}).status, 204);
  world_.run_for(20s);
  ASSERT_THAT(stage_.shard_of(0, 2).replicas, testing::Contains(5));
  ASSERT_EQ(stage_.commit(2, {house_in(town(0))}).status, 200);
  world_.run_for(2s);
  std::vector<GroupId> held;
  node(5).for_each_group([&](const Group& group) { held.push_back(group.id()); });
  node(5).crash(Crash::process);
  lose_disks({2, 3});
  start_and_overrule({1, 2, 3, 4});
  for (int life = 0; life < 2; ++life) {
    upgrade(5);  // Only starts it.
    world_.run_for(30s);
    EXPECT_EQ(nodes_with_copies_aside(), std::set<NodeId>{5});
    EXPECT_THAT(stage_.ask(1, check::get("/cluster")).body,
                testing::AllOf(HasSubstr("that an override gave up"),
                               HasSubstr(fmt::format("and {} more", held.size() - 3))));
  }
  expect_houses(kTowns);
}

// A majority of the last copy's own members can never vote again.
TEST_F(RecoveryOfThree, ServesALastCopyWhoseFellowsWereRemoved) {
  for (int added = 0; added < 2; ++added) stage_.cluster.add_node();
  node(1).crash(Crash::process);
  drain(4, "DELETE");
  for (const NodeId id : {2, 3}) {
    drain(id);
    world_.run_for(20s);
    ASSERT_EQ(stage_.ask(4, {"DELETE", fmt::format("/cluster/nodes/{}", id)}).status, 204);
  }
  std::vector<NodeId> lost = stage_.shard_of(0, 4).replicas;
  ASSERT_EQ(std::erase(lost, 1), 1);
  lose_disks(lost);
  lost.push_back(1);
  start_and_overrule(lost);
  const Answered found = stage_.search(4, kValley);
  ASSERT_EQ(found.status, 200) << found.body;
  EXPECT_THAT(found.document.features, testing::SizeIs(kTowns));
}

// The drained nodes have tombstones, and so can never vote for the survivor's copy.
TEST_F(RecoveryOfThree, RevivesACatalogueWhoseOtherReplicasMovedAndWereLost) {
  for (int added = 0; added < 2; ++added) stage_.cluster.add_node();
  node(1).crash(Crash::process);
  drain(4, "DELETE");
  for (const NodeId id : {2, 3}) drain(id);
  world_.run_for(30s);
  std::vector<NodeId> lost;
  for (const NodeId id : {4, 5, 6}) {
    node(id).for_each_group([&](const Group& group) {
      if (group.id() == kCatalogGroup) lost.push_back(id);
    });
  }
  ASSERT_THAT(lost, testing::SizeIs(2));
  lose_disks(lost);
  start_and_overrule({1, lost[0], lost[1]});
  EXPECT_EQ(create(4, "lakes"), 201);
  expect_houses(kTowns);
}

// The parent keeps a majority with the survivor, which is too far behind to replay the split.
TEST_F(RecoveryOfThree, ServesAChildWhoseParentsSnapshotReachesTheSurvivor) {
  stage_.cluster.add_node();
  world_.run_for(5s);
  drain(5);
  ASSERT_EQ(stage_.commit(4, {house_in({5, 5, 5, 5})}).status, 200);
  world_.run_for(2s);
  node(1).crash(Crash::process);
  world_.run_for(2s);
  const GroupId parent = stage_.shard_of(0, 2).id;
  ASSERT_EQ(stage_.ask(2, split_request({key_at({3, 3})})).status, 204);
  world_.run_for(2s);
  move_alone(parent, {host_id(4, 0), host_id(5, 0), host_id(1, 0)});
  ASSERT_TRUE(await_vote_of_node_4(parent));
  lose_disks({2, 3});
  for (const NodeId id : {1, 2, 3}) node(id).start();
  world_.run_for(10s);
  upgrade(1);  // Only restarts it.
  EXPECT_EQ(nodes_with_copies_aside(), std::set<NodeId>{1});
  start_and_overrule({1, 2, 3, 4, 5});
  EXPECT_THAT(lost_areas(), testing::IsEmpty());
  expect_houses(kTowns + 1);
  EXPECT_THAT(nodes_with_copies_aside(), testing::IsEmpty());
}

// The tombstones that would have told it went with the disks, which were replaced one at a time.
TEST_F(RecoveryOfThree, ALeftoverReplicaGoesOnceItsHeirVouchesForItsKeys) {
  node(1).crash(Crash::process);
  await_merges();
  drain(4, "DELETE");
  drain(1);
  for (const NodeId id : {2, 3}) {
    lose_disks({id});
    node(id).start();
    world_.run_for(20s);
  }
  node(1).start();
  world_.run_for(20s);
  EXPECT_EQ(node(1).replicas(), 0);
  expect_houses(kTowns);
}

TEST_F(RecoveryOfThree, AWorkspaceThatReturnsWithoutItsBaseIsDiscardedAgain) {
  const std::string workspace = override_after_a_discard();
  world_.run_for(30s);
  EXPECT_EQ(stage_.ask(1, check::get(workspace)).status, 404);
  EXPECT_TRUE(stage_.cluster.run(take_backup(stage_.cluster)).value());
}

// The survivor has missed only the workspace's end, and no clean-up has passed its base yet.
TEST_F(RecoveryOfThree, AWorkspaceThatReturnsWithoutItsPinKeepsItsEdits) {
  const std::string workspace = stage_.open_workspace();
  const Bytes insert = check::transaction_body({}, {house_in(town(0))});
  ASSERT_EQ(stage_.ask(1, check::post(workspace + "/transactions", insert)).status, 200);
  world_.run_for(2s);
  node(1).crash(Crash::process);
  world_.run_for(2s);
  ASSERT_EQ(stage_.ask(2, {"DELETE", workspace}).status, 204);
  world_.run_for(2s);
  lose_disks({2, 3});
  start_and_overrule({1, 2, 3});
  world_.run_for(15min);
  ASSERT_EQ(stage_.ask(1, {"POST", workspace + "/commit"}).status, 200);
  expect_houses(kTowns + 1);
}

// The survivor has some commits finished in one shard, prepared in a second, and unknown in a third.
class MidCommit : public RecoveryOfThree {
 public:
  // Whether the shards were left disagreeing on a commit.
  bool leaves_every_town_writable(int moment) {
    const TornCommitWatch torn;
    const auto commit_rivers = [&]() -> Task<> {
      for (;;)
        std::ignore = co_await stage_.cluster.send(
            3, check::post("/transactions", check::transaction_body({}, {river()})), 1s);
    };
    std::optional<Scope> clients(std::in_place);
    for (int count = 0; count < 4; ++count) clients->spawn(commit_rivers());
    world_.cut(3, 1);
    world_.run_for(300ms + moment * 20ms);
    clients.reset();
    world_.heal();
    node(1).crash(Crash::process);
    lose_disks({2, 3});
    start_and_overrule({1, 2, 3});
    for (int32_t index = 0; index < kTowns; ++index)
      EXPECT_LT(stage_.time_until_writable(1, town(index)), 1s);
    return torn.count() > 0;
  }

 private:
  void TestBody() override {}
};

// Only some moments tear a commit, and which ones changes with the schedule.
TEST(RecoveryMidCommit, LeavesEveryTownWritable) {
  for (int moment = 0, torn = 0; moment < 5 || torn < 2; ++moment) {
    ASSERT_LT(moment, 60) << "no moment tears a commit";
    SCOPED_TRACE(moment);
    torn += MidCommit().leaves_every_town_writable(moment) ? 1 : 0;
  }
}

class RecoveryOfSeven : public Recovery, public testing::WithParamInterface<int> {
 protected:
  RecoveryOfSeven() : Recovery({.nodes = 7, .settings = {.repair_after = 24h}}, GetParam()) {}
};

TEST_P(RecoveryOfSeven, EveryKeyIsServedWithWhatTheSurvivorHeld) {
  build_in_every_town();
  const std::vector<ShardState> shards = stage_.cluster.shards(1);
  const std::vector<NodeId> team = shards.at(GetParam() % kTowns).replicas;
  const NodeId survivor = team[0];
  node(survivor).crash(Crash::process);
  world_.run_for(5s);
  const Duration wait = 10s * (GetParam() / kTowns * 3);
  world_.run_for(wait);
  for (int32_t index = 0; index < kTowns; ++index) {
    const Key key = key_at({town(index).west + 3, 3});
    while (stage_.ask(team[1], split_request({key})).status != 204) world_.run_for(1s);
  }
  world_.run_for(wait);
  lose_disks({team[1], team[2]});
  start_and_overrule(team);
  accept_losses();

  for (int32_t index = 0; index < kTowns; ++index) {
    // Any other shard may have been merged into a lost one, and deleted for good.
    const bool held = std::ranges::is_permutation(shards[index].replicas, team);
    const size_t houses = stage_.search(survivor, town(index)).document.features.size();
    const bool named = is_named_as_lost(key_at({town(index).west, town(index).south}));
    EXPECT_EQ(houses, named ? 0 : 1) << "in town " << index;
    EXPECT_FALSE(named && held) << "in town " << index;
  }
  const size_t kept = stage_.search(survivor, kValley).document.features.size();
  build_in_every_town();
  expect_houses(kept + kTowns);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RecoveryOfSeven, testing::Range(1, 61));

// The shards of one team fall back to before some commits, and the others keep their parts of them.
class TornCommits : public Recovery, public testing::WithParamInterface<int> {
 protected:
  using Op = check::Write::Op;
  static constexpr int32_t kFeatures = 30;

  // Features are stubs away from their homes, in every other run.
  explicit TornCommits(Release release = {.format = kFormat}, size_t largest_commit = kLargestCommit)
      : Recovery({.nodes = 7,
                  .settings = {.copy_bytes = GetParam() % 2 == 0 ? 64U << 10 : 1, .repair_after = 24h},
                  .largest_commit = largest_commit,
                  .release = std::move(release)},
                 GetParam()) {
    const std::string parcels =
        fmt::format(R"({{"id":"{}","ids":"client"}})", check::collection_name("parcels"));
    EXPECT_EQ(stage_.ask(1, check::post("/collections", parcels)).status, 201);
    for (int32_t index = 0; index < kFeatures; ++index) insert(1, index);
    world_.run_for(2s);
    team_ = stage_.shard_of(GetParam() % kTowns).replicas;
  }

  // In one town, or across two.
  static check::Item item(int32_t index, int32_t step) {
    const int32_t west = town((index + step) % (kTowns - 1) + index % 2).west + 1;
    const int32_t east = index % 2 == 0 ? west + 17 : west + 1;
    return {check::Shape{check::Shape::Kind::rectangle, {west, 1, east, 2}}, {uint64_t(step) + 1, 1, 1}};
  }
  Answered write(NodeId at, const check::Write& write, const std::string& root = {}) {
    return stage_.ask(at, check::post(root + "/transactions", check::transaction_body({}, {write})));
  }
  void insert(NodeId at, int32_t index, const std::string& root = {}) {
    check::Ref ref = index % 3 == 0 ? check::Ref{check::Layer::parcels, std::to_string(index)} : check::Ref{};
    const Answered made = write(at, {Op::insert, ref, item(index, 0)}, root);
    ASSERT_EQ(made.status, 200) << made.body;
    ref.id = made.document.ids.at(0);
    refs_.push_back(ref);
  }
  void tear(const std::string& root = {}) {
    node(team_[0]).crash(Crash::process);
    world_.run_for(5s);
    for (int32_t index = 0; index < kFeatures; ++index) {
      const Op op = index % 7 == 0 ? Op::erase : Op::replace;
      ASSERT_EQ(write(team_[1], {op, refs_[index], item(index, 2)}, root).status, 200);
    }
    for (int32_t index = kFeatures; index < kFeatures + 10; ++index) insert(team_[1], index, root);
    lost_time_ = stage_.search(team_[1], kValley).document.snapshot.value();
    world_.run_for(2s);
    lose_disks({team_[1], team_[2]});
  }
  static check::Item edited(int32_t index) {
    check::Item changed = item(index, index / 8);
    changed.fields[1] = 2;
    return changed;
  }
  // The survivor misses merges, so some areas go on empty, with the homes of features that reach beyond them.
  void lose_areas(const std::string& workspace = {}) {
    team_ = stage_.shard_of(0).replicas;  // That shard takes in the others.
    for (int32_t index = 0; index < kFeatures; ++index) {
      ASSERT_EQ(write(1, {Op::replace, refs_[index], item(index, index / 8)}).status, 200);
      if (!workspace.empty()) {
        ASSERT_EQ(write(1, {Op::replace, refs_[index], edited(index)}, workspace).status, 200);
      }
    }
    world_.run_for(2s);
    node(team_[0]).crash(Crash::process);
    world_.run_for(10min);
    for (int32_t index = 0; index < kTowns; ++index) {
      const Key key = key_at({town(index).west + 3, 3});
      while (stage_.ask(team_[1], split_request({key})).status != 204) world_.run_for(1s);
    }
    world_.run_for(30s);
    lose_disks({team_[1], team_[2]});
    start_and_overrule(team_);
    accept_losses();
    EXPECT_FALSE(is_mending());
  }
  bool is_mending() {
    return stage_.ask(team_[0], check::get("/cluster")).body.find(R"("mending":true)") != std::string::npos;
  }
  void expect_searches_to_agree_with_reads(const std::string& root = {}) {
    std::map<check::Ref, check::Item> read;
    for (const check::Ref& ref : refs_) {
      const Answered found =
          stage_.ask(team_[0], check::get(root + check::items_target({.layer = ref.layer, .id = ref.id}, 1)));
      ASSERT_THAT(found.status, testing::AnyOf(200, 404)) << found.body;
      if (found.status == 200) read.emplace(ref, found.document.features.at(0).second);
    }
    for (const check::Area& area : {kValley, town(0), town(1), town(2), town(3), town(4)}) {
      std::multimap<check::Ref, check::Item> found, expected;
      for (const auto& [ref, item] : read) {
        if (item.shape->touches(area)) expected.emplace(ref, item);
      }
      for (const check::Layer layer : {check::Layer::roads, check::Layer::parcels}) {
        const Answered page = stage_.ask(
            team_[0], check::get(root + check::items_target({.layer = layer, .area = area}, 1000)));
        ASSERT_EQ(page.status, 200) << page.body;
        for (const auto& [id, item] : page.document.features) found.emplace(check::Ref{layer, id}, item);
      }
      EXPECT_TRUE(found == expected) << found.size() << " found of " << expected.size() << " from "
                                     << area.west;
    }
  }
  void expect_no_answer_of_the_lost_time_to_disagree() {
    const auto ask = [&](const std::string& target) {
      const char* joint = target.find('?') == std::string::npos ? "?snapshot=" : "&snapshot=";
      return stage_.ask(team_[0], check::get(target + joint + check::describe(lost_time_)));
    };
    for (const check::Ref& ref : refs_) {
      std::vector<std::pair<check::Area, std::optional<check::Item>>> answers;
      for (int32_t x = 1; x < kValley.east; x += 16) {
        const check::Area area{x, 0, x + 5, 6};
        const Answered page = ask(check::items_target({.layer = ref.layer, .area = area}, 1000));
        ASSERT_THAT(page.status, testing::AnyOf(200, 410)) << page.body;
        if (page.status == 200) answers.emplace_back(area, std::nullopt);
        for (const auto& [id, item] : page.document.features) {
          if (id == ref.id) answers.back().second = item;
        }
      }
      const Answered read = ask(check::items_target({.layer = ref.layer, .id = ref.id}, 1));
      ASSERT_THAT(read.status, testing::AnyOf(200, 404, 410)) << read.body;
      if (read.status != 410) answers.emplace_back(kValley, std::nullopt);
      if (read.status == 200) answers.back().second = read.document.features.at(0).second;
      for (const auto& [where, item] : answers) {
        for (const auto& [area, other] : answers)
          EXPECT_TRUE(!item || !item->shape->touches(area) || other == item) << ref.id << " at " << area.west;
      }
    }
  }

  Timestamp lost_time_{};
  std::vector<check::Ref> refs_;
  std::vector<NodeId> team_;
};

TEST_P(TornCommits, AreMendedAndLeaveNoGhosts) {
  tear();
  start_and_overrule(team_);
  EXPECT_FALSE(is_mending());
  expect_searches_to_agree_with_reads();
  for (const check::Ref& ref : refs_)
    EXPECT_THAT(stage_.commit(team_[0], {{Op::erase, ref}}).status, testing::AnyOf(200, 404));
  expect_searches_to_agree_with_reads();
}

TEST_P(TornCommits, LeaveNoPinWhoseCopiesDisagree) {
  tear();
  start_and_overrule(team_);
  expect_no_answer_of_the_lost_time_to_disagree();
}

TEST_P(TornCommits, AreMendedInAWorkspace) {
  const std::string workspace = stage_.open_workspace();
  world_.run_for(2s);
  tear(workspace);
  start_and_overrule(team_);
  EXPECT_FALSE(is_mending());
  if (GetParam() % 3 == 0) expect_searches_to_agree_with_reads(workspace);  // That widens its extent.
  const Answered landed = stage_.ask(team_[0], {"POST", workspace + "/commit"});
  ASSERT_EQ(landed.status, 200) << landed.body;
  expect_searches_to_agree_with_reads();
}

TEST_P(TornCommits, AreMendedAroundLostAreas) {
  lose_areas();
  expect_searches_to_agree_with_reads();
}

TEST_P(TornCommits, CostAWorkspaceNoEditThatSurvivedBesideALostArea) {
  const std::string workspace = stage_.open_workspace();
  lose_areas(workspace);
  // Its base may be torn.
  for (const check::Layer layer : {check::Layer::roads, check::Layer::parcels}) {
    const std::string target = workspace + check::items_target({.layer = layer, .area = kValley}, 1000);
    if (stage_.ask(team_[0], check::get(target)).status == 410) rebase(team_[0], workspace);
  }
  expect_searches_to_agree_with_reads(workspace);
  // The workspace has the same shapes as the map, so the same copies have survived.
  for (int32_t index = 0; index < kFeatures; ++index) {
    const std::string target = check::items_target({.layer = refs_[index].layer, .id = refs_[index].id}, 1);
    if (stage_.ask(team_[0], check::get(target)).status != 200) continue;
    const Answered own = stage_.ask(team_[0], check::get(workspace + target));
    ASSERT_EQ(own.status, 200) << index << own.body;
    EXPECT_TRUE(own.document.features.at(0).second == edited(index)) << index;
  }
}

TEST_P(TornCommits, LeaveAWorkspaceNoInsertThatItDoesNotList) {
  const std::string workspace = stage_.open_workspace();
  for (int32_t index = kFeatures; index < 2 * kFeatures; ++index) insert(1, index, workspace);
  lose_areas();
  const Answered listed = stage_.ask(team_[0], check::get(workspace + "/changes?limit=100"));
  ASSERT_EQ(listed.status, 200) << listed.body;
  for (const check::Ref& ref : std::span(refs_).subspan(kFeatures)) {
    const std::string target = workspace + check::items_target({.layer = ref.layer, .id = ref.id}, 1);
    EXPECT_EQ(stage_.ask(team_[0], check::get(target)).status == 200,
              listed.body.find(fmt::format(R"("id":"{}")", ref.id)) != std::string::npos)
        << ref.id;
  }
}

TEST_P(TornCommits, AreNeverListedTwiceMeanwhile) {
  tear();
  int answers = 0;
  const auto keep_searching = [&](check::Area area) -> Task<> {
    for (;; co_await stage_.cluster.sleep(5ms)) {
      const auto reply = co_await stage_.cluster.send(
          team_[0] - 1, check::get(check::items_target({.area = area}, 1000)), 100ms);
      if (!reply || reply->status != 200) continue;
      ++answers;
      simdjson::dom::parser parser;
      std::set<std::string_view> ids;
      for (const auto feature : parser.parse(reply->body)["features"]) {
        if (ids.insert(feature["id"]).second) continue;
        ADD_FAILURE() << "a feature is listed twice, from " << area.west << " to " << area.east;
        co_return;
      }
    }
  };
  Scope clients;
  clients.spawn(keep_searching(kValley));
  for (int32_t index = 0; index + 2 < kTowns; ++index)
    clients.spawn(keep_searching({town(index).west, 0, town(index + 2).east, 6}));
  start_and_overrule(team_);
  EXPECT_GT(answers, 0);
}

TEST_P(TornCommits, AreMendedThroughCrashesAndWrites) {
  tear();
  for (const NodeId id : team_) node(id).start();
  world_.run_for(10s);
  // Its reply may come only after the mending.
  bool crashed = false;
  const std::string path = fmt::format("/cluster/nodes/{}/trust-disk", team_[1]);
  const auto request = [&]() -> Task<> {
    const auto reply =
        co_await stage_.cluster.send(team_[0] - 1, check::post(path, R"({"acceptLoss":true})"), 20s);
    EXPECT_TRUE(reply ? reply->status == 200 : crashed);
  };
  Scope requests;
  requests.spawn(request());
  for (int tries = 0; !is_mending(); ++tries) {
    ASSERT_LT(tries, 1000);
    world_.run_for(20ms);
  }
  world_.run_for(GetParam() * 100ms);
  crashed = true;
  for (NodeId id = 1; id <= 7; ++id) node(id).crash(Crash::process);
  for (NodeId id = 1; id <= 7; ++id) node(id).start();
  for (int32_t step = 0; step < 200; ++step) {
    if (step % 20 == 0) std::ranges::for_each(team_, [&](NodeId id) { overrule(id); });
    const int32_t index = step % (kFeatures / 2);
    stage_.commit(team_[0], {{Op::replace, refs_[index], item(index, step)}});
    world_.run_for(50ms);
  }
  world_.run_for(10s);
  EXPECT_FALSE(is_mending());
  expect_searches_to_agree_with_reads();
}

INSTANTIATE_TEST_SUITE_P(Seeds, TornCommits, testing::Range(1, 11));

// One node keeps the old program, and so the cluster its format.
class TornInAnUpgrade : public TornCommits {
 protected:
  TornInAnUpgrade() : TornCommits(kOldRelease, /*largest_commit=*/8) {
    const std::set<NodeId> catalogue = stage_.cluster.run(stage_.cluster.survey(1, 10s)).value()->catalogue;
    while (catalogue.contains(last_) || std::ranges::count(team_, last_) > 0) ++last_;
    for (NodeId id = 1; id <= 7; ++id) {
      if (id != last_) upgrade(id);
    }
    asked_ = last_;
  }
  // To where the lost commits had put them, so that shards with a stray copy get a new one.
  HttpRequest move_of_all(const std::string& root) {
    std::vector<check::Write> writes;
    for (int32_t index = 0; index < kFeatures; ++index) {
      if (index % 7 != 0) writes.push_back({Op::replace, refs_[index], item(index, 2 + kTowns - 1)});
    }
    return check::post(root + "/transactions", check::transaction_body({}, writes));
  }
  void move_all_at_once(const std::string& root = {}) {
    const Answered moved = stage_.ask(team_[0], move_of_all(root));
    ASSERT_EQ(moved.status, 200) << moved.body;
  }

  NodeId last_ = 1;
};

TEST_P(TornInAnUpgrade, AreMendedAroundLostAreas) {
  lose_areas();
  expect_searches_to_agree_with_reads();
}

TEST_P(TornInAnUpgrade, AreMendedBeforeItsEnd) {
  tear();
  start_and_overrule(team_);
  EXPECT_FALSE(is_mending());
  expect_searches_to_agree_with_reads();
}

TEST_P(TornInAnUpgrade, HaveTheirPastComparedAtItsEnd) {
  tear();
  start_and_overrule(team_);
  upgrade(last_);
  expect_no_answer_of_the_lost_time_to_disagree();
}

TEST_P(TornInAnUpgrade, AreNotDoubledByAHugeCommit) {
  tear();
  start_and_overrule(team_);
  move_all_at_once();
  upgrade(last_);
  EXPECT_FALSE(is_mending());
  expect_searches_to_agree_with_reads();
}

TEST_P(TornInAnUpgrade, AreNotDoubledInAWorkspaceEither) {
  const std::string workspace = stage_.open_workspace();
  world_.run_for(2s);
  tear(workspace);
  start_and_overrule(team_);
  move_all_at_once(workspace);
  upgrade(last_);
  EXPECT_FALSE(is_mending());
  expect_searches_to_agree_with_reads(workspace);
}

TEST_P(TornInAnUpgrade, AreMendedAlthoughTheirReplicasHaveMoved) {
  tear();
  start_and_overrule(team_);
  for (const NodeId id : team_) upgrade(id);  // Only restarts them.
  for (const NodeId id : team_) drain(id);
  world_.run_for(30s);
  upgrade(last_);
  ASSERT_FALSE(is_mending());
  expect_searches_to_agree_with_reads();
}

INSTANTIATE_TEST_SUITE_P(Seeds, TornInAnUpgrade, testing::Range(1, 5));

class TornBeforeAFullStop : public TornCommits {
 protected:
  TornBeforeAFullStop() : TornCommits(kThirdRelease) {}
};

// Mending waits for the format, and the format for the removal. So that must not wait for the mending.
TEST_P(TornBeforeAFullStop, AreMendedOnceANodeThatIsGoneHasBeenRemoved) {
  const std::set<NodeId> catalogue = stage_.cluster.run(stage_.cluster.survey(1, 10s)).value()->catalogue;
  NodeId gone = 7;
  while (catalogue.contains(gone) || std::ranges::count(team_, gone) > 0) --gone;
  tear();
  start_and_overrule(team_);
  ASSERT_TRUE(is_mending());
  for (NodeId id = 1; id <= 7; ++id) {
    node(id).crash(Crash::process);
    node(id).install(kNewRelease);
  }
  for (NodeId id = 1; id <= 7; ++id) {
    if (id != gone) node(id).start();
  }
  world_.run_for(10s);
  const HttpRequest removal{"DELETE", fmt::format("/cluster/nodes/{}", gone)};
  ASSERT_EQ(stage_.ask(1, {"PUT", removal.target + "/drain"}).status, 204);
  for (int tries = 0; stage_.ask(1, removal).status != 204; world_.run_for(10s)) ASSERT_LT(++tries, 20);
  world_.run_for(30s);
  EXPECT_FALSE(is_mending());
  expect_searches_to_agree_with_reads();
}

INSTANTIATE_TEST_SUITE_P(Seeds, TornBeforeAFullStop, testing::Range(1, 5));

TEST_F(RecoveryOfThree, AnOverrideThatLostNothingEndsNoPin) {
  const check::Ref ref{.id = stage_.commit(4, {river()}).document.ids.at(0)};
  const Timestamp pin = stage_.ask(4, check::post("/snapshots", "{}")).document.snapshot.value();
  ASSERT_EQ(stage_.commit(4, {{check::Write::Op::erase, ref}}).status, 200);
  world_.run_for(2s);
  lose_disks({2, 3});
  start_and_overrule({1, 2, 3});
  const Answered found = stage_.search(1, kValley, "&snapshot=" + check::describe(pin));
  EXPECT_EQ(found.document.features.size(), kTowns + 1) << found.body;
}

TEST_F(RecoveryOfThree, AnOverrideThatLostNothingWritesNothing) {
  const Timestamp before = stage_.search(4, kValley).document.snapshot.value();
  ASSERT_EQ(stage_.commit(4, {river()}).status, 200);
  world_.run_for(2s);
  lose_disks({2, 3});
  start_and_overrule({1, 2, 3});
  EXPECT_THAT(stage_.ask(1, check::get("/cluster")).body, HasSubstr(R"("mending":false)"));
  const Answered feed = stage_.ask(1, check::get(check::changes_target({.area = kValley}, before, 10)));
  EXPECT_EQ(feed.document.commits.size(), 1) << feed.body;
}

// The mirror has a commit that is now on no disk, and no feed will take it back.
TEST_F(RecoveryOfThree, AMirrorFromBeforeAnOverrideMustLoadTheMapAgain) {
  const std::string feed = "/changes?collections=" + check::collection_name("roads") + "&since=";
  const auto poll = [&](const std::string& since) { return stage_.ask(4, check::get(feed + since)); };
  const auto token_of = [](const Answered& page) {
    simdjson::dom::parser parser;
    return std::string(std::string_view(parser.parse(page.body)["resume"]));
  };
  node(1).crash(Crash::process);
  build_in_every_town();
  const std::string before = token_of(poll("now"));
  ASSERT_EQ(poll(before).status, 200);
  lose_disks({2, 3});
  int answers = 0;
  const auto keep_polling = [&]() -> Task<> {
    for (;; co_await stage_.cluster.sleep(5ms)) {
      const auto reply = co_await stage_.cluster.send(3, check::get(feed + before), 11s);
      answers += reply && reply->status == 200 ? 1 : 0;
    }
  };
  Scope mirror;
  mirror.spawn(keep_polling());
  start_and_overrule({1, 2, 3});
  expect_houses(kTowns);
  EXPECT_EQ(answers, 0);
  const Answered refused = poll(before);
  EXPECT_EQ(refused.status, 410);
  EXPECT_THAT(refused.body, HasSubstr("override"));
  EXPECT_EQ(poll(token_of(poll("now"))).status, 200);
}

class Override : public Recovery {
 protected:
  explicit Override(uint32_t nodes = 7, uint64_t seed = 1) : Recovery(options_for(nodes), seed) {}

  static ClusterOptions options_for(uint32_t nodes) {
    return {.nodes = nodes, .settings = {.repair_after = 24h}};
  }

  // Only files are cleaned, so it also gets enough houses for a checkpoint.
  void give_the_first_town_something_to_clean_up() {
    for (int round = 0; round < 200; ++round) {
      const std::string gone = stage_.commit(team_[1], {house_in(town(0))}).document.ids.at(0);
      ASSERT_EQ(stage_.commit(team_[1], {{check::Write::Op::erase, {.id = gone}}}).status, 200);
    }
    for (int round = 0; round < 21; ++round)
      ASSERT_EQ(stage_.commit(team_[1], std::vector(500, house_in(town(0)))).status, 200);
    world_.run_for(10s);
  }

  // The survivor misses a merge with a shard that it does not hold.
  void lose_an_area() {
    build_in_every_town();
    const size_t shards = stage_.cluster.shards(1).size();
    node(team_[0]).crash(Crash::process);
    world_.run_for(10min);
    ASSERT_LT(stage_.cluster.shards(team_[1]).size(), shards);
    ASSERT_THAT(stage_.shard_of(0, team_[1]).replicas, testing::UnorderedElementsAreArray(team_));
    lose_disks({team_[1], team_[2]});
    start_and_overrule(team_);
  }

  // The first town's team. Its first node falls behind, and the others lose their disks.
  const std::vector<NodeId> team_ = stage_.shard_of(0).replicas;
};

TEST_F(Override, ALostAreaAnswersOnlyOnceItsLossIsAccepted) {
  lose_an_area();
  const std::vector<std::string> named = lost_areas();
  ASSERT_THAT(named, testing::SizeIs(2));  // On both sides of a shard that the survivor has kept.
  EXPECT_EQ(stage_.ask(1, {"DELETE", "/cluster/lost-areas/0000000000000000-0000000000000001"}).status, 404);
  for (const NodeId id : team_) upgrade(id);  // Only restarts them.
  EXPECT_THAT(lost_areas(), testing::UnorderedElementsAreArray(named));
  std::vector<Answered> before;
  for (int32_t index = 0; index < kTowns; ++index) before.push_back(stage_.search(team_[1], town(index)));
  EXPECT_EQ(stage_.commit(team_[1], {house_in(town(1))}).status, 503);

  accept_losses();
  int32_t emptied = 0;
  for (int32_t index = 0; index < kTowns; ++index) {
    const Answered found = stage_.search(team_[0], town(index));
    ASSERT_EQ(found.status, 200) << found.body;
    if (!found.document.features.empty()) continue;
    EXPECT_TRUE(is_named_as_lost(key_at({town(index).west, town(index).south})));
    EXPECT_EQ(before[index].status, 503);
    EXPECT_THAT(before[index].body, HasSubstr("accept its loss"));
    ++emptied;
  }
  EXPECT_GT(emptied, 0);
}

// No shard comes before them, to take on their keys.
TEST_F(Override, LetsTheFirstShardsBeGivenUp) {
  build_in_every_town();
  lose_disks(team_);
  for (const NodeId id : team_) stage_.cluster.introduce(id);
  start_and_overrule(team_);
  EXPECT_THAT(lost_areas(), testing::Contains(testing::StartsWith("0000000000000000-")));
  EXPECT_EQ(stage_.search(1, town(0)).status, 503);
  accept_losses();
  EXPECT_TRUE(is_named_as_lost(0));
  const Answered found = stage_.search(1, kValley);
  ASSERT_EQ(found.status, 200) << found.body;
  EXPECT_THAT(found.document.features, testing::Not(testing::IsEmpty()));
  ASSERT_EQ(stage_.commit(1, {house_in(town(0))}).status, 200);
  for (NodeId id = 1; id <= stage_.cluster.nodes(); ++id) node(id).crash(Crash::power);
  for (NodeId id = 1; id <= stage_.cluster.nodes(); ++id) node(id).start();
  world_.run_for(5min);
  expect_houses(found.document.features.size() + 1);
}

class AnyTeam : public Recovery, public testing::WithParamInterface<int> {
 protected:
  AnyTeam() : Recovery({.nodes = 7, .settings = {.repair_after = 24h}}, GetParam() + 1) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, AnyTeam, testing::Range(0, 8));

TEST_P(AnyTeam, ThatIsLostWithTheFirstShardOfTheMapOrOfTheIdsCanBeGivenUp) {
  build_in_every_town();
  const std::string first = fmt::format("{:016x}", GetParam() % 2 == 0 ? 0 : kOffMap);
  std::vector<NodeId> team;
  simdjson::dom::parser parser;
  for (const auto shard : parser.parse(stage_.ask(1, check::get("/cluster")).body)["shards"]) {
    if (std::string_view(shard["keys"].at(0)) != first) continue;
    for (const auto id : shard["replicas"]) team.push_back(static_cast<NodeId>(uint64_t(id)));
  }
  if (std::ranges::is_permutation(
          team, stage_.cluster.run(stage_.cluster.survey(1, 10s)).value().value().catalogue))
    GTEST_SKIP() << "only a backup brings back a catalogue that was lost whole";
  lose_disks(team);
  for (const NodeId id : team) stage_.cluster.introduce(id);
  start_and_overrule(team);
  EXPECT_THAT(lost_areas(), testing::Contains(testing::StartsWith(first)));
  for (int round = 0; round < 5; ++round) accept_losses();
  const Answered found = stage_.search(1, kValley);
  ASSERT_EQ(found.status, 200) << found.body;
  build_in_every_town();
  expect_houses(found.document.features.size() + kTowns);
}

TEST_F(Override, ALostAreaEndsThePinsAndWorkspacesThatItWouldLeaveInPart) {
  const std::string workspace = stage_.open_workspace();
  for (int32_t index = 0; index < kTowns; ++index) {
    const Bytes insert = check::transaction_body({}, {house_in(town(index))});
    for (const std::string& root : {workspace, std::string()})
      ASSERT_EQ(stage_.ask(1, check::post(root + "/transactions", insert)).status, 200);
  }
  const Timestamp pin = stage_.ask(1, check::post("/snapshots", "{}")).document.snapshot.value();
  lose_an_area();
  accept_losses();
  EXPECT_EQ(stage_.search(1, kValley, fmt::format("&snapshot={:016x}", raw(pin))).status, 410);
  const Answered refused = stage_.ask(1, {"POST", workspace + "/commit"});
  ASSERT_EQ(refused.status, 422) << refused.body;
  EXPECT_THAT(refused.body, HasSubstr("was lost"));
  rebase(1, workspace);
  EXPECT_EQ(stage_.ask(1, {"POST", workspace + "/commit"}).status, 200);
}

TEST_F(Override, ALostAreaEndsRevertsAndHistoriesThatItWouldLeaveInPart) {
  const std::string roads = "/collections/" + std::string(check::collection_name("roads"));
  ASSERT_EQ(stage_.ask(1, {"PATCH", roads, {}, R"({"historySeconds":86400})"}).status, 200);
  std::vector<check::Write> houses;
  for (int32_t index = 0; index < kTowns; ++index) houses.push_back(house_in(town(index)));
  const check::Document built = stage_.commit(1, houses).document;
  lose_an_area();
  accept_losses();
  const auto revert = [&](Timestamp commit) {
    return stage_.ask(1, check::post(fmt::format("/commits/{:016x}/revert", raw(commit)))).status;
  };
  EXPECT_EQ(revert(built.commit.value()), 410);
  std::set<int> histories;
  for (const std::string& id : built.ids)
    histories.insert(stage_.ask(1, check::get(fmt::format("{}/items/{}/history", roads, id))).status);
  EXPECT_THAT(histories, testing::ElementsAre(200, 410));
  EXPECT_EQ(revert(stage_.commit(1, houses).document.commit.value()), 201);
}

TEST_F(Override, ALostAreaEndsTheRevertOfALandingAlsoAfterTheRecentWindow) {
  const std::string workspace = stage_.open_workspace();
  for (int32_t index = 0; index < kTowns; ++index) {
    const Bytes insert = check::transaction_body({}, {house_in(town(index))});
    ASSERT_EQ(stage_.ask(1, check::post(workspace + "/transactions", insert)).status, 200);
  }
  const Timestamp landed = stage_.ask(1, {"POST", workspace + "/commit"}).document.commit.value();
  lose_an_area();
  accept_losses();
  world_.run_for(15min);
  EXPECT_EQ(stage_.ask(1, check::post(fmt::format("/commits/{:016x}/revert", raw(landed)))).status, 410);
}

TEST_F(Override, ACommitThatWaitsForALostAreaDoesNotLandInPart) {
  const std::string workspace = stage_.open_workspace();
  for (int32_t index = 0; index < kTowns; ++index) {
    const Bytes insert = check::transaction_body({}, {house_in(town(index))});
    ASSERT_EQ(stage_.ask(1, check::post(workspace + "/transactions", insert)).status, 200);
  }
  lose_an_area();
  int status = 503;
  const auto commit = [&]() -> Task<> {
    const HttpRequest request{"POST", workspace + "/commit"};
    while (status >= 500) {
      const auto reply = co_await stage_.cluster.send(0, request, 11s);
      if (reply) status = reply->status;
    }
  };
  Scope client;
  client.spawn(commit());
  world_.run_for(100ms);
  for (const std::string& id : lost_areas())
    ASSERT_EQ(stage_.ask(1, {"DELETE", "/cluster/lost-areas/" + id}).status, 204);
  world_.run_for(20s);
  EXPECT_EQ(status, 422);
}

// No survivor's shard has any of its keys, and the mending waits for it.
class ShardLostWhole : public Override {
 protected:
  void SetUp() override {
    build_in_every_town();
    const std::vector<ShardState> shards = stage_.cluster.shards(1);
    const auto is_alone = [&](const ShardState& shard) {
      return std::ranges::count_if(shards, [&](const ShardState& other) {
               return std::ranges::is_permutation(other.replicas, shard.replicas);
             }) == 1;
    };
    const auto lost = std::find_if(shards.begin() + 1, shards.begin() + kTowns, is_alone);
    ASSERT_NE(lost, shards.begin() + kTowns);
    lose_disks(lost->replicas);
    for (const NodeId id : lost->replicas) stage_.cluster.introduce(id);
    start_and_overrule(lost->replicas);
    town_ = static_cast<int32_t>(lost - shards.begin());
    ASSERT_THAT(lost_areas(), testing::SizeIs(1));
  }

  int32_t town_ = 0;
};

TEST_F(ShardLostWhole, CanBeGivenUp) {
  EXPECT_EQ(stage_.search(1, kValley).status, 503);
  accept_losses();
  expect_houses(kTowns - 1);
}

// Their parts in the shard before it wait for its vote, and that shard takes on no keys while it has any.
TEST_F(ShardLostWhole, CanBeGivenUpWhileCommitsWaitForIt) {
  const auto commit = [&]() -> Task<> {
    const Bytes body = check::transaction_body({}, {house_in(town(town_ - 1)), house_in(town(town_))});
    for (;;) {
      std::ignore = co_await stage_.cluster.send(0, check::post("/transactions", body), 1s);
      co_await stage_.cluster.sleep(100ms);
    }
  };
  std::optional<Scope> clients(std::in_place);
  for (int count = 0; count < 4; ++count) clients->spawn(commit());
  world_.run_for(3s);
  accept_losses();
  clients.reset();
  world_.run_for(15s);
  const Answered before = stage_.search(1, town(town_ - 1)), emptied = stage_.search(1, town(town_));
  ASSERT_EQ(emptied.status, 200) << emptied.body;
  EXPECT_THAT(emptied.document.features, testing::Not(testing::IsEmpty()));
  EXPECT_EQ(before.document.features.size(), emptied.document.features.size() + 1);
}

TEST_F(Override, ClosesAWorkspaceThatIsInTheMapAgain) {
  const std::vector<NodeId> team = stage_.cluster.shards(1).back().replicas;  // It has the record.
  const std::string workspace = stage_.open_workspace();
  std::vector<check::Write> houses;
  for (int32_t index = 0; index < kTowns; ++index) houses.push_back(house_in(town(index)));
  ASSERT_EQ(
      stage_.ask(1, check::post(workspace + "/transactions", check::transaction_body({}, houses))).status,
      200);
  world_.run_for(2s);
  node(team[0]).crash(Crash::process);
  world_.run_for(5s);
  ASSERT_EQ(stage_.ask(team[1], check::post(workspace + "/commit")).status, 200);
  world_.run_for(2s);
  lose_disks({team[1], team[2]});
  start_and_overrule(team);
  ASSERT_THAT(stage_.search(team[0], kValley).document.features, testing::Not(testing::IsEmpty()));
  world_.run_for(30s);
  EXPECT_EQ(stage_.ask(team[0], check::get(workspace)).status, 404);
}

// The anchor is in the first shard, and the part before the lost keys knows of no other.
TEST_F(Override, AShardCanBeGivenUpWhileAWideCommitWaitsForIt) {
  std::vector<check::Write> houses;
  std::vector<Key> cuts;
  for (int32_t x = 0; x < 16 * kTowns; x += 2) {
    houses.push_back(house_in({x, 0, x, 0}));
    if (x > 0) cuts.push_back(key_at({x, 0}));
  }
  ASSERT_EQ(stage_.ask(1, split_request(cuts)).status, 204);
  world_.run_for(20s);
  const std::vector<ShardState> shards = stage_.cluster.shards(1);
  const auto lost = std::find_if(shards.begin() + 2, shards.end(), [&](const ShardState& shard) {
    return !std::ranges::is_permutation(shard.replicas, shards.front().replicas);
  });
  ASSERT_LT(lost, shards.end() - 1);
  lose_disks(lost->replicas);
  for (const NodeId id : lost->replicas) stage_.cluster.introduce(id);
  start_and_overrule(lost->replicas);
  const HttpRequest commit = check::post("/transactions", check::transaction_body({}, houses));
  ASSERT_FALSE(stage_.cluster.run(stage_.cluster.send(0, commit, 500ms)).value());
  upgrade(1);  // Only restarts its coordinator.
  for (int round = 0; round < 20 && !lost_areas().empty() && !HasFailure(); ++round) accept_losses();
  world_.run_for(10s);
  expect_houses(0);
}

TEST_F(Override, ARebaseDoesNotHideTheLossOfEdits) {
  const std::string workspace = stage_.open_workspace();
  for (int32_t index = 0; index < kTowns; ++index) {
    const Bytes insert = check::transaction_body({}, {house_in(town(index))});
    ASSERT_EQ(stage_.ask(1, check::post(workspace + "/transactions", insert)).status, 200);
  }
  lose_an_area();
  accept_losses();
  rebase(1, workspace);
  const Answered refused = stage_.ask(1, {"POST", workspace + "/commit"});
  ASSERT_EQ(refused.status, 422) << refused.body;
  EXPECT_THAT(refused.body, HasSubstr("was lost"));
  rebase(1, workspace);
  EXPECT_EQ(stage_.ask(1, {"POST", workspace + "/commit"}).status, 200);
}

TEST_F(Override, ALaterOneThatLosesNothingLeavesTheNewPastOfALostArea) {
  lose_an_area();
  accept_losses();
  build_in_every_town();
  const Timestamp pin = stage_.ask(1, check::post("/snapshots", "{}")).document.snapshot.value();
  const std::string workspace = stage_.open_workspace();
  for (int32_t index = 0; index < kTowns; ++index) {
    const Bytes insert = check::transaction_body({}, {house_in(town(index))});
    ASSERT_EQ(stage_.ask(1, check::post(workspace + "/transactions", insert)).status, 200);
  }
  world_.run_for(2s);
  std::vector<NodeId> returning;
  for (NodeId id = 1; id <= stage_.cluster.nodes(); ++id) {
    node(id).crash(Crash::power);
    if (id != team_[2]) returning.push_back(id);
  }
  start_and_overrule(returning);
  EXPECT_EQ(stage_.search(team_[0], kValley, fmt::format("&snapshot={:016x}", raw(pin))).status, 200);
  EXPECT_EQ(stage_.ask(team_[0], {"POST", workspace + "/commit"}).status, 200);
}

TEST_F(Override, ALossIsNotAcceptedByALeaderThatMerelyFallsSilent) {
  lose_an_area();
  NodeId other = 1;
  while (std::ranges::count(team_, other) > 0) ++other;
  const auto pause_the_team = [&] {
    world_.run_for(2ms);
    for (const NodeId id : team_) node(id).pause(true);
  };
  EXPECT_GE(stage_.ask(other, {"DELETE", "/cluster/lost-areas/" + lost_areas().at(0)}, pause_the_team).status,
            500);
}

class OverrideAmongMany : public Override {
 protected:
  static constexpr uint32_t kNodes = 12;

  explicit OverrideAmongMany(uint64_t seed = 1) : Override(kNodes, seed) {}

  // Returns the majority of some other shard of the map, which has then crashed.
  std::vector<NodeId> overrule_without_an_unrelated_shard(Duration wait = 10s) {
    lose_disks({team_[1], team_[2]});
    for (const NodeId each : team_) node(each).start();
    world_.run_for(wait);
    const Survey survey = stage_.cluster.run(stage_.cluster.survey(team_[0], 10s)).value().value();
    std::vector<NodeId> away;
    for (const ShardState& shard : survey.shards) {
      for (const NodeId staying : shard.replicas) {
        std::vector<NodeId> pair = shard.replicas;
        std::erase(pair, staying);
        const auto among = [&](const auto& nodes) {
          return std::ranges::count(nodes, pair[0]) + std::ranges::count(nodes, pair[1]);
        };
        if (shard.on_map && among(team_) == 0 && among(survey.catalogue) < 2) away = pair;
      }
    }
    EXPECT_THAT(away, testing::SizeIs(2));
    overrule_and_at_once(team_[1], [&] {
      for (const NodeId each : away) node(each).crash(Crash::process);
    });
    return away;
  }

  // The home has versions to clean up, and time for that before the override or after it.
  void expect_a_missed_river_to_outlast_a_commit(Duration wait) {
    give_the_first_town_something_to_clean_up();
    world_.run_for(2s);
    node(team_[0]).crash(Crash::process);
    world_.run_for(5s);
    const std::string id = stage_.commit(team_[1], {river()}).document.ids.at(0);
    world_.run_for(2s);
    const std::vector<NodeId> away = overrule_without_an_unrelated_shard(wait);
    ASSERT_EQ(stage_.commit(team_[1], {house_in(town(0))}).status, 200);
    world_.run_for(8min);
    const HttpRequest read = check::get(check::items_target({.id = id}, 1));
    ASSERT_EQ(stage_.ask(team_[1], read).status, 503);
    for (const NodeId each : away) node(each).start();
    world_.run_for(20s);
    EXPECT_EQ(stage_.ask(team_[1], read).status, 200);
    EXPECT_THAT(stage_.search(team_[1], town(kTowns - 1)).document.features, testing::SizeIs(1));
  }

  void overrule_the_first_of_both_teams(const std::vector<NodeId>& far) {
    lose_disks({team_[1], team_[2], far[1], far[2]});
    std::vector<NodeId> both = team_;
    both.insert(both.end(), far.begin(), far.end());
    for (const NodeId each : both) stage_.cluster.introduce(each);
    start_and_overrule(both);
  }
};

// The pass needs every shard, so one without a majority holds it up.
TEST_F(OverrideAmongMany, AShardNeitherAnswersNorMergesUntilItHasBeenCompared) {
  const std::string id = stage_.commit(1, {house_in(town(0))}).document.ids.at(0);
  world_.run_for(2s);
  const Survey survey = stage_.cluster.run(stage_.cluster.survey(1, 10s)).value().value();
  const std::vector<NodeId> away = overrule_without_an_unrelated_shard();
  world_.run_for(10min);
  for (const NodeId each : team_) upgrade(each);  // Only restarts them.
  const HttpRequest read = check::get(check::items_target({.id = id}, 1));
  for (const Answered& refused : {stage_.search(team_[0], town(0)), stage_.ask(team_[0], read)}) {
    EXPECT_EQ(refused.status, 503);
    EXPECT_THAT(refused.body, HasSubstr("compared"));
  }
  EXPECT_NE(stage_.ask(team_[0], split_request({key_at({3, 3})})).status, 204);
  EXPECT_EQ(stage_.cluster.shards(team_[0]).size(), survey.shards.size());

  for (const NodeId each : away) node(each).start();
  world_.run_for(15s);
  EXPECT_EQ(stage_.ask(team_[0], read).status, 200);
  world_.run_for(30min);
  EXPECT_LT(stage_.cluster.shards(1).size(), survey.shards.size());
  expect_houses(1);
}

// Nothing in the survivor shows that the absent shard is related.
TEST_F(OverrideAmongMany, ShowsNoFeatureAtThePlaceThatItLeftForAnAbsentShard) {
  const std::vector<NodeId> far = stage_.shard_of(1).replicas;
  const std::string id = stage_.commit(1, {house_in(town(1))}).document.ids.at(0);
  const auto move_to = [&](int32_t index) {
    const check::Write move{check::Write::Op::replace, {.id = id}, house_in(town(index)).item};
    ASSERT_EQ(stage_.commit(team_[1], {move}).status, 200);
    world_.run_for(2s);
  };
  move_to(0);
  node(team_[0]).crash(Crash::process);
  world_.run_for(5s);
  move_to(1);
  lose_disks({team_[1], team_[2]});
  for (const NodeId each : team_) node(each).start();
  world_.run_for(10s);
  overrule_and_at_once(team_[1], [&] {
    for (const NodeId each : {far[0], far[1]}) node(each).crash(Crash::process);
  });
  EXPECT_THAT(stage_.search(team_[0], town(0)).document.features, testing::IsEmpty());
  for (const NodeId each : far) node(each).start();
  world_.run_for(20s);
  EXPECT_THAT(stage_.search(team_[0], town(1)).document.features, testing::SizeIs(1));
  expect_houses(1);
}

TEST_F(OverrideAmongMany, LeavesAFeatureThatOnlyItsHomeHasMissedIfThatCommitsBeforeTheMending) {
  expect_a_missed_river_to_outlast_a_commit(10s);
}

TEST_F(OverrideAmongMany, LeavesItAlsoIfTheOverrideComesLate) {
  expect_a_missed_river_to_outlast_a_commit(8min);
}

// Only the home has seen the deletion, and then has no trace of it.
TEST_F(OverrideAmongMany, RevivesNoFeatureWhoseHomeHasCleanedItsDeletionAway) {
  using Op = check::Write::Op;
  const std::vector<NodeId> far = stage_.shard_of(1).replicas;
  const std::string id = stage_.commit(team_[1], {house_in(town(0))}).document.ids.at(0);
  ASSERT_EQ(stage_.commit(team_[1], {{Op::replace, {.id = id}, house_in(town(1)).item}}).status, 200);
  world_.run_for(2s);
  node(far[0]).crash(Crash::process);
  world_.run_for(5s);
  ASSERT_EQ(stage_.commit(team_[1], {{Op::erase, {.id = id}}}).status, 200);
  lose_disks({far[1], far[2]});
  give_the_first_town_something_to_clean_up();
  for (const NodeId each : far) stage_.cluster.introduce(each);
  for (const NodeId each : far) node(each).start();
  world_.run_for(10min);
  ASSERT_EQ(stage_.shard_of(0, team_[1]).old_versions, 0);
  EXPECT_EQ(overrule(far[0]), 200);
  world_.run_for(20s);
  EXPECT_EQ(stage_.ask(team_[1], check::get(check::items_target({.id = id}, 1))).status, 404);
  const Answered found = stage_.search(team_[1], town(1));
  ASSERT_EQ(found.status, 200) << found.body;
  EXPECT_THAT(found.document.features, testing::IsEmpty());
}

// The home's survivor has missed two rivers. Another shard's has missed only what became of them.
class UnequalLags : public OverrideAmongMany, public testing::WithParamInterface<int32_t> {
 protected:
  UnequalLags() : OverrideAmongMany(seed_with_the_town_apart()) {}

 private:
  // Any change of the program draws the placement anew.
  static uint64_t seed_with_the_town_apart() {
    for (uint64_t seed = 1;; ++seed) {
      VARDE_CHECK(seed < 100);
      Stage stage(options_for(kNodes), seed);
      const std::vector<NodeId> home = stage.shard_of(0).replicas, far = stage.shard_of(GetParam()).replicas;
      if (std::ranges::find_first_of(home, far) == home.end()) return seed;
    }
  }
};

TEST_P(UnequalLags, LeaveWhatTheLatestCopyOfAFeatureSays) {
  using Op = check::Write::Op;
  const std::vector<NodeId> far = stage_.shard_of(GetParam()).replicas;
  const auto is_at_home = [&](NodeId each) { return std::ranges::count(team_, each) > 0; };
  ASSERT_TRUE(std::ranges::none_of(far, is_at_home));
  node(team_[0]).crash(Crash::process);
  world_.run_for(5s);
  const std::vector<std::string> ids = stage_.commit(team_[1], {river(), river()}).document.ids;
  world_.run_for(2s);
  node(far[0]).crash(Crash::process);
  world_.run_for(5s);
  check::Write changed{Op::replace, {.id = ids.at(1)}, river().item};
  changed.item.fields[0] = 77;
  ASSERT_EQ(stage_.commit(team_[1], {{Op::erase, {.id = ids.at(0)}}, changed}).status, 200);
  world_.run_for(2s);
  overrule_the_first_of_both_teams(far);
  EXPECT_EQ(stage_.ask(team_[1], check::get(check::items_target({.id = ids[0]}, 1))).status, 404);
  for (int32_t index = 0; index < kTowns; ++index) {
    const Answered found = stage_.search(team_[1], town(index));
    ASSERT_THAT(found.document.features, testing::SizeIs(1)) << found.body;
    EXPECT_THAT(found.body, HasSubstr(":77"));
  }
}

INSTANTIATE_TEST_SUITE_P(Towns, UnequalLags, testing::Range(1, kTowns));

// The pass meets the stale version first. The shard that has the latest lies outside that version's area.
TEST_F(OverrideAmongMany, TakesItsOwnErasureOfAStaleVersionForNoDeletion) {
  const std::vector<NodeId> far = stage_.shard_of(2).replicas;
  node(team_[0]).crash(Crash::process);
  world_.run_for(5s);
  const std::string id = stage_.commit(team_[1], {house_in(town(0))}).document.ids.at(0);
  const auto draw = [&](int32_t from, int32_t to) {
    check::Write moved{check::Write::Op::replace, {.id = id}, river().item};
    moved.item.shape->bounds = {town(from).west + 2, 4, town(to).east, 5};
    ASSERT_EQ(stage_.commit(team_[1], {moved}).status, 200);
    world_.run_for(2s);
  };
  draw(1, 2);
  node(far[0]).crash(Crash::process);
  world_.run_for(5s);
  draw(2, 3);
  overrule_the_first_of_both_teams(far);
  EXPECT_EQ(stage_.ask(team_[1], check::get(check::items_target({.id = id}, 1))).status, 200);
  for (int32_t index = 0; index < kTowns; ++index) {
    const Answered found = stage_.search(team_[1], town(index));
    ASSERT_EQ(found.status, 200) << found.body;
    EXPECT_THAT(found.document.features, testing::SizeIs(index == 2 || index == 3 ? 1 : 0)) << index;
  }
}

// So the shards that lost nothing agree among themselves, and may merge before they hear of the override.
TEST_F(OverrideAmongMany, NoClientWritesATornFeatureBeforeTheMending) {
  using Op = check::Write::Op;
  const std::string id = stage_.commit(team_[1], {house_in(town(0))}).document.ids.at(0);
  world_.run_for(2s);
  node(team_[0]).crash(Crash::process);
  world_.run_for(5s);
  ASSERT_EQ(stage_.commit(team_[1], {{Op::replace, {.id = id}, river().item}}).status, 200);
  overrule_without_an_unrelated_shard();
  for (const check::Write& write :
       {check::Write{Op::replace, {.id = id}, house_in(town(0)).item}, check::Write{Op::erase, {.id = id}}}) {
    const Answered refused = stage_.commit(team_[1], {write});
    EXPECT_EQ(refused.status, 503);
    EXPECT_THAT(refused.body, HasSubstr("compared"));
  }
}

// An operator who believed otherwise would go on to replace the next disk.
TEST_F(OverrideAmongMany, AnEmptyDiskStillCountsAsWaitingUnderANewLeaderOfTheCatalogue) {
  const auto survey = [&] {
    return stage_.cluster.run(stage_.cluster.survey(team_[2], 10s)).value().value();
  };
  std::set<NodeId> catalogue = survey().catalogue;
  for (const NodeId id : team_) catalogue.erase(id);
  ASSERT_THAT(catalogue, testing::SizeIs(3));
  node(team_[0]).crash(Crash::process);
  lose_disks({team_[1]});
  node(team_[1]).start();
  for (const NodeId id : catalogue) {
    world_.run_for(5s);
    node(id).crash(Crash::process);
    for (int look = 0; look < 20; ++look, world_.run_for(10ms)) {
      simdjson::dom::parser parser;
      const auto empty =
          parser.parse(stage_.ask(team_[2], check::get("/cluster")).body)["nodes"].at(team_[1] - 1);
      ASSERT_TRUE(!bool(empty["up"]) || uint64_t(empty["waiting"]) > 0) << simdjson::minify(empty);
    }
    node(id).start();
  }
}

// The first town's shard loses what is done to a river, and the others keep it.
class TornPast : public Override {
 protected:
  using Op = check::Write::Op;

  TornPast() {
    const std::string roads = "/collections/" + check::collection_name("roads");
    EXPECT_EQ(ask({"PATCH", roads, {}, R"({"historySeconds":86400})"}).status, 200);
  }
  Answered ask(HttpRequest request) { return stage_.ask(team_[1], std::move(request)); }
  Answered commit(const check::Write& write) {
    Answered done = stage_.commit(team_[1], {write});
    EXPECT_EQ(done.status, 200) << done.body;
    return done;
  }
  Timestamp pin() { return ask(check::post("/snapshots", "{}")).document.snapshot.value(); }
  Answered search_at(Timestamp at, const check::Area& area) {
    return stage_.search(team_[1], area, "&snapshot=" + check::describe(at));
  }
  int feed_since(Timestamp since, const check::Area& area) {
    return ask(check::get(check::changes_target({.area = area}, since, 10))).status;
  }
  void fall_behind() {
    world_.run_for(2s);
    node(team_[0]).crash(Crash::process);
    world_.run_for(5s);
  }
  void lose_and_mend() {
    world_.run_for(2s);
    lose_disks({team_[1], team_[2]});
    start_and_overrule(team_);
  }
  void lose_a_deletion_away_from_its_home(FunctionRef<void()> then) {
    const std::string id = commit(river()).document.ids.at(0);
    const std::vector<NodeId>& home = team_;
    std::vector<NodeId> far;
    for (int32_t index = 1; index < kTowns; ++index) {
      const std::vector<NodeId> team = stage_.shard_of(index).replicas;
      const auto is_at_home = [&](NodeId each) { return std::ranges::count(home, each) > 0; };
      if (std::ranges::count_if(team, is_at_home) <= 1) far = team;
    }
    ASSERT_THAT(far, testing::SizeIs(3));
    world_.run_for(2s);
    node(far[0]).crash(Crash::process);
    world_.run_for(5s);
    ASSERT_EQ(stage_.commit(far[1], {{Op::erase, {.id = id}}}).status, 200);
    world_.run_for(2s);
    then();
    lose_disks({far[1], far[2]});
    for (const NodeId each : far) stage_.cluster.introduce(each);
    start_and_overrule(far);
  }
  void delete_the_roads() {
    ASSERT_EQ(ask({"DELETE", "/collections/" + check::collection_name("roads")}).status, 204);
  }
  void undelete_the_roads() {
    simdjson::dom::parser parser;
    const uint64_t number =
        parser.parse(ask(check::get("/cluster/deleted-collections")).body)["collections"].at(0)["number"];
    const HttpRequest undelete =
        check::post(fmt::format("/cluster/deleted-collections/{}/undelete", number),
                    fmt::format(R"({{"as":"{}"}})", check::collection_name("roads")));
    ASSERT_EQ(ask(undelete).status / 100, 2);
    world_.run_for(10s);
  }
  void expect_every_town_to_refuse(Timestamp at) {
    for (int32_t index = 0; index < kTowns; ++index) {
      const Answered refused = search_at(at, town(index));
      EXPECT_EQ(refused.status, 410) << index;
      EXPECT_THAT(refused.body, HasSubstr("override"));
    }
  }

  static constexpr check::Area kHills{0, 20, 16 * kTowns, 30};
};

TEST_F(TornPast, IsRefusedOnlyWhereAndWhenCopiesDisagree) {
  const Timestamp before = pin();
  fall_behind();
  commit(river());
  const Timestamp lost = pin();
  lose_and_mend();
  const Timestamp after = pin();
  expect_every_town_to_refuse(lost);
  EXPECT_EQ(feed_since(before, town(0)), 410);
  EXPECT_EQ(feed_since(lost, town(kTowns - 1)), 410);
  const std::string count = "/collections/" + check::collection_name("roads") + "/count?snapshot=";
  EXPECT_EQ(ask(check::get(count + check::describe(lost))).status, 410);

  EXPECT_EQ(search_at(lost, kHills).status, 200);
  EXPECT_EQ(feed_since(before, kHills), 200);
  EXPECT_EQ(search_at(before, kValley).status, 200);
  EXPECT_EQ(search_at(after, kValley).status, 200);
  EXPECT_EQ(feed_since(after, kValley), 200);
}

TEST_F(TornPast, LeavesAFeatureThatOnlyItsHomeHasMissed) {
  fall_behind();
  const std::string id = commit(river()).document.ids.at(0);
  lose_and_mend();
  EXPECT_EQ(ask(check::get("/collections/" + check::collection_name("roads") + "/items/" + id)).status, 200);
  for (int32_t index = 0; index < kTowns; ++index)
    EXPECT_THAT(stage_.search(team_[1], town(index)).document.features, testing::SizeIs(1));
}

TEST_F(TornPast, LeavesAFeatureOfADeletedCollectionThatOnlyItsHomeHasMissed) {
  fall_behind();
  const std::string id = commit(river()).document.ids.at(0);
  delete_the_roads();
  lose_and_mend();
  undelete_the_roads();
  EXPECT_EQ(ask(check::get(check::items_target({.id = id}, 1))).status, 200);
  for (int32_t index = 0; index < kTowns; ++index)
    EXPECT_THAT(stage_.search(team_[1], town(index)).document.features, testing::SizeIs(1));
}

TEST_F(TornPast, RevivesNoFeatureWhoseDeletionOnlyItsCopiesHaveMissed) {
  lose_a_deletion_away_from_its_home([] {});
  expect_houses(0);
}

TEST_F(TornPast, RevivesNoSuchFeatureInADeletedCollection) {
  lose_a_deletion_away_from_its_home([&] { delete_the_roads(); });
  undelete_the_roads();
  expect_houses(0);
}

// No row of the present shows that.
TEST_F(TornPast, IsRefusedWhereAFeatureCameAndWentInTheLostTime) {
  fall_behind();
  const std::string id = commit(river()).document.ids.at(0);
  const Timestamp lost = pin();
  commit({Op::erase, {.id = id}});
  const Timestamp gone = pin();
  lose_and_mend();
  expect_every_town_to_refuse(lost);
  EXPECT_EQ(search_at(gone, kValley).status, 200);
}

// A merge brings versions home that the home never had.
TEST_F(TornPast, GivesAFeatureOneHistoryBeforeAndAfterMerges) {
  const std::string id = commit(house_in(town(0))).document.ids.at(0);
  fall_behind();
  commit({Op::replace, {.id = id}, house_in(town(1)).item});
  const Timestamp lost = pin();
  commit({Op::replace, {.id = id}, house_in(town(0)).item});
  lose_and_mend();
  const std::string feature = "/collections/" + check::collection_name("roads") + "/items/" + id;
  const Answered history = ask(check::get(feature + "/history"));
  ASSERT_EQ(history.status, 200);
  world_.run_for(30min);
  ASSERT_EQ(stage_.cluster.shards(1).size(), 2);
  EXPECT_EQ(ask(check::get(feature + "/history")).status, 410);
  EXPECT_EQ(ask(check::get(feature + "?snapshot=" + check::describe(lost))).status, 410);
  EXPECT_EQ(ask(check::get(feature)).status, 200);
}

TEST_F(TornPast, LetsAWorkspaceOfThatTimeRebaseAndLand) {
  fall_behind();
  commit(river());
  const std::string workspace =
      "/workspaces/" + ask(check::post("/workspaces", R"({"name":"w"})")).document.id;
  const HttpRequest search = check::get(workspace + check::items_target({.area = kValley}, 10));
  ASSERT_EQ(ask(search).status, 200);
  lose_and_mend();
  const std::string body = check::transaction_body({}, {house_in(town(1))});
  ASSERT_EQ(ask(check::post(workspace + "/transactions", body)).status, 200);
  const Answered refused = ask(search);
  EXPECT_EQ(refused.status, 410);
  EXPECT_THAT(refused.body, HasSubstr("rebase"));
  rebase(team_[1], workspace);
  EXPECT_EQ(ask(search).status, 200);
  EXPECT_EQ(ask(check::post(workspace + "/commit")).status, 200);
}

// Known issues.
using OpenOverride = Override;
using OpenOverrideAmongMany = OverrideAmongMany;

// The shard that saw the deletion has none of the surviving copy's area, and is not asked.
TEST_F(OpenOverrideAmongMany, RevivesNoFeatureThatWasMovedAndThenDeleted) {
  using Op = check::Write::Op;
  const std::vector<NodeId> far = stage_.shard_of(1).replicas;
  node(team_[0]).crash(Crash::process);
  world_.run_for(5s);
  const std::string id = stage_.commit(team_[1], {house_in(town(0))}).document.ids.at(0);
  ASSERT_EQ(stage_.commit(team_[1], {{Op::replace, {.id = id}, house_in(town(1)).item}}).status, 200);
  world_.run_for(2s);
  node(far[0]).crash(Crash::process);
  world_.run_for(5s);
  ASSERT_EQ(stage_.commit(team_[1], {{Op::replace, {.id = id}, house_in(town(3)).item}}).status, 200);
  ASSERT_EQ(stage_.commit(team_[1], {{Op::erase, {.id = id}}}).status, 200);
  world_.run_for(2s);
  overrule_the_first_of_both_teams(far);
  const int status = stage_.ask(team_[1], check::get(check::items_target({.id = id}, 1))).status;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, 404), "200");
}

// See journal/closed-after-an-override.md.
TEST_F(OpenOverrideAmongMany, OpensAShardWhileAnUnrelatedOneHasNoMajority) {
  overrule_without_an_unrelated_shard();
  const Answered found = stage_.search(team_[0], town(0));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(found.status, 200) << found.body, "compared");
}

TEST_F(OpenOverride, KeepsAllOfACommitOrNone) {
  node(team_[0]).crash(Crash::process);
  world_.run_for(5s);
  std::vector<check::Write> houses;
  for (int32_t index = 0; index < kTowns; ++index) houses.push_back(house_in(town(index)));
  ASSERT_EQ(stage_.commit(team_[1], houses).status, 200);
  world_.run_for(2s);
  lose_disks({team_[1], team_[2]});
  start_and_overrule(team_);
  const Answered found = stage_.search(team_[0], kValley);
  ASSERT_EQ(found.status, 200) << found.body;
  const size_t kept = found.document.features.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(kept, testing::AnyOf(0U, houses.size())), "");
}

TEST_F(OpenOverride, MakesAPartlyLostCommitWholeOrRefusesItsKeyedRetry) {
  node(team_[0]).crash(Crash::process);
  world_.run_for(5s);
  std::vector<check::Write> houses;
  for (int32_t index = 0; index < kTowns; ++index) houses.push_back(house_in(town(index)));
  const HttpRequest commit =
      check::with_retry_key(check::post("/transactions", check::transaction_body({}, houses)), 1);
  ASSERT_EQ(stage_.ask(team_[1], commit).status, 200);
  world_.run_for(2s);
  lose_disks({team_[1], team_[2]});
  start_and_overrule(team_);
  const int status = stage_.ask(team_[0], commit).status;
  const Answered found = stage_.search(team_[0], kValley);
  ASSERT_EQ(found.status, 200) << found.body;
  const bool is_true = status != 200 || found.document.features.size() == houses.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_true), "is_true");
}

TEST_F(OpenOverride, KeepsOrRefusesAPinOfAWhollyLostCommit) {
  node(team_[0]).crash(Crash::process);
  world_.run_for(5s);
  ASSERT_EQ(stage_.commit(team_[1], {house_in(town(0))}).status, 200);
  const Timestamp pin = stage_.ask(team_[1], check::post("/snapshots", "{}")).document.snapshot.value();
  lose_disks({team_[1], team_[2]});
  start_and_overrule(team_);
  const Answered found = stage_.search(team_[0], town(0), "&snapshot=" + check::describe(pin));
  ASSERT_EQ(found.status, 200) << found.body;
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(found.document.features, testing::SizeIs(1)), "size");
}

// A new leader must log an entry, on a majority. Whether that succeeds varies with the election.
TEST(OpenFullDisks, LeaveAShardReadableWhenItsLeaderDies) {
  std::set<int> statuses;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    Stage stage({}, seed);
    const NodeId leader = stage.shard_of(0).leader, other = leader % 3 + 1;
    stage.cluster.node(other).for_each_env(
        [](SimEnv& env) { env.disk().faults.capacity -= env.disk().free_bytes(); });
    stage.world.run_for(5s);
    ASSERT_EQ(stage.search(other, town(0)).status, 200);
    stage.cluster.node(leader).crash(Crash::process);
    stage.world.run_for(10s);
    statuses.insert(stage.search(other, town(0)).status);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(statuses, testing::ElementsAre(200)), "503");
}

}  // namespace
}  // namespace varde::sim
