// `varde node`: works out who this node is, then runs it.
#include "runtime/node.h"

#include <sched.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "cli/certificates.h"
#include "cli/process.h"
#include "cli/remote.h"
#include "cli/settings.h"
#include "feature/json.h"
#include "host/host.h"
#include "runtime/posix_disk.h"
#include "runtime/socket.h"

namespace varde {
namespace {

constexpr Duration kJoinPatience = 2min;
constexpr uint64_t kLeastLaneMemory = 16 << 20;

struct Options {
  std::filesystem::path data, tls;
  std::string listen = "127.0.0.1:7400", peer_listen, advertise, zone, log_level = "info";
  std::vector<std::string> join, trusted_origins;
  bool found = false, insecure = false;
  NodeId replace = 0;
  unsigned threads = 0;
  uint64_t memory = 0;
  int64_t connections = HttpLimits{}.connections;
  SettingsFlags settings;

  // From `varde cluster`, which lists its nodes in advance.
  NodeId id = 0;
  std::string cluster, secret;
  std::vector<std::pair<NodeId, std::string>> seeds;
  std::vector<NodeId> founders;
};

uint8_t lanes_wanted(const Options& options) {
  if (options.threads != 0) return options.threads;
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return std::clamp(CPU_COUNT(&cores), 1, 64);
}

Result<Fd> claim(const Options& options, const std::string& address) {
  if (!TRY(Endpoint::resolve(address)).loopback() && options.tls.empty() && !options.insecure) {
    return fail(Errc::invalid,
                "{} is not a loopback address: give --tls (see `varde certs`), or --insecure to let anyone "
                "who can reach it read and change everything",
                address);
  }
  return bind_socket(address);
}

Result<std::string> advertised(const Options& options, const std::string& address, const Fd& socket) {
  if (options.advertise.empty() && TRY(Endpoint::resolve(address)).wildcard()) {
    return fail(Errc::invalid, "others cannot reach this node at {}: give --advertise HOST", address);
  }
  const std::string host = options.advertise.empty() ? TRY(HostPort::parse(address)).host : options.advertise;
  return HostPort{host, bound_port(socket)}.text();
}

Status claim_addresses(const Options& options, NodeSetup& setup, HostConfig& config) {
  HostPort next_port = TRY(HostPort::parse(options.listen));
  if (next_port.port != 0) ++next_port.port;
  const std::string peer_listen = options.peer_listen.empty() ? next_port.text() : options.peer_listen;
  setup.http_socket = TRY(claim(options, options.listen));
  setup.peer_socket = TRY(claim(options, peer_listen));
  config.url = (options.tls.empty() ? "http://" : "https://") +
               TRY(advertised(options, options.listen, setup.http_socket));
  config.peer_address = TRY(advertised(options, peer_listen, setup.peer_socket));
  setup.origins = {options.trusted_origins, options.tls.empty() && !options.insecure};
  setup.origins.trusted.push_back(config.url);
  return Done{};
}

Result<Identity> admitted(const Options& options, const Remote& remote) {
  const Json reply = TRY(remote.call("POST", "/cluster/nodes", "{}"));
  Identity identity{std::string(reply["cluster"]), NodeId(uint64_t(reply["id"])), lanes_wanted(options)};
  for (const auto seed : reply["seeds"]) {
    identity.seeds.push_back({NodeId(uint64_t(seed["id"])), std::string(seed["peer"])});
  }
  return identity;
}

// Needs only the other node's cache, so it works when the catalogue has lost its majority.
Result<Identity> taken_over(const Options& options, const Remote& remote) {
  const Json cluster = TRY(remote.call("GET", "/cluster"));
  Identity identity{std::string(cluster["name"])};
  for (const auto node : cluster["nodes"]) {
    const auto id = NodeId(uint64_t(node["id"]));
    if (!std::string_view(node["peer"]).empty()) identity.seeds.push_back({id, std::string(node["peer"])});
    if (id != options.replace) continue;
    if (bool(node["up"])) return fail(Errc::exists, "node {} is still running", id);
    identity.node = id;
    identity.lanes = uint64_t(node["threads"]);
  }
  if (identity.node == 0) return fail(Errc::not_found, "the cluster has no node {}", options.replace);
  return identity;
}

Result<Identity> join(const Options& options) {
  HttpOptions http;
  if (!options.tls.empty())
    http = {.token = TRY(TRY(Tls::load(options.tls)).token()), .ca_file = options.tls / "ca.crt"};
  const Instant deadline = Loop::now() + kJoinPatience;
  for (size_t attempt = 0;; ++attempt) {
    const Remote remote{options.join[attempt % options.join.size()], http};
    Result<Identity> reply = options.replace == 0 ? admitted(options, remote) : taken_over(options, remote);
    if (reply) return reply;
    const bool passing =
        reply.is(Errc::unavailable) || reply.is(Errc::outcome_unknown) || reply.is(Errc::overloaded);
    if (!passing || Loop::now() > deadline)
      return fail(reply.error().code, "cannot join: {}", reply.error().detail);
    spdlog::info("waiting to join: {}", reply.error().detail);
    std::this_thread::sleep_for(1s);
  }
}

// Also decides whether this start founds the cluster: only one that finds the folder empty can.
Result<Identity> first_identity(const Options& options, HostConfig& config) {
  if (options.id != 0) {
    Identity identity{options.cluster, options.id, lanes_wanted(options)};
    for (const auto& [id, peer] : options.seeds) identity.seeds.push_back({id, peer});
    if (!options.founders.empty())
      config.founding = {options.founders, options.settings.over_defaults(), options.secret};
    return identity;
  }
  if (!options.join.empty()) return join(options);
  if (!options.found) {
    return fail(Errc::invalid,
                "{} holds no data: give --join URL to join a cluster, or --found to start a new one",
                options.data.native());
  }
  config.founding = {{1}, options.settings.over_defaults(), new_secret()};
  return Identity{
      cluster_name(config.founding->secret), 1, lanes_wanted(options), {{1, config.peer_address}}};
}

Result<Identity> identify(const Options& options, const DataFolder& folder, HostConfig& config) {
  Result<Identity> stored = folder.identity();
  const bool listed = options.id != 0;
  if (stored.is(Errc::not_found) && !listed && std::filesystem::exists(folder.lane(0))) {
    return fail(Errc::io, "{} has lost its identity file: empty it and join again", options.data.native());
  }
  if (stored.is(Errc::not_found) || (stored.is(Errc::io) && listed)) {
    stored = TRY(first_identity(options, config));
    TRY(folder.set_identity(*stored));
  }
  Identity identity = TRY(stored);
  if (listed && (identity.node != options.id || identity.cluster != options.cluster)) {
    return fail(Errc::invalid, "{} belongs to node {} of cluster {}", options.data.native(), identity.node,
                identity.cluster);
  }
  if (options.threads != 0 && options.threads != identity.lanes) {
    return fail(Errc::invalid, "{} is laid out for --threads {}; to change that, replace the node",
                options.data.native(), identity.lanes);
  }
  return identity;
}

HttpLimits lane_limits(const Options& options, const HostConfig& config) {
  const int64_t room = raise_file_limit() * 3 / 4;  // The rest is for data files and peers.
  if (room < options.connections) spdlog::info("the limit on open files allows {} client connections", room);
  HttpLimits limits;
  limits.connections = std::max<int64_t>(1, std::min(options.connections, room) / config.lanes);
  limits.buffered_bytes = std::max<int64_t>(2 * kMaxBodyBytes, config.memory_bytes / 4);
  return limits;
}

std::vector<Figure> figures_of(const ReplicaStats& stats) {
  return {
      {"varde_replicas", stats.replicas, "Replicas on this node."},
      {"varde_leaders", stats.leading, "Replicas here that lead."},
      {"varde_log_bytes", stats.log_bytes, "The log on disk."},
      {"varde_proposals_total", stats.proposals, "Commands proposed by leaders here."},
      {"varde_elections_total", stats.elections, "Elections by replicas here."},
      {"varde_peer_silences_total", stats.silences, "Times that a peer fell silent and was taken for dead."},
      {"varde_checkpoints_total", stats.checkpoints, "Checkpoints written."},
      {"varde_snapshots_sent_total", stats.snapshots_sent, "Copies of replicas sent to peers."},
      {"varde_snapshots_installed_total", stats.snapshots_installed, "Copies of replicas taken from peers."},
      {"varde_damaged_replicas_total", stats.damaged, "Replicas found damaged."}};
}

Result<Service> open_host(Env& env, HostConfig config) {
  const std::shared_ptr<Host> host = TRY(Host::open(env, std::move(config)));
  return Service{[host](HttpRequest request) { return host->handle(std::move(request)); },
                 [host] { return host->retire(); }, [host] { return figures_of(host->stats()); }};
}

Status run(const Options& options) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("varde"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %v", spdlog::pattern_time_type::utc);
  spdlog::set_level(spdlog::level::from_str(options.log_level));

  NodeSetup setup;
  HostConfig config{.zone = options.zone};
  if (!options.tls.empty()) {
    const Tls& tls = setup.peers.tls.emplace(TRY(Tls::load(options.tls)));
    config.certificate = tls.certificate();
    config.access = {TRY(read_root_digest(options.tls)),
                     [tls](std::string_view token) { return tls.certificate_behind(token); }, new_secret()};
  }
  const DataFolder folder = TRY(DataFolder::lock(options.data));
  TRY(claim_addresses(options, setup, config));
  const Identity identity = TRY(identify(options, folder, config));

  const uint64_t memory = options.memory != 0 ? options.memory : machine_memory() / 4;
  config.lanes = identity.lanes;
  config.seeds = identity.seeds;
  config.memory_bytes = std::max(kLeastLaneMemory, memory / identity.lanes);
  setup.peers.cluster = identity.cluster;
  setup.peers.node = identity.node;
  setup.peers.address = config.peer_address;
  setup.limits = lane_limits(options, config);
  for (uint8_t lane = 0; lane < identity.lanes; ++lane) setup.lane_folders.push_back(folder.lane(lane));
  setup.open = [&](Env& env, uint8_t lane) {
    HostConfig own = config;
    own.id = host_id(identity.node, lane);
    return open_host(env, std::move(own));
  };
  spdlog::info("varde {}: node {} of cluster {}{}, at {} (peers {}), threads {}, memory {} MB", VARDE_VERSION,
               identity.node, identity.cluster, config.founding ? " (founding)" : "", config.url,
               config.peer_address, identity.lanes, memory >> 20);
  exit_with(run_node(std::move(setup)));
}

}  // namespace

void add_node_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& node = *app.add_subcommand("node", "Run one node, until it is signalled");
  node.add_option("--data", options->data, "The data folder")->required();
  node.add_option("--listen", options->listen, "HOST:PORT for clients")->capture_default_str();
  node.add_option("--peer-listen", options->peer_listen, "HOST:PORT for other nodes [the next port]");
  node.add_option("--advertise", options->advertise,
                  "The host name or address by which others reach this node");
  auto* join =
      node.add_option("--join", options->join, "If the folder is empty, join the cluster at these URLs");
  join->delimiter(',');
  node.add_option("--replace", options->replace, "Join with the id of this node, whose disk is gone for good")
      ->needs(join);
  node.add_flag("--found", options->found, "If the folder is empty, start a new cluster")->excludes(join);
  node.add_option("--zone", options->zone, "Replicas of a shard keep to different zones");
  node.add_option("--threads", options->threads, "Event loops, fixed at the first start [one per core]")
      ->check(CLI::Range(1, 64));
  node.add_option("--memory", options->memory, "For caches and buffers [a quarter of the machine's]")
      ->transform(CLI::AsSizeValue(false).description("[MB|GB]"));
  node.add_option("--connections", options->connections, "Most client connections")
      ->capture_default_str()
      ->check(CLI::Range(1, 10'000'000));
  auto* tls = node.add_option("--tls", options->tls, "A folder from `varde certs`: require TLS and accounts");
  node.add_flag("--insecure", options->insecure, "Allow any address without TLS or accounts")->excludes(tls);
  node.add_option("--trust-origin", options->trusted_origins, "A site whose pages may use this node");
  node.add_option("--log-level", options->log_level)
      ->capture_default_str()
      ->check(CLI::IsMember({"debug", "info", "warn", "error"}));
  options->settings.add_options(node);

  node.add_option("--id", options->id)->group("");
  node.add_option("--cluster", options->cluster)->group("");
  node.add_option("--seed", options->seeds)->group("");
  node.add_option("--founders", options->founders)->delimiter(',')->group("");
  node.add_option("--secret", options->secret)->envname(kSecretVariable)->group("");
  node.callback([options] { exit_on_error(run(*options)); });
}

}  // namespace varde
