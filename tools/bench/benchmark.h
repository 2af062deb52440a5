// Whole benchmarks: running, judging and reporting.
#pragma once

#include <functional>

#include "bench/driver.h"
#include "bench/verdict.h"

namespace varde::bench {

struct BenchmarkOptions {
  LoadOptions load;
  bool find_highest_rate = false;  // That passes the gates, starting from load.rate.
  std::string json_path;           // Each report is also appended here, if it is set.
};

struct Verified {
  Record record;
  Verdict verdict;
};
using Trial = std::function<Result<Verified>(const LoadOptions&)>;

// Prints reports on standard output. A wrong answer is an error; a missed gate is not.
Status run_benchmark(const BenchmarkOptions& options, const Trial& trial);

struct ClusterUnderLoad {
  ClientOptions cluster;
  bool geojson = false, own_connections = false;
  std::optional<MapSpec> map;          // Needed if the map was imported from a file.
  std::string folder = "varde-bench";  // Keeps the records of all runs on the map, which the oracle needs.
};
Result<Verified> run_on_cluster(const ClusterUnderLoad& target, const LoadOptions& load);
// The cluster's URLs are those of `varde floor`, and its searches get `reply_bytes` on average.
Result<Verified> run_on_floor(const ClusterUnderLoad& target, double reply_bytes, LoadOptions load);

// Reports on runs that were simultaneous. The records of the map's other runs must be in the first one's
// folder.
Status report_on_records(const std::vector<std::string>& paths, const std::string& json_path,
                         unsigned threads);

}  // namespace varde::bench
