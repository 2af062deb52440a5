// Nordkart's day on a simulated cluster whose work takes time. The towns, boxes and rates are the benchmark's
// own, but only a sample of the features is stored. Answers are not checked: this is for studying load.
#pragma once

#include "base/function_ref.h"
#include "bench/histogram.h"
#include "bench/traffic.h"

namespace varde::sim {

enum class Trouble : uint8_t {
  none,
  network,    // What it sends takes 60 ms longer.
  disk,       // A sync takes up to 400 ms.
  processor,  // It is `slowdown` times as slow.
  kill,
  freeze,
  cut,      // From the other nodes, but not from clients.
  restart,  // A planned stop and a start, of one node after another.
  surge,    // Of the traffic, which is three times as much for 15 s.
};

struct DayOptions {
  uint32_t nodes = 120;
  uint32_t threads = 1;  // Of each node.
  uint64_t seed = 1;
  uint64_t features = 200'000'000, thinning = 100, shard_features = 250'000;
  double rate = 68'000;
  double flood = 0;  // Commits a second in the largest town, from other clients, once the trouble begins.
  uint32_t seconds = 40;
  bench::TrafficOptions traffic{.shift_seconds = 20};
  bool plain = false, messages = false;
  uint32_t crowd = 0;  // Connections to each node, from clients that neither slow down nor retry.
  double speed = 1, spread = 0.2;
  Trouble trouble = Trouble::none;
  std::vector<NodeId> troubled{5, 6};
  double slowdown = 2.5;
  uint32_t trouble_at = 10;
  uint32_t repair_after = 20, most_readers = 9;
  uint32_t settle = 0;  // Seconds without traffic after the load, in which standing readers are placed.
  std::optional<uint32_t> back_at;  // After a kill, a freeze or a cut.
};

// Of the operations that were due in some period.
struct Latencies {
  bench::Histogram searches, fixes;  // In microseconds.
  uint64_t failed = 0;
};

struct DayResult {
  Latencies whole;
  uint64_t flooded = 0;  // Commits of the flood that were done in time.
  Duration slowest_in_trouble{};
  uint32_t seconds_outside = 0;  // The gates, since the trouble began.
  double mean_busy = 0;
  uint64_t trace_hash = 0;
};

// Tells `say` of its progress, and gives it a line for each second.
Result<DayResult> play_day(const DayOptions& options, FunctionRef<void(const std::string&)> say);

}  // namespace varde::sim
