#include "client/handshake_pace.h"

#include <gtest/gtest.h>

namespace varde {
namespace {

TEST(HandshakePace, IsSlowOnlyWhileRepliesCome) {
  HandshakePace pace;
  Instant now = Instant() + 1h;
  const auto begun_in_a_second = [&](bool with_replies) {
    int begun = 0;
    for (const Instant end = now + 1s; now < end; now += 1ms) {
      if (with_replies) pace.note_reply(now);
      begun += pace.ask(now) == 0ns ? 1 : 0;
    }
    return begun;
  };
  EXPECT_EQ(begun_in_a_second(false), 1000);
  EXPECT_EQ(begun_in_a_second(true), 10);
  EXPECT_GT(begun_in_a_second(false), 800);
}

}  // namespace
}  // namespace varde
