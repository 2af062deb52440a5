#include "runtime/log_queue.h"

#include <gmock/gmock.h>
#include <spdlog/logger.h>

#include "base/types.h"
#include "runtime/posix.h"

namespace varde {
namespace {

TEST(LogQueue, DropsAndCountsLinesThatNobodyReads) {
  constexpr size_t kLines = 5000;
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const Fd reading(ends[0]), writing(ends[1]);
  spdlog::logger logger("test", make_log_queue(writing.get()));
  logger.set_pattern("%v");
  const Bytes text(1000, 'x');
  for (size_t line = 0; line < kLines; ++line) logger.info(text);

  size_t kept = 0, dropped = 0;
  for (Bytes unread, piece(1 << 16, '\0'); kept + dropped < kLines;) {
    unread.append(piece, 0, read(reading.get(), piece.data(), piece.size()));
    for (size_t end = 0; (end = unread.find('\n')) != Bytes::npos; unread.erase(0, end + 1)) {
      if (unread.starts_with(text)) {
        ++kept;
      } else {
        dropped += std::stoul(unread);
      }
    }
  }
  EXPECT_EQ(kept + dropped, kLines);
  EXPECT_GT(kept, 1000);
  EXPECT_GT(dropped, 0);
}

}  // namespace
}  // namespace varde
