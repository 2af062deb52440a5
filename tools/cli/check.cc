// varde check: the fault tests' workload and checker, against real nodes.
#include <csignal>
#include <fstream>
#include <random>
#include <sstream>

#include "base/env/promises.h"
#include "check/checker.h"
#include "check/draw.h"
#include "check/http_gateway.h"
#include "check/inspector.h"
#include "check/wire.h"
#include "check/workload.h"
#include "cli/commands.h"
#include "cli/remote.h"
#include "client/client.h"
#include "map/geo/grid.h"

namespace varde {
namespace {

constexpr size_t kViolationsShown = 20;

struct CheckOptions {
  std::vector<std::string> urls, files;
  std::string out, name;
  std::vector<std::pair<std::string, std::string>> restored;  // URLs and snapshots.
  double seconds = 60, think_ms = 20;
  check::WorkloadOptions workload{
      .seed = std::random_device()(), .fixers = 12, .editors = 3, .map_size = 128};
};

volatile std::sig_atomic_t interrupted = 0;

Task<Done> wait_for_the_end(check::Gateway& gateway, Duration end) {
  while (gateway.now() < end && interrupted == 0) co_await gateway.sleep(50ms);
  co_return Done{};
}

void allow_time_for_shards(const std::vector<std::string>& urls, check::WorkloadOptions& workload) {
  boost::asio::io_context io(1);
  Client client(io, {.urls = urls});
  if (!block_on(io, client.refresh())) return;
  const auto time_for = [&](const GridBox& box) {
    const size_t shards = std::ranges::count_if(
        client.map().shards, [&](const ClusterMap::Shard& shard) { return touches(box, shard.keys); });
    const size_t beyond = std::max(shards, kOrdinaryShards) - kOrdinaryShards;
    return std::min<Duration>(kTimePerShard * static_cast<int64_t>(beyond), kMostTimeForShards);
  };
  const check::Area map = check::whole_map(workload);
  workload.time_for_shards = time_for(kEverywhere);
  workload.time_for_own_shards =
      time_for(to_grid(Box{check::longitude(map.west), check::latitude(map.south), check::longitude(map.east),
                           check::latitude(map.north)}));
}

Result<check::History> record(CheckOptions options) {
  if (!options.workload.confined) allow_time_for_shards(options.urls, options.workload);
  options.workload.think_time = std::chrono::duration_cast<Duration>(options.think_ms * 1ms);
  if (options.workload.calm) options.workload.room = check::Room::little;
  check::HttpGateway gateway(options.urls);
  check::Workload workload(gateway, options.workload);
  if (!gateway.run(workload.set_up())) {
    const std::vector<check::Violation>& complaints = workload.history().complaints;
    return fail(Errc::unavailable, "cannot create the collections: {}",
                complaints.empty() ? "no node answers" : complaints[0].detail);
  }
  std::signal(SIGINT, [](int) { interrupted = 1; });
  fmt::print("running with seed {}; heal every fault before the time is up, or before Ctrl-C\n",
             options.workload.seed);
  std::fflush(stdout);
  workload.start();
  gateway.run(
      wait_for_the_end(gateway, gateway.now() + std::chrono::duration_cast<Duration>(options.seconds * 1s)));
  std::signal(SIGINT, SIG_DFL);
  gateway.run(workload.finish());
  return workload.history();
}

Result<check::History> load(const std::string& path) {
  std::ostringstream bytes;
  bytes << std::ifstream(path, std::ios::binary).rdbuf();
  std::optional<check::History> history = check::history_from(bytes.view());
  if (!history) return fail(Errc::invalid, "{} is not a whole history of this version", path);
  return *std::move(history);
}

Result<check::History> inspect(const std::string& url, const std::string& snapshot,
                               const check::History& source, const check::WorkloadOptions& workload) {
  const std::optional<Timestamp> at = check::parse_stamp(snapshot);
  if (!at) return fail(Errc::invalid, "'{}' is not a snapshot as `varde backup` prints it", snapshot);
  check::HttpGateway gateway({url});
  return gateway.run(check::inspect_restored(gateway, *at, source, check::everywhere(workload)));
}

Status run_check(const CheckOptions& options) {
  if (!options.name.empty()) {
    check::name_collections(options.name);
  } else if (options.out.empty() && options.files.empty()) {
    check::name_collections(fmt::format("{:08x}", std::random_device()()));
  }
  check::History history{.settled = true};
  for (const std::string& path : options.files) history.merge(TRY(load(path)));
  if (!options.urls.empty()) history.merge(TRY(record(options)));
  for (const auto& [url, snapshot] : options.restored)
    history.merge(TRY(inspect(url, snapshot, history, options.workload)));
  fmt::print("{}\n", history.summary());
  if (!options.out.empty()) {
    if (std::ofstream(options.out, std::ios::binary) << check::to_bytes(history) << std::flush) return Done{};
    return fail(Errc::io, "cannot write {}", options.out);
  }
  const std::vector<check::Violation> violations = check::find_violations(history);
  for (size_t index = 0; index < std::min(violations.size(), kViolationsShown); ++index) {
    fmt::print("broke \"{}\": {}\n", violations[index].promise, violations[index].detail);
  }
  if (!violations.empty()) return fail(Errc::conflict, "{} violations", violations.size());
  fmt::print("every promise held\n");
  return Done{};
}

}  // namespace

void add_check_command(CLI::App& app) {
  auto options = std::make_shared<CheckOptions>();
  CLI::App* command =
      app.add_subcommand("check", "Edit a small map while you break things, then check every answer");
  command->footer(
      "It makes collections named check-*, and leaves them. A run that checks itself makes its own.\n"
      "Runs with --out share those of their --name, on as many machines as you like. The verdict then\n"
      "needs the files of all runs that have had that name.");
  CLI::App* sources = command->add_option_group("Sources")->require_option();
  sources->add_option("--url", options->urls, "The nodes to ask, separated by commas")
      ->delimiter(',')
      ->allow_extra_args(false);
  sources->add_option("histories", options->files, "Saved histories to check")->check(CLI::ExistingFile);
  command->add_option("--out", options->out, "Save the history here instead of checking it");
  command->add_option("--name", options->name, "Work in the collections check-NAME-*");
  command
      ->add_option("--restored", options->restored,
                   "Also check a cluster that was restored from a backup of this run")
      ->type_name("URL SNAPSHOT")
      ->allow_extra_args(false);
  command->add_option("--seconds", options->seconds, "How long to work")->capture_default_str();
  command->add_option("--seed", options->workload.seed, "Must differ between runs; random by default");
  command->add_option("--fixers", options->workload.fixers, "Clients of short transactions")
      ->capture_default_str();
  command->add_option("--editors", options->workload.editors, "Clients of workspaces")->capture_default_str();
  command->add_option("--map-size", options->workload.map_size, "Smaller is more contended")
      ->check(CLI::Range(4, 3000))
      ->capture_default_str();
  command
      ->add_option_function<std::pair<double, double>>(
          "--at", [](std::pair<double, double> corner) { check::place_lattice(corner.first, corner.second); },
          "The map's south-west corner, the same for all runs; its side is 1/128 degree times --map-size "
          "[9.75 59.75]")
      ->type_name("LON LAT")
      ->allow_extra_args(false);
  command->add_flag("--confined", options->workload.confined,
                    "Give every search, pin and workspace a box, for clusters of very many shards");
  command
      ->add_option("--crowd", options->workload.crowd,
                   "Roads to start with, for long answers and large edits")
      ->check(CLI::Range(0, 10'000));
  command->add_option("--think-ms", options->think_ms, "Each client's mean pause")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  command
      ->add_option_function<double>(
          "--recent-window",
          [options](double seconds) {
            options->workload.recent_window = std::chrono::duration_cast<Duration>(seconds * 1s);
          },
          "The cluster's setting, if it is not 5m")
      ->transform(as_seconds());
  command->add_flag("--calm", options->workload.calm,
                    "No faults are planned, so any failed request is a violation");
  command->callback([options] { exit_on_error(run_check(*options)); });
}

}  // namespace varde
