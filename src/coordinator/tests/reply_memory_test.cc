#include "base/env/reply_memory.h"

#include <gtest/gtest.h>

#include "simenv/world.h"

namespace varde {
namespace {

class ReplyMemoryTest : public testing::Test {
 protected:
  sim::World world_{1};
  sim::SimEnv& env_ = world_.host(host_id(1, 0));
  std::shared_ptr<ReplyMemory> memory_ =
      std::make_shared<ReplyMemory>(env_, std::make_shared<MemoryBudget>(1600));
};

TEST_F(ReplyMemoryTest, ALoneReplyMayTakeAnythingButTheShareOfModestOnes) {
  Reservation second(memory_), modest(memory_);
  {
    Reservation first(memory_);
    EXPECT_TRUE(first.try_grow(5000));
    EXPECT_FALSE(second.try_grow(101));
    EXPECT_TRUE(modest.try_grow(100));
    first.resize(700);
    EXPECT_TRUE(second.try_grow(500));
    EXPECT_FALSE(second.try_grow(501));
  }
  EXPECT_TRUE(second.try_grow(5000));
}

TEST_F(ReplyMemoryTest, RepliesThatCannotShrinkOverdrawOneAtATime) {
  Reservation slow(memory_), second(memory_), third(memory_);
  std::optional<Reservation> first(memory_);
  ASSERT_TRUE(slow.try_grow(1000));
  EXPECT_TRUE(world_.run(env_, first->await_resize(900, env_.now() + 1s)).value());
  EXPECT_FALSE(world_.run(env_, second.await_resize(900, env_.now() + 1s)).value());

  Scope scope;
  const Future<bool> granted = start(env_, scope, second.await_resize(900, env_.now() + 1h));
  first.reset();
  EXPECT_FALSE(third.try_grow(150));
  world_.run_for(1ms);
  EXPECT_TRUE(granted.ready() && second.granted());
}

TEST_F(ReplyMemoryTest, WorkThatHoldsAllTheRoomStillGetsItsPage) {
  Reservation first(memory_), second(memory_), third(memory_), page(memory_);
  ASSERT_TRUE(first.try_grow(1000));
  EXPECT_TRUE(world_.run(env_, second.await_resize(900, env_.now() + 1s, MemoryUse::work)).value());
  EXPECT_FALSE(world_.run(env_, third.await_resize(900, env_.now() + 1s, MemoryUse::work)).value());
  EXPECT_TRUE(world_.run(env_, page.await_resize(900, env_.now() + 1s)).value());
}

TEST_F(ReplyMemoryTest, AReplyThatHasShrunkGivesTheOverdraftBack) {
  Reservation first(memory_), slow(memory_), third(memory_);
  ASSERT_TRUE(first.try_grow(1000));
  ASSERT_TRUE(world_.run(env_, slow.await_resize(900, env_.now() + 1s)).value());
  slow.resize(50);
  EXPECT_TRUE(world_.run(env_, third.await_resize(900, env_.now() + 1s)).value());
}

}  // namespace
}  // namespace varde
