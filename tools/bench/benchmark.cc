#include "bench/benchmark.h"

#include <filesystem>
#include <span>

#include "bench/floor_target.h"
#include "bench/registry.h"
#include "bench/report.h"
#include "bench/varde_target.h"
#include "bulk/stream.h"

namespace varde::bench {
namespace {

Status publish(const Verified& run, const std::string& json_path) {
  TRY(write_stream(TRY(open_stream("-", "w")), text_report(run.record, run.verdict)));
  if (!json_path.empty())
    TRY(write_stream(TRY(open_stream(json_path, "a")), json_report(run.record, run.verdict)));
  if (!run.verdict.wrong.empty())
    return fail(Errc::invalid, "{} answers were wrong", run.verdict.wrong.size());
  return Done{};
}

Status create_folder(const std::string& folder) {
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (error) return fail(Errc::io, "cannot create {}: {}", folder, error.message());
  return Done{};
}

// Doubles or halves the rate until it has both passed and failed, then narrows the gap.
Status find_highest_rate(const BenchmarkOptions& options, const Trial& trial) {
  constexpr double kPrecision = 1.07, kLowestRate = 20;
  LoadOptions load = options.load;
  double passed = 0, failed = 0;
  for (; !interrupted() && load.rate >= kLowestRate && (failed == 0 || failed > passed * kPrecision);
       ++load.seed) {
    const Verified run = TRY(trial(load));
    TRY(publish(run, options.json_path));
    fmt::print("\n");
    (std::ranges::all_of(gates_of(run.record, run.verdict), &Gate::passed) ? passed : failed) = load.rate;
    load.rate = failed == 0 ? 2 * passed : (passed + failed) / 2;
  }
  fmt::print("the highest rate that passed the gates: {:.0f} a second\n", passed);
  return Done{};
}

}  // namespace

Status run_benchmark(const BenchmarkOptions& options, const Trial& trial) {
  const TrafficOptions& traffic = options.load.traffic;
  if (traffic.searches + traffic.fixes + traffic.inserts <= 0)
    return fail(Errc::invalid, "the mix has no parts");
  if (options.find_highest_rate) return find_highest_rate(options, trial);
  return publish(TRY(trial(options.load)), options.json_path);
}

Result<Verified> run_on_cluster(const ClusterUnderLoad& target, const LoadOptions& load) {
  boost::asio::io_context io(1);
  Client client(io, target.cluster);
  TRY(block_on(io, client.refresh()));
  if (target.map) TRY(block_on(io, register_map(client, *target.map)));
  const std::optional<MapSpec> spec = TRY(block_on(io, read_registry(client))).map;
  if (!spec)
    return fail(Errc::not_found, "the cluster holds no synthetic map; load one with varde generate --url");
  TRY(create_folder(target.folder));

  const Map map(*spec);
  const uint64_t run = fresh_seed();
  TRY(block_on(io, register_run(client, run)));
  Result<Record> driven =
      drive(map, load, varde_targets(map, target.cluster, target.geojson, target.own_connections));
  Record record = driven ? std::move(*driven) : Record{};
  record.run = run;
  const Result<Registry> registry = block_on(io, read_registry(client));
  if (registry) record.writers = registry->runs;
  TRY(save_record(record, record_path(target.folder, run)));
  if (!driven) return driven.error();
  Verdict verdict = registry ? verify_in_folder(record, {run}, target.folder, load.threads)
                             : Verdict{.unchecked = registry.error().detail};
  return Verified{std::move(record), std::move(verdict)};
}

Result<Verified> run_on_floor(const ClusterUnderLoad& target, double reply_bytes, LoadOptions load) {
  TRY(create_folder(target.folder));
  load.traffic.edits = 0;
  load.traffic.office = 0;
  const Map map({.features = kFewestFeatures});
  Record record = TRY(drive(map, load, floor_targets(target.cluster, reply_bytes)));
  record.run = fresh_seed();
  TRY(save_record(record, record_path(target.folder, record.run)));
  return Verified{std::move(record), {}};
}

Status report_on_records(const std::vector<std::string>& paths, const std::string& json_path,
                         unsigned threads) {
  Record merged = TRY(load_record(paths.front()));
  std::vector<uint64_t> runs{merged.run};
  for (const std::string& path : std::span(paths).subspan(1)) {
    Record record = TRY(load_record(path));
    if (record.map != merged.map)
      return fail(Errc::invalid, "{} is of another map than {}", path, paths.front());
    if (std::ranges::count(runs, record.run) > 0)
      return fail(Errc::invalid, "{} repeats an earlier record", path);
    runs.push_back(record.run);
    merged.add(std::move(record));
  }
  Verdict verdict =
      verify_in_folder(merged, runs, std::filesystem::absolute(paths.front()).parent_path(), threads);
  return publish({std::move(merged), std::move(verdict)}, json_path);
}

}  // namespace varde::bench
