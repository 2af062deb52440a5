// Two commits write one feature, and the first one's outcome is slow to reach a shard that has a copy of it.
#include <gmock/gmock.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

using check::Write;

enum class First : uint8_t { insert, update, landing };

class Overtaking : public testing::TestWithParam<First> {
 protected:
  HttpRequest first_commit(Stage& stage) {
    if (GetParam() == First::insert) return transaction("", river());
    const Write update{Write::Op::update,
                       {check::Layer::roads, stage.commit(1, {river()}).document.ids.at(0)},
                       {.fields = {7}},
                       1};
    if (GetParam() == First::update) return transaction("", update);
    const std::string root = stage.open_workspace();
    EXPECT_EQ(stage.ask(1, transaction(root, update)).status, 200);
    return check::post(root + "/commit");
  }

 private:
  static HttpRequest transaction(const std::string& root, const Write& write) {
    return check::post(root + "/transactions", check::transaction_body({}, {write}));
  }
};

TEST_P(Overtaking, LeavesNoCopyOfADeletedRiver) {
  int deletions = 0;
  for (uint64_t step = 0;; ++step) {
    SCOPED_TRACE(fmt::format("after {} events", step));
    Stage stage;
    const NodeId coordinator = stage.shard_of(0).leader;
    NodeId laggard = coordinator;
    for (int32_t index = 1; laggard == coordinator; ++index) laggard = stage.shard_of(index).leader;
    const NodeId third = 6 - coordinator - laggard;

    Scope scope;
    const auto reply =
        start(stage.cluster.clients(), scope, stage.cluster.send(coordinator - 1, first_commit(stage), 1h));
    const uint64_t last_event = stage.world.events() + step;
    stage.world.run_until([&] { return stage.world.events() >= last_event; });
    if (reply.ready()) break;
    stage.world.cut(coordinator, laggard);
    stage.world.after(80ms, [&] { stage.world.heal(); });
    stage.world.run_for(20ms);
    const Answered home = stage.search(third, town(0));
    if (home.document.features.empty()) continue;
    ++deletions;

    const std::string& id = home.document.features[0].first;
    std::vector<Write> writes{{Write::Op::erase, {check::Layer::roads, id}}};
    for (int32_t index = 0; index < kTowns; ++index) writes.push_back(house_in(town(index)));
    ASSERT_EQ(stage.commit(third, writes).status, 200);
    stage.world.run_for(5s);
    for (int32_t index = 0; index < kTowns; ++index)
      ASSERT_THAT(stage.search(third, town(index)).document.features, testing::SizeIs(1)) << index;
  }
  EXPECT_GT(deletions, 0);
}

INSTANTIATE_TEST_SUITE_P(After, Overtaking, testing::Values(First::insert, First::update, First::landing));

}  // namespace
}  // namespace varde::sim
