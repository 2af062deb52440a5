// A node that has missed a change of a collection must not act as if there had been none.
#include <gmock/gmock.h>

#include "shard/protocol/fence.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

class Unheard : public testing::Test {
 protected:
  int patch(NodeId node, Bytes body) {
    return stage_.ask(node, {"PATCH", roads_, {}, std::move(body)}).status;
  }
  [[nodiscard]] static std::vector<NodeId> followers_of(const ShardState& shard) {
    std::vector<NodeId> followers = shard.replicas;
    std::erase(followers, shard.leader);
    return followers;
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

TEST_F(Unheard, AChangeIsNotAcknowledgedWhenNoHostHasAnswered) {
  std::vector<Key> cuts;
  for (int32_t x = 1; x < 20; ++x) cuts.push_back(key_at({x, 0}));
  ASSERT_EQ(stage_.ask(1, split_request(cuts)).status, 204);
  stage_.world.run_for(10s);
  // A leader vouches for its shard only for a moment after it has been cut off.
  for (Duration delay = 0ms; delay < 250ms; delay += 25ms) {
    const Survey survey = *stage_.cluster.run(stage_.cluster.survey(1, 10s)).value();
    const auto spares_the_catalogue = [&](const ShardState& shard) {
      return !std::ranges::all_of(followers_of(shard),
                                  [&](NodeId id) { return survey.catalogue.contains(id); });
    };
    const ShardState shard = *std::ranges::find_if(survey.shards, spares_the_catalogue);
    bool struck = false;
    stage_.world.watch = [&](HostId /*from*/, HostId /*to*/, BytesView message) {
      if (Decoder(message).read<Verb>() != HostFenceRequest::kVerbOfTree || std::exchange(struck, true))
        return;
      stage_.world.after(0s, [&] {
        for (const NodeId follower : followers_of(shard)) stage_.world.isolate(follower);
        stage_.for_each_env([](SimEnv& env) { env.stick_disk(true); });
      });
      stage_.world.after(501ms + delay,
                         [&] { stage_.for_each_env([](SimEnv& env) { env.stick_disk(false); }); });
    };
    EXPECT_EQ(patch(shard.leader, R"({"title":"renamed"})"), 504);
    stage_.world.watch = {};
    ASSERT_TRUE(struck);
    stage_.world.heal();
    ASSERT_EQ(stage_.ask(1, split_request(cuts)).status, 204);
    stage_.world.run_for(5s);
  }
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
