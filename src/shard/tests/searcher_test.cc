#include "shard/read/searcher.h"

#include <gtest/gtest.h>

#include "store/tests/test_host.h"

namespace varde {
namespace {

class Searching : public testing::Test, protected TestHost {};

TEST_F(Searching, TouchesNoReplicaThatWentWhileItWaitedForItsTurn) {
  alignas(ShardState) std::array<std::byte, sizeof(ShardState)> memory{};
  auto* state = new (memory.data())
      ShardState(*ShardState::restore(context(), ShardState::first_checkpoint({0, kOffMap})));
  Searcher searcher(env, *state);
  const SearchRequest request;
  const Predicate read = *Predicate::compile(request.query);
  SearchReply reply{.end = kOffMap};
  const auto check = [&]() -> Status { return state != nullptr ? Status(Done{}) : Error{Errc::moved}; };
  std::optional<Status> outcome;
  const auto search = [&]() -> Task<> { outcome = co_await searcher.search(request, read, reply, check); };

  ASSERT_FALSE(searcher.turn_is_full());
  searcher.count(64 << 20);
  Scope tasks;
  tasks.spawn(search());
  ASSERT_FALSE(outcome);
  std::destroy_at(std::exchange(state, nullptr));
  memory.fill({});
  world.run_for(1s);
  EXPECT_TRUE(outcome && outcome->is(Errc::moved));
}

}  // namespace
}  // namespace varde
