#include "bench/cpu_meter.h"

#include <fmt/core.h>
#include <simdjson.h>

#include <ctime>
#include <fstream>

namespace varde::bench {
namespace {

std::optional<double> read_clock(clockid_t clock) {
  timespec time{};
  if (clock_gettime(clock, &time) != 0) return std::nullopt;
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

std::vector<int> listed_nodes(const std::string& folder) {
  std::vector<int> pids;
  simdjson::dom::parser parser;
  simdjson::dom::array nodes;
  if (folder.empty() || parser.load(folder + "/cluster.json")["nodes"].get(nodes) != simdjson::SUCCESS)
    return pids;
  for (const simdjson::dom::element node : nodes) {
    if (int64_t pid = 0; node["pid"].get(pid) == simdjson::SUCCESS && pid > 0)
      pids.push_back(static_cast<int>(pid));
  }
  return pids;
}

}  // namespace

CpuMeter::CpuMeter(ServerProcesses servers) : servers_(std::move(servers)) {
  seconds();
  seconds_ = 0;
}

double CpuMeter::seconds() {
  for (const int pid : servers_.pids) read_tree(pid);
  for (const int pid : listed_nodes(servers_.cluster_folder)) read_tree(pid);
  return seconds_;
}

void CpuMeter::read_tree(int pid) {
  clockid_t clock{};
  const std::optional<double> reading =
      clock_getcpuclockid(pid, &clock) == 0 ? read_clock(clock) : std::nullopt;
  if (!reading) return;
  seconds_ += std::max(0.0, *reading - std::exchange(last_reading_[pid], *reading));
  std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", pid));
  for (int child = 0; children >> child;) read_tree(child);
}

double own_cpu_seconds() { return read_clock(CLOCK_PROCESS_CPUTIME_ID).value_or(0); }

}  // namespace varde::bench
