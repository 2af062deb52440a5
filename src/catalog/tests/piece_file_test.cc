#include "catalog/state/piece_file.h"

#include <gtest/gtest.h>

#include "simenv/disk.h"

namespace varde::catalog {
namespace {

TEST(PieceFile, ReadsBackSharedAndNoticesAnyDamage) {
  sim::SimDisk disk(0);
  const std::shared_ptr<File> file = *disk.create("pieces");
  const Pieces pieces{BytesView("outline"), {}, BytesView("a description")};
  ASSERT_TRUE(write_pieces(*file, pieces));
  Pieces read;
  ASSERT_TRUE(read_pieces(*file, read));
  ASSERT_EQ(read, pieces);
  EXPECT_EQ(read.back().view().data(), pieces.back().view().data());

  for (uint64_t offset = 0; offset < file->size(); ++offset) {
    Bytes byte(1, 0);
    ASSERT_TRUE(file->read(offset, byte.data(), 1));
    ASSERT_TRUE(file->write(offset, Bytes(1, static_cast<char>(byte[0] ^ 1))));
    EXPECT_FALSE(verify_pieces(*file)) << offset;
    ASSERT_TRUE(file->write(offset, byte));
  }
  while (file->size() > 0) {
    ASSERT_TRUE(file->truncate(file->size() - 1));
    EXPECT_FALSE(verify_pieces(*file));
  }
}

}  // namespace
}  // namespace varde::catalog
