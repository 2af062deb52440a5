// What a commit across shards leaves to be done after its reply.
#include <gtest/gtest.h>

#include "shard/protocol/messages.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

void commit_across_shards(Stage& stage, int times) {
  for (int i = 0; i < times; ++i) ASSERT_EQ(stage.commit(1, {river()}).status, 200);
}

TEST(Outcomes, ShardsAskEachOtherOnlyWhenManyCanBeForgotten) {
  Stage stage({.nodes = 6});
  int questions = 0;
  stage.world.watch = [&](HostId /*from*/, HostId /*to*/, BytesView message) {
    if (Decoder(message).read<Verb>() == OldestPreparedRequest::kVerb) ++questions;
  };
  commit_across_shards(stage, 5);
  stage.world.run_for(20s);
  EXPECT_EQ(questions, 0);
  commit_across_shards(stage, 40);
  stage.world.run_for(30s);
  EXPECT_GT(questions, 0);
  stage.world.watch = nullptr;
}

TEST(Outcomes, AReaderDoesNotWaitForThePingThatWouldCarryOne) {
  Stage stage({.nodes = 6});
  ASSERT_EQ(stage.search(1, town(2)).status, 200);
  for (const Duration rest : {0ms, 5ms, 50ms, 150ms}) {
    commit_across_shards(stage, 1);
    stage.world.run_for(rest);
    const Duration began = stage.world.now();
    EXPECT_EQ(stage.search(1, town(2)).status, 200);
    EXPECT_LT(stage.world.now() - began, 25ms);
  }
}

}  // namespace
}  // namespace varde::sim
