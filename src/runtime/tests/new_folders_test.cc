// A new folder counts as made only once its parent has been synced.
#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>

#include "runtime/disk/posix_disk.h"
#include "runtime/objects/object_stores.h"

namespace varde {
namespace {

namespace fs = std::filesystem;

// Counts this thread's syncs of one folder, of which the first fails.
struct Syncs {
  fs::path folder;
  int count = 0;
};
thread_local Syncs* watched = nullptr;

class NewFolder : public testing::Test {
 protected:
  NewFolder() {
    fs::create_directories(top_);
    watched = &syncs_;
  }
  ~NewFolder() override {
    watched = nullptr;
    fs::remove_all(top_);
  }

  fs::path top_ = fmt::format("{}varde-new-folder-{}", testing::TempDir(), getpid());
  Syncs syncs_{top_};
};

TEST_F(NewFolder, OfABackupHasItsParentSyncedAgainAfterAFailure) {
  const auto objects = open_folder(top_ / "backup");
  EXPECT_FALSE(objects->put("part", "x"));
  EXPECT_TRUE(objects->put("part", "x"));
  EXPECT_EQ(syncs_.count, 2);
}

TEST_F(NewFolder, ThatAnotherWriterHasMadeIsSyncedToo) {
  fs::create_directories(top_ / "parts" / "link");
  const auto objects = open_folder(top_);
  EXPECT_FALSE(objects->put("parts/link/part", "x"));
  EXPECT_TRUE(objects->put("parts/link/part", "x"));
  EXPECT_EQ(syncs_.count, 2);
}

TEST_F(NewFolder, OfANodeHasItsParentSyncedAgainAfterAFailure) {
  EXPECT_FALSE(open_disk(top_ / "data"));
  EXPECT_TRUE(open_disk(top_ / "data"));
  EXPECT_EQ(syncs_.count, 2);
}

}  // namespace
}  // namespace varde

// In place of the C library's, for this whole program.
extern "C" int fsync(int fd) {
  varde::Syncs* const syncs = varde::watched;
  if (syncs != nullptr && std::filesystem::equivalent(fmt::format("/proc/self/fd/{}", fd), syncs->folder) &&
      ++syncs->count == 1) {
    errno = EIO;
    return -1;
  }
  return static_cast<int>(syscall(SYS_fsync, fd));
}
