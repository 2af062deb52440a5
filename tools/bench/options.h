// Command-line options that every front end of the load generator shares.
#pragma once

#include <CLI/App.hpp>

#include "bench/benchmark.h"

namespace varde::bench {

// Returns the option that gives the size.
CLI::Option* add_map_options(CLI::App& command, MapSpec& map, const std::string& seed_option);
void add_part_option(CLI::App& command, Part& part);
void add_benchmark_options(CLI::App& command, BenchmarkOptions& options);

}  // namespace varde::bench
