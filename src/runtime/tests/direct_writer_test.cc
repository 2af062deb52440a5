#include "runtime/disk/direct_writer.h"

#include <gtest/gtest.h>

#include "runtime/disk/posix_disk.h"

namespace varde {
namespace {

// As the log writes: batches of any size, and now and then zeros ahead of them.
TEST(DirectWriter, KeepsEveryByteOfALogAndAddsOnlyZeros) {
  constexpr size_t kBlock = DirectWriter::kBlockBytes;
  const std::filesystem::path folder = fmt::format("{}varde-direct-{}", testing::TempDir(), getpid());
  const auto file = *(*open_disk(folder))->create_log("log");
  Random random(1);
  Bytes expected;
  for (int batch = 0; batch < 300; ++batch) {
    const size_t to_boundary = kBlock - expected.size() % kBlock;
    const std::array<size_t, 5> sizes{0, 1 + random.below(100), to_boundary, random.below(3 * kBlock),
                                      batch % 20 == 0 ? random.below(3 << 20) : to_boundary + 1};
    Bytes bytes(sizes[random.below(sizes.size())], '\0');
    for (char& byte : bytes) byte = static_cast<char>(1 + random.below(255));
    ASSERT_TRUE(file->write(expected.size(), bytes));
    expected += bytes;
    if (random.chance(0.2)) ASSERT_TRUE(file->write(expected.size(), Bytes(random.below(5 * kBlock), '\0')));
  }
  ASSERT_TRUE(file->sync());
  EXPECT_GE(file->size(), expected.size());
  const Bytes written = *read_whole_file(folder / "log");
  EXPECT_TRUE(written.starts_with(expected));
  EXPECT_EQ(written.find_first_not_of('\0', expected.size()), Bytes::npos);
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace varde
