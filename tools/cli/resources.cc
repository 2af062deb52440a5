#include "cli/resources.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <regex>
#include <sstream>
#include <vector>

namespace varde {
namespace {

namespace fs = std::filesystem;

// Which group is mounted there. In a container it may be the container's own.
fs::path group_mounted_at(const fs::path& folder) {
  std::error_code ignored;
  const fs::path real = fs::weakly_canonical(folder, ignored);
  fs::path group = "/";
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    std::string id, parent, device, root, point;
    if (std::istringstream(line) >> id >> parent >> device >> root >> point && point == real) group = root;
  }
  return group;
}

// The folders of this process's control groups, of both versions, and of every group above them: any may hold
// the limit, as systemd's slices do. In a container only the topmost may exist.
std::vector<fs::path> control_groups(const std::string& controller) {
  // "0::/GROUP" in version 2, and such as "3:cpu,cpuacct:/GROUP" in version 1.
  const std::regex membership(R"(\d+:((?:[^:]*,)?)" + controller + "(?:,[^:]*)?)?:(/.*)");
  std::vector<fs::path> folders;
  std::ifstream memberships("/proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    std::smatch parts;
    if (!std::regex_match(line, parts, membership)) continue;
    folders.push_back(fs::path("/sys/fs/cgroup") / (parts[1].matched ? controller : ""));
    const fs::path own = fs::path(parts[2].str()).lexically_relative(group_mounted_at(folders.back()));
    if (own.empty() || *own.begin() == "..") continue;
    for (const fs::path& step : own) folders.push_back(folders.back() / step);
  }
  return folders;
}

}  // namespace

uint64_t machine_memory() {
  uint64_t memory = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize();
  for (const fs::path& group : control_groups("memory")) {
    for (const char* name : {"memory.high", "memory.max", "memory.limit_in_bytes"}) {
      if (uint64_t limit = 0; std::ifstream(group / name) >> limit) memory = std::min(memory, limit);
    }
  }
  return memory;
}

unsigned machine_cores() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  int64_t cores = std::max(1, CPU_COUNT(&allowed));
  for (const fs::path& group : control_groups("cpu")) {
    int64_t quota = 0, period = 0;  // No quota is "max" in version 2, and -1 in version 1.
    if (!(std::ifstream(group / "cpu.max") >> quota >> period)) {
      std::ifstream(group / "cpu.cfs_quota_us") >> quota;
      std::ifstream(group / "cpu.cfs_period_us") >> period;
    }
    if (quota > 0 && period > 0) cores = std::min(cores, (quota + period - 1) / period);
  }
  return cores;
}

}  // namespace varde
