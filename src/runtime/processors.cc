#include "runtime/processors.h"

#include <unistd.h>

#include <fstream>
#include <sstream>

namespace varde {

std::optional<Duration> idle_time_of(const cpu_set_t& processors, std::istream& stat) {
  int64_t ticks = 0, found = 0;
  for (std::string line; std::getline(stat, line) && line.starts_with("cpu");) {
    if (line.starts_with("cpu ")) continue;  // The sum of all.
    std::istringstream fields(line.substr(3));
    size_t processor = 0;
    if (!(fields >> processor) || !CPU_ISSET(processor, &processors)) continue;
    int64_t user = 0, niced = 0, system = 0, idle = 0, awaiting_disk = 0;
    if (!(fields >> user >> niced >> system >> idle >> awaiting_disk)) return std::nullopt;
    ticks += idle + awaiting_disk;
    ++found;
  }
  if (ticks == 0) return std::nullopt;  // Some sandboxes give only zeros.
  return Duration(1s) / sysconf(_SC_CLK_TCK) / found * ticks;
}

std::optional<Duration> idle_time_of_own_processors() {
  cpu_set_t own;
  if (sched_getaffinity(0, sizeof own, &own) != 0) return std::nullopt;
  std::ifstream stat("/proc/stat");
  return idle_time_of(own, stat);
}

}  // namespace varde
