#include "simenv/world.h"

#include <gmock/gmock.h>

namespace varde::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr HostId kA = host_id(1, 0), kB = host_id(2, 0);

struct Listener : Network::Receiver {
  explicit Listener(Env& env) { env.network().listen(this); }
  void receive(HostId /*from*/, BytesView message) override { heard.emplace_back(message); }
  void closed(HostId /*peer*/) override { heard.emplace_back("closed"); }
  std::vector<std::string> heard;
};

Bytes contents(Disk& disk, const std::string& name) {
  const auto file = disk.open(name);
  if (!file) return "absent";
  Bytes bytes((*file)->size(), 0);
  EXPECT_TRUE((*file)->read(0, bytes.data(), bytes.size()));
  return bytes;
}

Task<int> nap_and_work(Env& env) {
  co_await sleep(env, 72h);
  co_return co_await offload(env, Work::background, [] { return 42; });
}

TEST(World, RunsTasksInVirtualTime) {
  World world(1);
  SimEnv& env = world.host(kA);
  EXPECT_EQ(world.run(env, nap_and_work(env), 100h), 42);
  EXPECT_GT(world.now(), 72h);
  EXPECT_EQ(world.run(env, nap_and_work(env), 1h), std::nullopt);
}

TEST(World, CutsOneWayAndPauses) {
  World world(1);
  SimEnv &a = world.host(kA), &b = world.host(kB);
  const Listener at_a(a), at_b(b);
  world.cut(2, 1);
  b.pause(true);
  a.network().send(kB, "there");
  b.network().send(kA, "back");
  world.run_for(1s);
  EXPECT_THAT(at_b.heard, IsEmpty());
  b.pause(false);
  world.run_for(1s);
  EXPECT_THAT(at_b.heard, ElementsAre("there"));
  EXPECT_THAT(at_a.heard, IsEmpty());
}

TEST(World, OnlyADeadProcessClosesItsConnections) {
  for (const Crash how : {Crash::process, Crash::power}) {
    World world(1);
    SimEnv &a = world.host(kA), &b = world.host(kB);
    const Listener at_a(a);
    b.start_timer(1s, [] { ADD_FAILURE() << "a timer outlived its process"; });
    b.crash(how);
    a.network().send(kB, "anyone?");
    world.run_for(2s);
    EXPECT_EQ(at_a.heard.size(), how == Crash::process ? 1 : 0);
  }
}

TEST(World, ASeedReplaysExactly) {
  const auto run = [](uint64_t seed) {
    World world(seed);
    world.network = {.loss = 0.2, .repeat = 0.2, .straggle = 0.2};
    const Listener listener(world.host(kB));
    for (int i = 0; i < 50; ++i) {
      world.host(kA).network().send(kB, std::to_string(i));
      world.run_for(1ms);
    }
    return std::pair(world.trace_hash(), listener.heard);
  };
  EXPECT_EQ(run(1), run(1));
  EXPECT_NE(run(1).second, run(2).second);
}

TEST(SimDisk, PowerLossKeepsWhatWasSyncedAndTearsTheRest) {
  const Bytes synced(1500, 's'), unsynced(3000, 'u');
  std::set<Bytes> outcomes, newcomers;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SimDisk disk(seed);
    const auto file = *disk.create("log");
    ASSERT_TRUE(file->write(0, synced) && file->sync() && disk.sync());
    ASSERT_TRUE(file->write(synced.size(), unsynced) && disk.create("new"));
    disk.lose_power();
    EXPECT_TRUE(contents(disk, "log").starts_with(synced));
    outcomes.insert(contents(disk, "log"));
    newcomers.insert(contents(disk, "new"));
  }
  EXPECT_TRUE(outcomes.contains(synced) && outcomes.contains(synced + unsynced));
  EXPECT_GT(outcomes.size(), 10);
  EXPECT_THAT(newcomers, ElementsAre("", "absent"));
}

TEST(SimDisk, FillsCorruptsAndRollsBack) {
  SimDisk disk(1);
  const auto file = *disk.create("f");
  ASSERT_TRUE(file->write(0, "old"));
  const SimDisk::Image image = disk.image();
  disk.faults.capacity = 5;
  EXPECT_TRUE(file->write(3, "more").is(Errc::disk_full));
  ASSERT_TRUE(disk.corrupt());
  EXPECT_NE(contents(disk, "f"), "oldmo");
  disk.restore(image);
  EXPECT_EQ(contents(disk, "f"), "old");
}

}  // namespace
}  // namespace varde::sim
