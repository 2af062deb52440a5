// A node that has missed a change of a collection must not act as if there had been none.
#include <gmock/gmock.h>

#include "catalog/protocol.h"
#include "shard/protocol/fence.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

std::vector<NodeId> followers_of(const ShardState& shard) {
  std::vector<NodeId> followers = shard.replicas;
  std::erase(followers, shard.leader);
  return followers;
}

class Unheard : public testing::Test {
 protected:
  int patch(NodeId node, Bytes body) {
    return stage_.ask(node, {"PATCH", roads_, {}, std::move(body)}).status;
  }

  // Into more shards than there are hosts, so that wide requests ask the hosts.
  void split_finely() {
    std::vector<Key> cuts;
    for (int32_t x = 1; x < 20; ++x) cuts.push_back(key_at({x, 0}));
    ASSERT_EQ(stage_.ask(1, split_request(cuts)).status, 204);
    stage_.world.run_for(5s);
  }

  void expect_no_deleted_features_at(NodeId node) {
    const NodeId other = node % 6 + 1;
    ASSERT_EQ(stage_.commit(other, {house_in(town(0))}).status, 200);
    HttpRequest search = check::get(check::items_target({.area = town(0)}, 100));
    search.headers.emplace_back("varde-read", "here");
    search.target +=
        fmt::format("&snapshot={:016x}", raw(stage_.ask(node, search).document.snapshot.value()));
    ASSERT_EQ(stage_.ask(node, search).document.features.size(), 1);

    stage_.world.isolate(node);
    stage_.cluster.node(node).pause(true);
    stage_.world.run_for(3s);
    ASSERT_EQ(stage_.ask(other, {"DELETE", roads_}).status, 204);
    EXPECT_EQ(stage_.ask(node, search, [&] { stage_.cluster.node(node).pause(false); }).status, 503);
  }

  Stage stage_{{.nodes = 6, .settings = {.repair_after = 1h}}};
  const std::string roads_ = "/collections/" + check::collection_name("roads");
};

TEST_F(Unheard, AFollowerServesNoSnapshotOfADeletedCollection) {
  expect_no_deleted_features_at(followers_of(stage_.shard_of(0)).front());
}

TEST_F(Unheard, NorDoesADeposedLeader) { expect_no_deleted_features_at(stage_.shard_of(0).leader); }

// The asker leads the only shard that loses its majority, and still vouches for it when the disks go on.
TEST(UnheardFence, IsNotAcknowledgedWhenNoHostHasAnswered) {
  Stage stage({.nodes = 9, .settings = {.repair_after = 1h}});
  std::vector<Key> cuts;
  for (int32_t x = 1; x < 9; ++x) cuts.push_back(key_at({x, 0}));
  ASSERT_EQ(stage.ask(1, split_request(cuts)).status, 204);
  stage.world.run_for(10s);
  const Survey survey = *stage.cluster.run(stage.cluster.survey(1, 10s)).value();
  ASSERT_GT(survey.shards.size(), 9);
  const auto falls_alone = [&](const ShardState& shard) {
    const auto has_both = [&](const auto& nodes) {
      return std::ranges::all_of(followers_of(shard),
                                 [&](NodeId id) { return std::ranges::count(nodes, id) > 0; });
    };
    return !has_both(survey.catalogue) && std::ranges::all_of(survey.shards, [&](const ShardState& other) {
      return other.leader == shard.leader || !has_both(other.replicas);
    });
  };
  const auto shard = std::ranges::find_if(survey.shards, falls_alone);
  ASSERT_NE(shard, survey.shards.end());
  // Idle hosts log no ceilings, and a leader without one vouches for nothing.
  ASSERT_EQ(stage.search(shard->leader, kValley).status, 200);

  bool struck = false;
  stage.world.watch = [&](HostId /*from*/, HostId /*to*/, BytesView message) {
    if (Decoder(message).read<Verb>() != HostFenceRequest::kVerbOfTree || std::exchange(struck, true)) return;
    stage.world.after(0s, [&] {
      for (const NodeId follower : followers_of(*shard)) stage.world.isolate(follower);
      stage.for_each_env([](SimEnv& env) { env.stick_disk(true); });
    });
    stage.world.after(600ms, [&] { stage.for_each_env([](SimEnv& env) { env.stick_disk(false); }); });
  };
  const std::string roads = "/collections/" + check::collection_name("roads");
  EXPECT_EQ(stage.ask(shard->leader, {"PATCH", roads, {}, R"({"title":"renamed"})"}).status, 504);
  stage.world.watch = {};
  EXPECT_TRUE(struck);
}

// Its cache still has the deleted collection under the name that the answer gives.
TEST_F(Unheard, ARebaseWaitsToHearOfASuccessor) {
  const std::set<NodeId> catalogue = stage_.cluster.run(stage_.cluster.survey(1, 10s)).value()->catalogue;
  NodeId deaf = 6;
  while (catalogue.contains(deaf)) --deaf;
  const NodeId other = *catalogue.begin();
  stage_.world.isolate(deaf);
  stage_.world.run_for(3s);
  ASSERT_EQ(stage_.ask(other, {"DELETE", roads_}).status, 204);
  const std::string name = check::collection_name("roads");
  ASSERT_EQ(stage_.ask(other, check::post("/collections", fmt::format(R"({{"id":"{}"}})", name))).status,
            201);
  const std::string id = stage_.commit(other, {house_in(town(0))}).document.ids.at(0);
  const std::string root =
      "/workspaces/" + stage_.ask(other, check::post("/workspaces", R"({"name":"w"})")).document.id;
  for (const std::string& where : {root, std::string()}) {
    const Bytes patch = fmt::format(R"({{"properties":{{"a":{}}}}})", where.size() + 2);
    ASSERT_EQ(stage_.ask(other, {"PATCH", fmt::format("{}{}/items/{}", where, roads_, id), {}, patch}).status,
              204);
  }
  const Bytes answers = check::rebase_body(stage_.ask(other, check::get(root + "/conflicts")).document.up_to,
                                           {{{check::Layer::roads, id}, "theirs"}}, "");
  stage_.world.after(1500ms, [&] { stage_.world.heal(); });
  const Answered reply = stage_.ask(deaf, check::post(root + "/rebase", answers));
  EXPECT_EQ(reply.status, 200) << reply.body;
}

TEST_F(Unheard, NoArchiveIsDeniedAtANodeThatMayHaveMissedItsStart) {
  EXPECT_EQ(stage_.ask(6, check::get("/cluster/archive")).status, 404);
  stage_.world.isolate(6);
  stage_.world.run_for(3s);
  EXPECT_EQ(stage_.ask(6, check::get("/cluster/archive")).status, 503);
}

// The silent node may be the only one that knows of a new node.
TEST_F(Unheard, AWideSearchConfirmsWhoTheHostsAreWhileOneIsSilent) {
  split_finely();
  const std::set<NodeId> catalogue = stage_.cluster.run(stage_.cluster.survey(1, 10s)).value()->catalogue;
  std::vector<NodeId> others;
  for (NodeId id = 1; id <= 6; ++id) {
    if (!catalogue.contains(id)) others.push_back(id);
  }
  const auto refreshes_in_a_search = [&] {
    int count = 0;
    stage_.world.watch = [&](HostId from, HostId /*to*/, BytesView message) {
      count += node_of(from) == others[0] && Decoder(message).read<Verb>() == catalog::Refresh::kVerb;
    };
    EXPECT_EQ(stage_.search(others[0], kValley).status, 200);
    stage_.world.watch = {};
    return count;
  };
  EXPECT_EQ(refreshes_in_a_search(), 0);
  stage_.cluster.node(others[1]).crash(Crash::process);
  stage_.world.run_for(5s);
  EXPECT_EQ(refreshes_in_a_search(), 1);
}

TEST_F(Unheard, AnIndexIsNotReadyWhileAShardsLeaderIsSilent) {
  const NodeId silent = stage_.shard_of(0).leader, other = silent % 6 + 1;
  ASSERT_EQ(patch(other, R"({"indexes":[{"fields":["a"]}]})"), 200);
  ASSERT_THAT(stage_.ask(other, check::get(roads_)).body, testing::HasSubstr("ready"));
  for (const NodeId node : stage_.shard_of(0).replicas) {
    if (node != other) stage_.world.isolate(node);
  }
  EXPECT_THAT(stage_.ask(other, check::get(roads_)).body, testing::HasSubstr("building"));
}

TEST(UnheardApproval, IsNotDemandedOnceItHasBeenLifted) {
  Stage stage({.accounts = true});
  const std::string roads = "/collections/" + check::collection_name("roads");
  ASSERT_EQ(stage.ask(3, {"PATCH", roads, {}, R"({"requireApproval":true})"}).status, 200);
  ASSERT_EQ(stage.commit(3, {house_in(town(0))}).status, 403);
  stage.world.isolate(3);
  stage.world.run_for(3s);
  ASSERT_EQ(stage.ask(1, {"PATCH", roads, {}, R"({"requireApproval":false})"}).status, 200);
  EXPECT_EQ(stage.commit(3, {house_in(town(0))}).status, 503);
}

}  // namespace
}  // namespace varde::sim
