// A commit across two shards arrives while one of them is freezing to join the other. The neighbour has
// then prepared a part that needs the frozen shard's vote, and cannot absorb it until that part is finished.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "shard/protocol/messages.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

TEST(Merge, GivesWayToACommitThatNeedsTheFrozenShard) {
  int delayed = 0;
  for (Duration delay = 0us; delay < 3ms; delay += 200us) {
    SCOPED_TRACE(fmt::format("{} microseconds after the offer", delay / 1us));
    bool offered = false, frozen = false;
    Stage stage({.nodes = 6});
    const size_t shards = stage.cluster.shards(1).size();
    stage.world.watch = [&](HostId /*from*/, HostId /*to*/, BytesView message) {
      const auto verb = Decoder(message).read<Verb>();
      offered |= verb == MergeOffer::kVerb;
      frozen |= verb == AbsorbRequest::kVerb;
    };
    ASSERT_TRUE(stage.world.run_until([&] { return offered; }, 2min));
    stage.world.run_for(delay);

    const Duration began = stage.world.now();
    ASSERT_EQ(stage.commit(1, {river()}).status, 200);
    // The neighbour waits this long for its prepared parts before it declines.
    delayed += frozen && stage.world.now() - began > 50ms ? 1 : 0;
    EXPECT_LT(stage.time_until_writable(2, kValley), 1s);

    stage.world.run_for(5min);
    EXPECT_LT(stage.cluster.shards(1).size(), shards);
    EXPECT_THAT(stage.search(3, kValley).document.features, testing::SizeIs(2));
  }
  EXPECT_GT(delayed, 0);
}

TEST(Merge, LeavesAShardThatIsSmallOnlyInItsFiles) {
  Stage stage({.nodes = 1});
  std::string fields = R"("a":1)";
  for (int field = 0; field < 40; ++field)
    fields += fmt::format(R"(,"a_rather_long_name_of_a_field_{}":"a value that many features share")", field);
  const std::string insert =
      fmt::format(R"({{"op":"insert","collection":"{}","feature":{{"type":"Feature","properties":{{{}}},)"
                  R"("geometry":{{"type":"Point","coordinates":[10.02,{}]}}}}}})",
                  check::collection_name("roads"), fields, check::latitude(3));
  const std::string body = fmt::format(R"({{"writes":[{}]}})", fmt::join(std::vector(50, insert), ","));
  for (int batch = 0; batch < 100; ++batch)
    ASSERT_EQ(stage.ask(1, check::post("/transactions", body)).status, 200);
  stage.world.run_for(1h);
  EXPECT_THAT(stage.cluster.shards(1), testing::SizeIs(3)) << "one before it, and one off the map";
}

}  // namespace
}  // namespace varde::sim
