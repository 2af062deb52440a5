// varde generate, varde bench and varde probe.
#include <fstream>

#include "bench/options.h"
#include "bench/probe.h"
#include "cli/remote.h"

namespace varde {
namespace {

struct GenerateOptions {
  bench::MapSpec map;
  bench::Part part;
  unsigned threads = 4;
  std::string output = "-";
  bool split_first = true;
  Remote remote;
};

struct BenchOptions {
  bench::BenchmarkOptions benchmark;
  bench::ClusterUnderLoad target;
  bench::MapSpec map;
  Remote remote;
  std::vector<std::string> records, floor;
  double reply_bytes = 14'000;
};

void add_client_options(CLI::App& command, bench::ClusterUnderLoad& target) {
  CLI::App& clients = *command.add_option_group("The clients");
  clients.add_flag("--geojson", target.geojson, "Use GeoJSON instead of the binary encoding");
  clients.add_flag("--gzip", target.cluster.http.gzip, "Ask for GeoJSON to be compressed");
  clients.add_flag("--far", target.cluster.http.as_a_proxy,
                   "Pose as a proxy, so that nodes take the clients for distant ones");
  clients.add_flag("--reconnect", target.cluster.http.reconnects,
                   "Open a new connection for each search, as QGIS does");
  clients.add_flag_callback(
      "--any-node", [&] { target.cluster.route = false; }, "Send to random nodes instead of leaders");
  clients.add_flag_callback("--no-token", [&] { target.cluster.session = false; }, "Send no session tokens");
  const auto read_tokens = [&](const std::string& path) {
    std::ifstream file(path);
    std::vector<std::string> tokens(std::istream_iterator<std::string>(file), {});
    if (tokens.empty()) throw CLI::ValidationError("--accounts", "the file has no tokens");
    target.cluster.crowd = std::make_shared<const std::vector<std::string>>(std::move(tokens));
  };
  clients.add_option_function<std::string>("--accounts", read_tokens,
                                           "A file of tokens: each search and fix has one of them at random");
  clients.add_flag("--own-connections", target.own_connections,
                   "Give each tablet its own connections and routes, and keep it within a town");
  clients.add_option("--connections", target.cluster.http.min_connections,
                     "Use at least this many from each thread to each node");
  clients
      .add_option("--most-connections", target.cluster.most_under_way,
                  "And at most this many; further requests wait in the generator")
      ->check(CLI::PositiveNumber);
  clients.add_flag_callback(
      "--no-retry", [&] { target.cluster.patience = 0s; }, "Count a refused request as failed at once");
}

}  // namespace

void add_generate_command(CLI::App& app) {
  auto options = std::make_shared<GenerateOptions>();
  CLI::App& command = *app.add_subcommand(
      "generate", "Make a synthetic map: GeoJSON lines, or with --url the collection 'nordkart'");
  bench::add_map_options(command, options->map, "--seed")->required();
  bench::add_part_option(command, options->part);
  command.add_option("--threads", options->threads)->capture_default_str()->check(CLI::Range(1, 256));
  command.add_option("-o,--output", options->output, "Write to this file [standard output]");
  options->remote.add_options(command);
  CLI::Option* url = command.get_option("--url")->default_str("")->excludes("--output");
  command.add_flag("!--no-splits", options->split_first, "Do not cut the map into shards before loading it")
      ->needs(url);
  command.callback([options, url] {
    const bench::Map map(options->map);
    const ClientOptions cluster{.urls = {options->remote.url}, .http = options->remote.http};
    exit_on_error(*url ? bench::load_map(map, options->part, options->threads, cluster, options->split_first)
                       : bench::write_map(map, options->part, options->threads, options->output));
  });
}

void add_bench_command(CLI::App& app) {
  auto options = std::make_shared<BenchOptions>();
  CLI::App& command =
      *app.add_subcommand("bench", "Run the Nordkart mix on a generated map, and check the answers");
  options->remote.add_options(command);
  bench::add_benchmark_options(command, options->benchmark);
  command
      .add_option("--cluster-dir", options->benchmark.load.servers.cluster_folder,
                  "Count the CPU time of this local cluster")
      ->check(CLI::ExistingDirectory);
  command.add_option("--records", options->target.folder,
                     "The folder that keeps a record of each run on the map");
  command
      .add_option("--report", options->records,
                  "Run nothing, but merge and judge these records of simultaneous runs")
      ->default_str("");
  CLI::Option* floor =
      command.add_option("--floor", options->floor, "Offer the load to these URLs of varde floor instead")
          ->delimiter(',')
          ->default_str("");
  command.add_option("--reply-bytes", options->reply_bytes, "The floor's mean reply to a search")
      ->check(CLI::Range(0.0, 700'000.0))
      ->needs(floor);
  add_client_options(command, options->target);
  CLI::Option* features =
      bench::add_map_options(*command.add_option_group("The map, if it was imported from a file"),
                             options->map, "--map-seed")
          ->default_str("");
  command.callback([options, features] {
    const bench::BenchmarkOptions& benchmark = options->benchmark;
    if (!options->records.empty()) {
      exit_on_error(bench::report_on_records(options->records, benchmark.json_path, benchmark.load.threads));
      return;
    }
    bench::ClusterUnderLoad& target = options->target;
    target.cluster.urls = {options->remote.url};
    target.cluster.http.token = options->remote.http.token;
    target.cluster.http.ca_file = options->remote.http.ca_file;
    if (*features) target.map = options->map;
    bench::Trial trial = std::bind_front(bench::run_on_cluster, target);
    if (!options->floor.empty()) {
      target.cluster.urls = options->floor;
      trial = std::bind_front(bench::run_on_floor, target, options->reply_bytes);
    }
    exit_on_error(bench::run_benchmark(benchmark, trial));
  });
}

void add_probe_command(CLI::App& app) {
  auto options = std::make_shared<bench::ProbeOptions>();
  auto remote = std::make_shared<Remote>();
  CLI::App& command =
      *app.add_subcommand("probe", "Pile up old versions of a generated map, or time its searches");
  remote->add_options(command);
  command.require_subcommand(1)->option_defaults()->always_capture_default();
  command.add_option("--seed", options->seed, "Chooses the areas");
  CLI::App& renew = *command.add_subcommand("renew", "Give features a new version with the same content");
  renew.add_option("--share", options->share, "Of the map")->check(CLI::Range(0.0, 1.0));
  renew.add_option("--threads", options->threads)->check(CLI::Range(1, 256));
  bench::add_part_option(renew, options->part);
  CLI::App& search = *command.add_subcommand("search", "Search one area at a time, and digest the answers");
  search.add_option("--searches", options->searches)->check(CLI::PositiveNumber);
  search.add_option("--features", options->features, "That each finds, roughly")
      ->check(CLI::Range(1, 100'000));
  search.add_flag("--compact", options->compact, "Ask for rows as tablets do, and only count them");
  search.add_option("--snapshot", options->snapshot, "Read at this timestamp [the present]");
  command.callback([options, remote, &renew] {
    options->cluster = {.urls = {remote->url}, .patience = 2min, .http = remote->http};
    exit_on_error(renew.parsed() ? bench::renew_map(*options) : bench::probe_searches(*options));
  });
}

}  // namespace varde
