#include <CLI/CLI.hpp>

#include "bench/options.h"
#include "bench/postgis/postgis.h"

using namespace varde;
using namespace varde::bench;

int main(int argc, char** argv) try {
  MapSpec spec;
  postgis::Server server;
  BenchmarkOptions options;
  bool load = false, unedited = false;
  CLI::App app("Runs the load generator of varde bench against PostGIS");
  add_map_options(app, spec, "--map-seed")->required();
  app.add_option("--server", server.address, "A libpq connection string")->required();
  app.add_flag("--load", load, "Copy the map in, and stop");
  app.add_flag("--unedited", unedited, "No fix has run or will run, so that the oracle can check searches");
  app.add_flag("--geojson", server.geojson, "Ask for geometry as GeoJSON");
  app.add_option("--connections", server.connections, "Per thread, for searches and for fixes each")
      ->check(CLI::PositiveNumber);
  app.add_option("--search-isolation", server.search_isolation)
      ->check(CLI::IsMember({"repeatable read", "serializable"}));
  add_benchmark_options(app, options);
  CLI11_PARSE(app, argc, argv);
  options.load.traffic.edits = 0;

  const Map map(spec);
  const auto trial = [&](const LoadOptions& offered) -> Result<Verified> {
    Record record = TRY(drive(map, offered, postgis::targets(map, server)));
    Verdict verdict = unedited ? verify(record, {}, offered.threads)
                               : Verdict{.unchecked = "PostgreSQL gives no commit timestamps"};
    return Verified{std::move(record), std::move(verdict)};
  };
  const Status done =
      load ? postgis::copy_map(map, server.address, options.load.threads) : run_benchmark(options, trial);
  if (!done) fmt::print(stderr, "{}\n", done.error().detail);
  return done ? 0 : 1;
} catch (const std::exception& thrown) {
  std::fputs(thrown.what(), stderr);
  return 1;
}
