// Kernels and sandboxes that refuse a call which reading would use.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/magic.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/statfs.h>
#include <sys/syscall.h>

#include "runtime/disk/direct_reader.h"
#include "runtime/disk/posix_disk.h"

namespace varde {
namespace {

class RefusedCall : public testing::Test {
 protected:
  RefusedCall() { GTEST_FLAG_SET(death_test_style, "threadsafe"); }

  // For the rest of the process.
  static void refuse(uint32_t call, uint32_t error) {
    std::array<sock_filter, 4> steps{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1),
                                      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error),
                                      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
    const sock_fprog program{steps.size(), steps.data()};
    VARDE_CHECK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
    VARDE_CHECK(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0);
  }

  static std::string written_file() {
    std::string name = fmt::format("varde-refused-calls-{}", getpid());
    VARDE_CHECK(replace_file(testing::TempDir() + name, Bytes(8192, 'x')));
    return name;
  }
};

// As on overlayfs.
TEST_F(RefusedCall, ThatTellsWhatIsCachedMakesNoReadWait) {
  struct statfs system{};
  ASSERT_EQ(statfs(testing::TempDir().c_str(), &system), 0);
  const auto try_to_read = [] {
    const std::unique_ptr<Disk> disk = *open_disk(testing::TempDir());
    const std::string name = written_file();
    const std::shared_ptr<File> file = *disk->open(name);
    VARDE_CHECK(disk->remove(name));
    refuse(SYS_preadv2, EOPNOTSUPP);
    char byte = 0;
    _exit(file->read_if_cached(0, &byte, 1) ? 1 : 0);
  };
  EXPECT_EXIT(try_to_read(), testing::ExitedWithCode(system.f_type == TMPFS_MAGIC ? 1 : 0), "");
}

TEST_F(RefusedCall, ThatWaitsForDirectReadsLetsNoneBegin) {
  const auto try_to_read = [] {
    const std::string path = testing::TempDir() + written_file();
    const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    std::filesystem::remove(path);
    refuse(SYS_io_getevents, EPERM);
    _exit(read_directly(file, std::array{ByteRange{0, 1}}) == nullptr ? 0 : 1);
  };
  EXPECT_EXIT(try_to_read(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace varde
