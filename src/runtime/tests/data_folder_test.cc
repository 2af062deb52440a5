#include "runtime/disk/data_folder.h"

#include <gmock/gmock.h>

#include <cstring>

#include "base/hash.h"
#include "runtime/disk/posix_disk.h"

namespace varde {
namespace {

class FolderTest : public testing::Test {
 protected:
  ~FolderTest() override { std::filesystem::remove_all(path_); }
  std::filesystem::path path_ = fmt::format("{}varde-folder-{}", testing::TempDir(), getpid());
};

TEST_F(FolderTest, HoldsFiles) {
  const auto disk = *open_disk(path_ / "made" / "on demand");
  EXPECT_TRUE(disk->open("b").is(Errc::not_found));
  const auto file = *disk->create("c");
  ASSERT_TRUE(file->write(2, "xyz") && file->write(0, "ab") && file->sync());
  EXPECT_EQ(file->size(), 5);
  ASSERT_TRUE(file->truncate(4) && disk->rename("c", "b") && disk->create("a") && disk->sync());
  EXPECT_THAT(*disk->list(), testing::ElementsAre("a", "b"));

  Bytes read(4, '\0');
  const auto again = *disk->open("b");
  ASSERT_TRUE(disk->remove("b") && again->read(0, read.data(), 4));
  EXPECT_EQ(read, "abxy");
  EXPECT_TRUE(again->read(1, read.data(), 4).is(Errc::io));
}

TEST_F(FolderTest, BelongsToOneProcess) {
  const Result<DataFolder> first = DataFolder::lock(path_);
  ASSERT_TRUE(first);
  EXPECT_TRUE(lock_folder(path_, 0s).is(Errc::exists));
}

TEST_F(FolderTest, TellsDamageFromAnUnknownFormat) {
  const DataFolder folder = *DataFolder::lock(path_);
  EXPECT_TRUE(folder.identity().is(Errc::not_found));
  ASSERT_TRUE(folder.set_identity({"cluster", 7, 2, {{1, "127.0.0.1:1"}}}));
  EXPECT_EQ(folder.identity()->node, 7);

  Bytes file = *read_whole_file(path_ / "identity");
  ++file[4 + std::strlen("varde-data")];
  ASSERT_TRUE(replace_file(path_ / "identity", file));
  EXPECT_TRUE(folder.identity().is(Errc::invalid));

  const uint32_t checksum = crc32c(BytesView(file).substr(4));
  std::memcpy(file.data(), &checksum, 4);
  ASSERT_TRUE(replace_file(path_ / "identity", file));
  EXPECT_THAT(folder.identity().error().detail, testing::HasSubstr("reads up to format"));
}

}  // namespace
}  // namespace varde
