// A check of rules whose node dies is taken up again within half a minute, and no other is.
#include <gmock/gmock.h>

#include "shard/protocol/fence.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

// The check waits for a shard whose only replica is on a paused node.
class OrphanedCheck : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    stage_.world.run_for(10s + 1s * GetParam());  // The catalogue ticks every 10 s.
    keeper_ = *stage_.cluster.run(stage_.cluster.survey(1, 10s)).value()->catalogue.begin();
    for (const ShardState& shard : stage_.cluster.shards(keeper_)) {
      if (shard.leader != keeper_) paused_ = shard.leader;
    }
    while (checker_ == keeper_ || checker_ == paused_) ++checker_;
    stage_.cluster.node(paused_).pause(true);
    const std::string roads = "/collections/" + check::collection_name("roads");
    ASSERT_EQ(stage_.ask(checker_, {"PATCH", roads, {}, R"({"enforce":true})"}).status, 202);
  }

  // The catalogue's leader sends the paused node a fence only as a checker.
  bool keeper_checks_within(Duration limit) {
    bool checks = false;
    stage_.world.watch = [&](HostId from, HostId /*to*/, BytesView message) {
      const auto verb = Decoder(message).read<Verb>();
      checks |=
          node_of(from) == keeper_ && (verb == HostFenceRequest::kVerbOfTree || verb == FenceRequest::kVerb);
    };
    stage_.world.run_until([&] { return checks; }, limit);
    stage_.world.watch = {};
    return checks;
  }

  Stage stage_{{.nodes = 6, .settings = {.replicas = 1, .repair_after = 1h}}};
  NodeId keeper_ = 0, paused_ = 0, checker_ = 1;
};

TEST_P(OrphanedCheck, IsTakenUpWithinHalfAMinute) {
  EXPECT_FALSE(keeper_checks_within(1min));
  stage_.cluster.node(checker_).crash(Crash::process);
  EXPECT_TRUE(keeper_checks_within(25s));
}

INSTANTIATE_TEST_SUITE_P(Ticks, OrphanedCheck, testing::Values(0, 3, 6, 9));

}  // namespace
}  // namespace varde::sim
