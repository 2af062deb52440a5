// A try leaves its refusal in a shard, and dies before anybody is told. Only the records of 0.3.0 have this
// race, and tests/api/test_untold_refusals.py meets it only by timing.
#include <gmock/gmock.h>

#include "shard/protocol/messages.h"
#include "sim/rolling_upgrade.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

TEST(UntoldRefusal, DoesNotStandInForOneThatStopsACommit) {
  // With one replica of each shard, no leader moves while a link is cut.
  Stage stage({.settings = {.replicas = 1}, .release = kThirdRelease});
  World& world = stage.world;
  const NodeId catalogue = *stage.cluster.run(stage.cluster.survey(1, 5s))->value().catalogue.begin();
  int32_t index = 0;
  while (stage.shard_of(index).leader == catalogue) ++index;
  const NodeId holder = stage.shard_of(index).leader, other = 6 - catalogue - holder;
  const std::string log = check::transaction_body({}, {house_in(town(index))});
  const HttpRequest write = check::with_retry_key(
      check::post("/transactions",
                  log.substr(0, log.rfind(']')) + R"(,{"op":"insert","collection":"wells","feature":
                  {"type":"Feature","id":7,"geometry":null,"properties":{}}}]})"),
      1);
  const auto make = [&](std::string_view ids) {
    return stage.ask(catalogue,
                     check::post("/collections", fmt::format(R"({{"id":"wells","ids":"{}"}})", ids)));
  };
  const HttpRequest deletion{"DELETE", "/collections/wells"};
  ASSERT_EQ(make("client").status, 201);
  ASSERT_EQ(stage.ask(catalogue, deletion).status, 204);
  world.run_for(3s);

  bool votes = false;
  world.watch = [&](HostId from, HostId to, BytesView message) {
    votes |= node_of(from) == other && node_of(to) == holder &&
             Decoder(message).read<Verb>() == VoteRequest::kVerb;
  };
  const auto die = [&] {
    ASSERT_TRUE(world.run_until([&] { return votes; }, 5s));
    stage.cluster.node(other).pause(true);
    world.run_for(100ms);
    stage.cluster.node(other).crash(Crash::process);
  };
  ASSERT_EQ(stage.ask(other, write, die).status, 0);
  world.watch = nullptr;
  stage.cluster.node(other).start();
  world.run_for(5s);
  ASSERT_EQ(make("server").status, 201);
  world.run_for(3s);

  // Neither the shard nor its node hears of the successor's deletion.
  world.cut(catalogue, holder);
  std::vector<int> told;
  const auto try_twice = [&] {
    world.run_for(1s);
    for (const NodeId node : {other, holder}) told.push_back(stage.ask(node, write).status);
    world.heal();
  };
  stage.ask(catalogue, deletion, try_twice);
  world.run_for(5s);
  told.push_back(stage.ask(other, write).status);
  const size_t stored = stage.search(other, town(index)).document.features.size();
  std::erase_if(told, [](int status) { return status >= 500; });
  EXPECT_THAT(told, testing::Each(stored == 0 ? 404 : 200));
}

}  // namespace
}  // namespace varde::sim
