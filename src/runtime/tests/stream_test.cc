#include "runtime/net/stream.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "base/env/async.h"

namespace varde {
namespace {

TEST(Stream, LetsTheLoopTurnWithinALongWrite) {
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
  const Fd other(ends[1]);
  Loop loop;
  Stream stream(loop, {Fd(ends[0])});
  stream.send_in_a_turn_at_most(1000);
  const Bytes head(600, 'h'), body(2000, 'b');
  std::array<BytesView, 2> pieces{head, body};
  const auto write = [&]() -> Task<> {
    EXPECT_EQ(co_await stream.write(pieces, 60s), Io::ok);
    loop.stop();
  };
  Scope tasks;
  tasks.spawn(write());
  Bytes received(head.size() + body.size(), '\0');
  ASSERT_EQ(read(other.get(), received.data(), received.size()), 1000);
  loop.run();
  ASSERT_EQ(read(other.get(), &received[1000], received.size() - 1000), 1600);
  EXPECT_EQ(received, head + body);
}

}  // namespace
}  // namespace varde
