#include "coordinator/commit/client_patience.h"

#include <gmock/gmock.h>

namespace varde {
namespace {

using namespace testing;

std::vector<Duration> refusals_of_a_thousand(const ClientPatience& patience) {
  Random random(1);
  std::vector<Duration> times;
  for (int i = 0; i < 1000; ++i) {
    if (const auto time = patience.draw(random)) times.push_back(*time);
  }
  return times;
}

TEST(ClientPatience, FollowsWhatMostClientsDo) {
  ClientPatience patience;
  for (int i = 0; i < 100; ++i) patience.note_gone(2200ms);
  EXPECT_THAT(refusals_of_a_thousand(patience),
              AllOf(SizeIs(AllOf(Gt(950), Lt(1000))), Each(AllOf(Gt(1s), Lt(2s)))));
  for (int i = 0; i < 300; ++i) i % 3 == 0 ? patience.note_gone(1100ms) : patience.note_stayed();
  EXPECT_THAT(refusals_of_a_thousand(patience), IsEmpty());
}

}  // namespace
}  // namespace varde
