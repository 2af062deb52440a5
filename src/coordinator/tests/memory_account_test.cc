#include "base/env/memory_account.h"

#include <gtest/gtest.h>

#include "simenv/world.h"

namespace varde {
namespace {

using enum MemoryAccount::Need;

constexpr size_t kMegabyte = 1 << 20;

class MemoryAccountTest : public testing::Test {
 protected:
  Status hold(MemoryAccount& account, MemoryAccount::Need need, size_t megabytes) {
    return world_.run(env_, account.hold(need, megabytes * kMegabyte, env_.now() + 8s)).value();
  }

  sim::World world_{1};
  sim::SimEnv& env_ = world_.host(host_id(1, 0));
  std::shared_ptr<MemoryBudget> budget_ = std::make_shared<MemoryBudget>(16 * kMegabyte);
  // Two hosts of one node.
  std::shared_ptr<ReplyMemory> here_ = std::make_shared<ReplyMemory>(env_, budget_),
                               there_ = std::make_shared<ReplyMemory>(env_, budget_);
};

TEST_F(MemoryAccountTest, OneRequestOfANodeMayPassTheBudgetAndLeavesItToTheOthers) {
  MemoryAccount huge(here_), second(there_), large(there_), ordinary(there_);
  EXPECT_TRUE(hold(huge, input, 500));
  EXPECT_TRUE(huge.try_hold(kept, 500 * kMegabyte));
  EXPECT_TRUE(hold(second, input, 500).is(Errc::overloaded));
  EXPECT_TRUE(large.try_hold(input, 12 * kMegabyte));
  EXPECT_FALSE(large.try_hold(kept, kMegabyte));
  EXPECT_TRUE(ordinary.try_hold(input, kMegabyte));
}

TEST_F(MemoryAccountTest, ThoseThatWaitGoInOrderOnAnyHost) {
  MemoryAccount first(here_), second(there_), third(here_);
  ASSERT_TRUE(hold(first, input, 100));
  Scope scope;
  const auto earlier = start(env_, scope, second.hold(input, 100 * kMegabyte, env_.now() + 1h));
  const auto later = start(env_, scope, third.hold(input, 100 * kMegabyte, env_.now() + 1h));
  world_.run_for(1s);
  first.close();
  world_.run_for(1s);
  EXPECT_TRUE(earlier.ready() && !later.ready());
  second.release(input);
  world_.run_for(1s);
  EXPECT_TRUE(later.ready());
}

TEST_F(MemoryAccountTest, AccountsThatFillTheBudgetCanStillGrowInTurn) {
  MemoryAccount first(here_), second(here_);
  ASSERT_TRUE(first.try_hold(input, 6 * kMegabyte) && second.try_hold(input, 6 * kMegabyte));
  EXPECT_TRUE(hold(first, attempt, 6));
  EXPECT_TRUE(hold(second, attempt, 6));
  first.close();
  second.close();
  EXPECT_TRUE(first.try_hold(input, 12 * kMegabyte));
}

}  // namespace
}  // namespace varde
