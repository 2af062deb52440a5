#include "runtime/allocator.h"

#include <gtest/gtest.h>

#include <chrono>
#include <vector>

namespace varde {
namespace {

constexpr uint64_t kMegabyte = 1 << 20;

TEST(Allocator, FreedMemoryGoesBackAboveTheMark) {
  const uint64_t before = resident_bytes().all;
  const std::jthread idle = give_back_freed_memory_above(UINT64_MAX);
  if (!idle.joinable()) GTEST_SKIP() << "this build has another allocator";
  const auto kept = [&] { return resident_bytes().all > before + 32 * kMegabyte; };
  std::vector<std::vector<char>> blocks(128, std::vector<char>(kMegabyte, 1));
  ASSERT_TRUE(kept());
  blocks.clear();

  const std::jthread pressed = give_back_freed_memory_above(0);
  for (int i = 0; i < 6000 && kept(); ++i) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  EXPECT_FALSE(kept());
}

}  // namespace
}  // namespace varde
