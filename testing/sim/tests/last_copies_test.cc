// Known issues: a river is lost in the shard of its id, and the mending does not put it back from the others.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <simdjson.h>

#include "sim/rolling_upgrade.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

class OpenLastCopies : public testing::Test {
 protected:
  explicit OpenLastCopies(
      ClusterOptions options = {.nodes = 7, .settings = {.shard_features = 15000, .repair_after = 24h}})
      : stage_(std::move(options)) {}

  SimNode& node(NodeId id) { return stage_.cluster.node(id); }
  Answered ask(HttpRequest request) { return stage_.ask(team_[1], std::move(request)); }
  Answered commit(const std::vector<check::Write>& writes) {
    Answered done = stage_.commit(team_[1], writes);
    EXPECT_EQ(done.status, 200) << done.body;
    return done;
  }
  void fall_behind() {
    world_.run_for(2s);
    node(team_[0]).crash(Crash::process);
    world_.run_for(5s);
  }
  void lose_the_others_and_overrule(NodeId asked) {
    world_.run_for(2s);
    for (const NodeId id : {team_[1], team_[2]}) {
      node(id).crash(Crash::power);
      node(id).replace_disks();
    }
    for (const NodeId id : team_) node(id).start();
    world_.run_for(10s);
    for (int round = 0; round < 4; ++round) {
      for (const NodeId id : team_) {
        const std::string path = fmt::format("/cluster/nodes/{}/trust-disk", id);
        EXPECT_EQ(stage_.ask(asked, check::post(path, R"({"acceptLoss":true})")).status, 200);
      }
      world_.run_for(3s);
    }
    world_.run_for(10s);
  }
  int read(const std::string& id) { return ask(check::get(check::items_target({.id = id}, 1))).status; }

  Stage stage_;
  World& world_ = stage_.world;
  const std::vector<NodeId> team_ = stage_.shard_of(0).replicas;
};

// The first town's shard loses the river to a machine that returns from an image, and goes on. By the time of
// an override, it cannot show that it has not deleted it.
TEST_F(OpenLastCopies, AreUsedAlthoughTheHomeHasCleanedUpThatTime) {
  fall_behind();
  SimNode::Image image = node(team_[1]).image();
  const auto note = world_.host(host_id(team_[1], 0)).note();
  image.notes.emplace_back(note.begin(), note.end());
  const std::string id = commit({river()}).document.ids.at(0);
  world_.run_for(2s);
  for (const NodeId each : {team_[1], team_[2]}) node(each).crash(Crash::process);
  node(team_[1]).restore(image);
  // A bystander that shares another shard with it would notice the image, and so prevent the loss.
  for (NodeId other = 1; other <= 7; ++other) {
    if (other == team_[0] || other == team_[1]) continue;
    world_.cut(other, team_[1]);
    world_.cut(team_[1], other);
  }
  for (const NodeId each : {team_[0], team_[1]}) node(each).start();
  world_.run_for(10s);
  world_.heal();
  node(team_[2]).start();
  world_.run_for(10s);
  // Only files are cleaned, so it also gets enough houses for a checkpoint, and too many for a merge.
  for (int round = 0; round < 200; ++round)
    commit({{check::Write::Op::erase, {.id = commit({house_in(town(0))}).document.ids.at(0)}}});
  for (int round = 0; round < 21; ++round) commit(std::vector(500, house_in(town(0))));
  world_.run_for(10min);
  ASSERT_EQ(read(id), 404);
  size_t copies = 0;
  for (int32_t index = 1; index < kTowns; ++index)
    copies += stage_.search(team_[1], town(index)).document.features.size();
  ASSERT_GT(copies, 0);
  fall_behind();
  lose_the_others_and_overrule(team_[0]);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read(id), 200), "404");
}

}  // namespace
}  // namespace varde::sim
