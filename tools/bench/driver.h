// Offers the mix to a database and times it.
#pragma once

#include "bench/cpu_meter.h"
#include "bench/generate.h"
#include "bench/target.h"

namespace varde::bench {

struct LoadOptions {
  TrafficOptions traffic;
  double rate = 1000;    // Operations a second of all parts together, started whatever is still under way.
  uint32_t clients = 0;  // If set, a closed loop of this many instead, which finds the peak but hides delays.
  std::optional<uint64_t> tablets;  // Sessions; by default 40,000 per 68,000 operations a second.
  double seconds = 30, warm_up_seconds = 5;
  double ramp_seconds = 0;     // The rate rises evenly for so much of the warm-up.
  double opening_seconds = 0;  // If set, the first long edits open in this time, and then the warm-up begins.
  unsigned threads = 2;
  uint64_t seed = 0;
  Part part;
  std::optional<int64_t> start_at;   // Unix time, so that parts on several machines run together.
  double samples_per_second = 200;   // Answers kept for the oracle.
  uint64_t audited_blocks = 10'000;  // Edited blocks that are read back at the end, at most.
  ServerProcesses servers;
  bool verbose = false;  // Print each failure as it happens.
};

// An interrupt or a termination signal ends the run early, in good order.
Result<Record> drive(const Map& map, const LoadOptions& options, const TargetFactory& make_target);
[[nodiscard]] bool interrupted();

}  // namespace varde::bench
