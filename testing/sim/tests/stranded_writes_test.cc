// Large writes that were sent to a shard just before it fell silent.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

constexpr size_t kWriters = 48;

HttpRequest large_insert(const check::Area& area) {
  check::Write house = house_in(area);
  std::string body = check::transaction_body({}, {house});
  const std::string_view properties = R"("properties":{)";
  body.insert(body.find(properties) + properties.size(), fmt::format(R"("text":"{:x<80000}",)", ""));
  return check::post("/transactions", std::move(body));
}

// They are in doubt, and keep their memory until their deadline.
TEST(OpenStrandedWrites, LeaveMemoryToOtherShards) {
  Stage stage({.nodes = 2, .settings = {.replicas = 1}, .memory_bytes = 64 << 20});
  const NodeId keeper = *stage.cluster.run(stage.cluster.survey(1, 5s)).value().value().catalogue.begin();
  std::map<bool, check::Area> kept;  // A town on the catalogue's node, and one on the other.
  for (int32_t index = 0; index < kTowns; ++index) kept[stage.shard_of(index).leader == keeper] = town(index);
  ASSERT_EQ(kept.size(), 2);
  for (const auto& [_, area] : kept) {
    const Answered reply = stage.ask(keeper, large_insert(area));
    ASSERT_EQ(reply.status, 200) << reply.body;
  }

  stage.cluster.node(3 - keeper).pause(true);
  Scope writers;
  for (size_t writer = 0; writer < kWriters; ++writer) {
    std::ignore = start(stage.cluster.clients(), writers,
                        stage.cluster.send(keeper - 1, large_insert(kept[false]), 30s));
  }
  stage.world.run_for(500ms);
  const Answered reply = stage.ask(keeper, large_insert(kept[true]));
  ASSERT_TRUE(reply.status == 200 || reply.body.find("this node's memory") != std::string::npos)
      << reply.body;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reply.status, 200), "429");
}

}  // namespace
}  // namespace varde::sim
