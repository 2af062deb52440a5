// Starts a large simulated cluster, spreads shards over it, lets it rest and takes a zone away. For each
// phase it prints how long that took and the traffic of the catalogue's leader, beside a typical node's.
#include <simdjson.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "sim/cluster.h"
#include "sim/day.h"

namespace varde::sim {
namespace {

constexpr uint32_t kZones = 3;
constexpr uint64_t kKeysPerRequest = 1000;

struct Census {
  uint64_t up = 0, moves = 0, shards = 0, leaderless = 0, replicas_down = 0;
  uint64_t fewest = UINT64_MAX, most = 0;  // Replicas on a node that is up.
  NodeId catalog_leader = 0;
};

class Experiment {
 public:
  // Empty shards merge after a fifth of the recent window, so it is long.
  Experiment(uint32_t nodes, uint64_t seed)
      : world_(seed),
        cluster_(world_, {.nodes = nodes, .zones = kZones, .settings = {.recent_window = 24h}}) {
    world_.watch = [this](HostId from, HostId to, BytesView message) {
      for (const HostId host : {from, to}) {
        Traffic& traffic = traffic_[node_of(host)];
        ++traffic.messages;
        traffic.bytes += message.size();
      }
      traffic_[node_of(from)].peers.insert(node_of(to));
    };
    fmt::print("{:34}{:26}{}\n", "", "catalogue's leader", "median node");
    fmt::print("{:14}{:>8}{:>12}{:>9}{:>9}{:>8}{:>9}{:>9}{:>8}\n", "phase", "seconds", "replicas", "msg/s",
               "KB/s", "peers", "msg/s", "KB/s", "peers");
  }

  bool run(uint64_t shards) {
    const uint64_t nodes = cluster_.nodes();
    const auto even = [&](const Census& now) {
      return now.moves == 0 && now.leaderless == 0 && now.replicas_down == 0 &&
             now.fewest * now.up >= 2 * now.shards;
    };
    if (!phase("start", [&](const Census& now) { return now.up == nodes && now.leaderless == 0; }))
      return false;
    if (!split_into(shards) || !phase("split, spread", even)) return false;
    world_.run_for(30s);
    begin();
    world_.run_for(30s);
    phase("idle", even);

    const NodeId leader = census().catalog_leader;
    for (NodeId node = 1; node <= nodes; ++node) {
      if (node % kZones == leader % kZones) cluster_.node(node).crash(Crash::power);
    }
    return phase("zone lost", [&](const Census& now) { return now.up < nodes && now.leaderless == 0; }) &&
           phase("rebuilt", even);
  }

 private:
  struct Traffic {
    uint64_t messages = 0, bytes = 0;
    std::set<NodeId> peers;
  };

  bool split_into(uint64_t shards) {
    const uint64_t batches = (shards + kKeysPerRequest - 1) / kKeysPerRequest;
    for (uint64_t batch = 0; batch < batches; ++batch) {
      std::string keys;
      for (uint64_t index = batch + 1; index < shards; index += batches) {
        keys += fmt::format(R"({}"{:016x}")", keys.empty() ? "" : ",", (kOffMap / 2) / shards * index);
      }
      const auto reply = cluster_.call(1, {"POST",
                                           "/cluster/splits",
                                           {{"content-type", "application/json"}},
                                           fmt::format(R"({{"keys":[{}]}})", keys)});
      if (reply && reply->status == 204) continue;
      fmt::print("cannot split: {}\n", reply ? reply->body : reply.error().detail);
      return false;
    }
    return true;
  }

  // Asks the leader itself where possible, so that asking adds no traffic.
  Census census() {
    while (!cluster_.node(asked_).up()) asked_ = asked_ % cluster_.nodes() + 1;
    Census census;
    const Result<HttpResponse> reply = cluster_.call(asked_, {"GET", "/cluster"});
    if (!reply || reply->status != 200) return {.leaderless = 1};
    simdjson::dom::parser parser;
    const simdjson::dom::element status = parser.parse(reply->body);
    if (status["catalogue"]["leader"].is_null()) return {.leaderless = 1};
    asked_ = census.catalog_leader = static_cast<NodeId>(uint64_t(status["catalogue"]["leader"]));
    census.moves = status["moves"];
    for (const simdjson::dom::element node : status["nodes"].get_array()) {
      const uint64_t replicas = node["replicas"];
      if (!bool(node["up"])) {
        census.replicas_down += replicas;
        continue;
      }
      ++census.up;
      census.fewest = std::min(census.fewest, replicas);
      census.most = std::max(census.most, replicas);
    }
    for (const simdjson::dom::element shard : status["shards"].get_array()) {
      ++census.shards;
      census.leaderless +=
          shard["leader"].is_null() || !cluster_.node(uint64_t(shard["leader"])).up() ? 1 : 0;
    }
    return census;
  }

  void begin() {
    traffic_.clear();
    began_ = world_.now();
  }

  bool phase(std::string_view name, FunctionRef<bool(const Census&)> over) {
    Census now;
    while (!over(now = census())) {
      if (world_.now() - began_ > 10min) {
        fmt::print("{}: not over after 10 minutes; {} nodes up, {} moves, {} shards without a leader\n", name,
                   now.up, now.moves, now.leaderless);
        return false;
      }
      world_.run_for(500ms);
    }
    const double seconds = (world_.now() - began_) / 1.0s;
    const auto columns = [&](const Traffic& traffic) {
      return fmt::format("{:9.0f}{:9.1f}{:8}", static_cast<double>(traffic.messages) / seconds,
                         static_cast<double>(traffic.bytes) / seconds / 1000, traffic.peers.size());
    };
    const std::string leader = columns(traffic_[now.catalog_leader]);
    std::vector<Traffic> all;
    for (const auto& [node, traffic] : traffic_) all.push_back(traffic);
    std::ranges::sort(all, {}, &Traffic::bytes);
    fmt::print("{:14}{:8.1f}{:>12}{}{}\n", name, seconds, fmt::format("{}-{}", now.fewest, now.most), leader,
               columns(all[all.size() / 2]));
    std::fflush(stdout);
    begin();
    return true;
  }

  World world_;
  std::map<NodeId, Traffic> traffic_;
  Cluster cluster_;
  Duration began_{};
  NodeId asked_ = 1;
};

void add_options(CLI::App& app, DayOptions& day) {
  app.option_defaults()->always_capture_default();
  app.add_option("--nodes", day.nodes)->check(CLI::Range(3, 10'000));
  app.add_option("--threads", day.threads, "Of each node")->check(CLI::Range(1, 64));
  app.add_option("--seed", day.seed);
  app.add_option("--features", day.features, "Of the map that is played")
      ->check(CLI::Range(uint64_t{100'000}, bench::kMostFeatures));
  app.add_option("--thinning", day.thinning, "One feature in so many is stored")->check(CLI::Range(50, 1000));
  app.add_option("--shard-features", day.shard_features, "Before thinning")->check(CLI::PositiveNumber);
  app.add_option("--rate", day.rate, "Operations a second")->check(CLI::PositiveNumber);
  app.add_option("--flood", day.flood, "Further commits a second in one town, from --trouble-at")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--seconds", day.seconds)->check(CLI::PositiveNumber);
  app.add_option("--shift-seconds", day.traffic.shift_seconds)->check(CLI::PositiveNumber);
  app.add_option("--searches", day.traffic.searches, "Parts of the mix")->check(CLI::NonNegativeNumber);
  app.add_option("--fixes", day.traffic.fixes, "Parts of the mix")->check(CLI::NonNegativeNumber);
  app.add_flag("--hot-city", day.traffic.hot_city, "Only one town is busy");
  app.add_option("--rank", day.traffic.hot_city_rank, "The hot city's, by size")->check(CLI::PositiveNumber);
  app.add_flag("--jump", day.traffic.jump, "The hot city changes at each shift");
  app.add_flag("--plain", day.plain, "Clients ask any node, and send no token");
  app.add_flag("--messages", day.messages, "List the messages between nodes by kind");
  app.add_option("--crowd", day.crowd, "Connections to each node, of clients that never slow down or retry");
  app.add_option("--speed", day.speed, "Of the median processor")->check(CLI::Range(0.01, 1000.0));
  app.add_option("--spread", day.spread, "Speeds differ by up to this share")->check(CLI::Range(0.0, 0.9));
  const std::map<std::string, Trouble> troubles{
      {"network", Trouble::network}, {"disk", Trouble::disk},     {"processor", Trouble::processor},
      {"kill", Trouble::kill},       {"freeze", Trouble::freeze}, {"restart", Trouble::restart},
      {"surge", Trouble::surge},     {"cut", Trouble::cut}};
  app.add_option("--trouble", day.trouble,
                 "A slow network, disk or processor, or a kill, freeze, cut, restart or surge")
      ->transform(CLI::CheckedTransformer(troubles).description(""));
  app.add_option("--troubled", day.troubled, "The nodes that have it")->delimiter(',');
  app.add_option("--slowdown", day.slowdown, "Of a slow processor")->check(CLI::Range(1.0, 1000.0));
  app.add_option("--trouble-at", day.trouble_at, "The second in which it begins");
  app.add_option("--repair-after", day.repair_after, "The setting, in seconds")->check(CLI::PositiveNumber);
  app.add_option("--most-readers", day.most_readers, "The setting")->check(CLI::Range(0U, kMostReaders));
  app.add_option("--settle", day.settle, "Idle seconds after the load, in which standing readers are placed");
  app.add_option("--back-at", day.back_at, "The second in which a kill, freeze or cut ends");
  app.add_flag("--zone")
      ->description("The trouble is of every node in one zone of three")
      ->excludes("--troubled");
}

}  // namespace
}  // namespace varde::sim

// Thousands of hosts take turns in one thread, so most of its time goes to missing the processor's caches.
const char* malloc_conf = "thp:always";  // NOLINT(misc-use-internal-linkage): jemalloc reads it.

int main(int argc, char** argv) {
  CLI::App app("Grows a simulated cluster, and makes it lose a zone");
  uint32_t nodes = 1000;
  uint64_t shards = 4000, seed = 1;
  app.add_option("--nodes", nodes)->capture_default_str()->check(CLI::Range(6, 10'000));
  app.add_option("--shards", shards)->capture_default_str()->check(CLI::Range(2, 1'000'000));
  app.add_option("--seed", seed)->capture_default_str();
  varde::sim::DayOptions day;
  CLI::App* play = app.add_subcommand("day", "Plays Nordkart's mix on machines whose work takes time");
  varde::sim::add_options(*play, day);
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::err);
  spdlog::cfg::load_env_levels();
  if (*play) {
    // A cluster smaller than the brief's gets its share of the map and the traffic.
    const double share = std::min(1.0, day.nodes * day.threads / 120.0);
    if (play->count("--rate") == 0) day.rate *= share;
    if (play->count("--features") == 0)
      day.features = std::llround(static_cast<double>(day.features) * share);
    if (play->count("--zone") > 0) {
      day.troubled.clear();
      for (varde::NodeId node = 3; node <= day.nodes; node += 3) day.troubled.push_back(node);
    }
    const auto played = play_day(day, [](const std::string& line) {
      fmt::print("{}\n", line);
      std::fflush(stdout);
    });
    if (!played) fmt::print(stderr, "{}\n", played.error().detail);
    return played ? 0 : 1;
  }
  return varde::sim::Experiment(nodes, seed).run(shards) ? 0 : 1;
}
