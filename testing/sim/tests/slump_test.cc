#include "replication/slump.h"

#include <gtest/gtest.h>

#include "base/effort.h"
#include "simenv/sim_env.h"
#include "simenv/world.h"

namespace varde::sim {
namespace {

// A host that is half busy with a job every 10 ms.
class SlumpTest : public testing::Test {
 protected:
  SlumpTest() {
    slump_.on_suspicion = [this] { ++suspicions_; };
    slump_.on_certainty = [this] { ++certainties_; };
    env_.post([this] {
      slump_.watch(true);
      work();
    });
    world_.run_for(3s);
  }

  void work() {
    const Instant began = env_.now();
    env_.processor.spend(world_.now(), 5ms * jobs_);
    charge(10us * jobs_);
    timer_.start(std::max<Duration>(began + 10ms - env_.now(), 0ns), [this] { work(); });
  }

  World world_{1};
  SimEnv& env_ = world_.host(host_id(1, 0));
  Slump slump_{env_};
  Timer timer_{env_};
  int jobs_ = 1, suspicions_ = 0, certainties_ = 0;
};

TEST_F(SlumpTest, IsCertainAfterAFewLongTurnsAndEndsWithThem) {
  env_.processor.speed = 0.04;
  world_.run_for(700ms);
  EXPECT_EQ(suspicions_, 1 + certainties_);
  EXPECT_GT(certainties_, 0);
  env_.processor.speed = 1;
  world_.run_for(1s);
  EXPECT_FALSE(slump_.is_suspected() || slump_.is_certain());
}

TEST_F(SlumpTest, AnOverloadIsNone) {
  jobs_ = 25;
  world_.run_for(3s);
  EXPECT_EQ(suspicions_ + certainties_, 0);
}

TEST_F(SlumpTest, NorIsOneStall) {
  env_.processor.spend(world_.now(), 700ms);
  world_.run_for(3s);
  EXPECT_EQ(certainties_, 0);
}

}  // namespace
}  // namespace varde::sim
