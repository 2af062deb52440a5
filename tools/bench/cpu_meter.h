#pragma once

#include <map>
#include <string>
#include <vector>

namespace varde::bench {

struct ServerProcesses {
  std::vector<int> pids;       // With all their descendants.
  std::string cluster_folder;  // Of `varde cluster up`, whose list of nodes is read anew each time.
};

// Adds up the processor time, user and system, of servers on this machine from now on. A process that
// ends loses what it used since the last reading, so read often.
class CpuMeter {
 public:
  explicit CpuMeter(ServerProcesses servers);
  double seconds();

 private:
  void read_tree(int pid);

  ServerProcesses servers_;
  std::map<int, double> last_reading_;
  double seconds_ = 0;
};

double own_cpu_seconds();

}  // namespace varde::bench
