// The five-shard river: its coordinator fails after every single event of the commit, and stays away.
#include <gtest/gtest.h>

#include "sim/nemesis.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

struct Mishap {
  Fault fault;
  bool with_a_leader;  // The leader of the middle shard fails at the same moment.
};

void strike(Stage& stage, Fault fault, NodeId node) {
  if (fault == Fault::kill) stage.cluster.node(node).crash(Crash::process);
  if (fault == Fault::power_loss) stage.cluster.node(node).crash(Crash::power);
  if (fault == Fault::pause) stage.cluster.node(node).pause(true);
  if (fault == Fault::isolation) stage.world.isolate(node);
}

size_t count_markers(const Answered& valley) {
  return std::ranges::count_if(valley.document.features,
                               [](const auto& feature) { return feature.second.fields[0] == 7; });
}

class River : public testing::TestWithParam<Mishap> {};

TEST_P(River, IsAllOrNothingAndSoonOutOfTheWay) {
  const auto [fault, with_a_leader] = GetParam();
  std::vector<check::Write> writes{river()};
  for (int32_t index = 0; index < kTowns; ++index) writes.push_back(house_in(town(index)));
  for (check::Write& write : writes) write.item.fields[0] = 7;

  std::vector<Duration> waits;
  std::set<size_t> outcomes;
  for (uint64_t step = 0, steps_since_reply = 0; steps_since_reply < 40; ++step) {
    SCOPED_TRACE(fmt::format("after {} events", step));
    Stage stage({.nodes = 5, .settings = {.replicas = with_a_leader ? 5U : 3U}});
    const NodeId leader = stage.shard_of(2).leader, coordinator = leader % 5 + 1,
                 observer = coordinator % 5 + 1;
    const std::string receipt = stage.search(coordinator, kValley).document.receipt;
    Scope scope;
    const auto reply = start(
        stage.cluster.clients(), scope,
        stage.cluster.send(coordinator - 1,
                           check::post("/transactions", check::transaction_body({receipt}, writes)), 1h));
    const uint64_t last_event = stage.world.events() + step;
    stage.world.run_until([&] { return stage.world.events() >= last_event; });
    const bool acknowledged = reply.ready();
    if (acknowledged) ASSERT_EQ((*stage.world.run(reply))->status, 200);
    steps_since_reply += acknowledged ? 1 : 0;
    strike(stage, fault, coordinator);
    if (with_a_leader) strike(stage, fault, leader);

    const Duration struck = stage.world.now();
    for (int32_t index = 0; index < kTowns; ++index) stage.time_until_writable(observer, town(index));
    waits.push_back(stage.world.now() - struck);
    ASSERT_LT(waits.back(), 10s);
    const size_t visible = count_markers(stage.search(observer, kValley));
    ASSERT_TRUE(visible == writes.size() || (visible == 0 && !acknowledged)) << visible;
    outcomes.insert(visible);

    // What the coordinator had left to say must change nothing: the towns it read have changed since.
    stage.world.heal();
    for (const NodeId node : {coordinator, leader}) stage.cluster.node(node).pause(false);
    stage.world.run_for(3s);
    const size_t later = count_markers(stage.search(observer, kValley));
    ASSERT_EQ(later, visible);
  }
  EXPECT_EQ(outcomes.size(), 2);
  std::ranges::sort(waits);
  EXPECT_LT(waits[waits.size() / 2], 3s);
  fmt::print("{} steps; writable again after {:.2f} s (median), {:.2f} s (longest)\n", waits.size(),
             waits[waits.size() / 2] / 1.0s, waits.back() / 1.0s);
}

INSTANTIATE_TEST_SUITE_P(Coordinator, River,
                         testing::Values(Mishap{Fault::kill, false}, Mishap{Fault::power_loss, false},
                                         Mishap{Fault::pause, false}, Mishap{Fault::isolation, false},
                                         Mishap{Fault::kill, true}, Mishap{Fault::power_loss, true},
                                         Mishap{Fault::pause, true}, Mishap{Fault::isolation, true}));

}  // namespace
}  // namespace varde::sim
