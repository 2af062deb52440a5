#include "runtime/disk/boot_note.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <fstream>
#include <thread>

#include "base/env/note.h"
#include "base/hash.h"
#include "runtime/posix.h"

namespace varde {
namespace {

constexpr Duration kLockPatience = 500ms;

// The descriptor holds a lock on the note.
Result<std::span<char>> map_note(std::string_view cluster, HostId host, Fd& fd) {
  // The name has the boot's id, since some containers keep shared memory on a disk.
  std::string boot;
  if (!(std::ifstream("/proc/sys/kernel/random/boot_id") >> boot))
    return system_failure("read", "the boot id");
  const std::string name =
      fmt::format("/varde-{:016x}-{}-{}", hash64(boot + std::string(cluster)), node_of(host), lane_of(host));
  fd = Fd(shm_open(name.c_str(), O_RDWR | O_CREAT, 0600));
  struct stat about{};
  if (!fd || fstat(fd.get(), &about) != 0 || fallocate(fd.get(), 0, 0, note::kBytes) != 0)
    return system_failure("open shared memory", name);
  if (about.st_uid != geteuid()) return fail(Errc::forbidden, "shared memory {} is another user's", name);
  // A killed process may let go of its folder a moment before its note.
  for (Duration waited{}; flock(fd.get(), LOCK_EX | LOCK_NB) != 0; waited += 10ms) {
    if (waited >= kLockPatience) return Error{Errc::exists, "another copy of this node runs on this machine"};
    std::this_thread::sleep_for(10ms);
  }
  void* start = mmap(nullptr, note::kBytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd.get(), 0);
  if (start == MAP_FAILED) return system_failure("map", name);
  return std::span(static_cast<char*>(start), note::kBytes);
}

}  // namespace

BootNote::BootNote(std::string_view cluster, HostId host) {
  if (const Result<std::span<char>> mapped = map_note(cluster, host, lock_)) {
    bytes_ = *mapped;
  } else {
    spdlog::warn("{}: a restart of this node will count as a power cut", mapped.error().detail);
  }
}

BootNote::~BootNote() {
  if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
}

}  // namespace varde
