// `varde node`.
#include "runtime/node.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <csignal>
#include <mutex>
#include <regex>

#include "base/hash.h"
#include "base/thread_stats.h"
#include "cli/certificates.h"
#include "cli/commands.h"
#include "cli/growth_mark.h"
#include "cli/identity.h"
#include "cli/listening.h"
#include "cli/process.h"
#include "cli/resources.h"
#include "map/geo/projection.h"
#include "runtime/disk/posix_disk.h"
#include "runtime/http/download.h"
#include "runtime/log_queue.h"
#include "runtime/net/socket.h"

namespace varde {
namespace {

constexpr uint64_t kLeastLaneMemory = 16 << 20;

Result<std::string> advertised(const NodeOptions& options, const std::string& address, const Fd& socket) {
  if (options.advertise.empty() && TRY(Endpoint::resolve(address)).wildcard()) {
    return fail(Errc::invalid, "others cannot reach this node at {}: give --advertise HOST", address);
  }
  const std::string host = options.advertise.empty() ? TRY(HostPort::parse(address)).host : options.advertise;
  if (host.find('/') != std::string::npos || std::ranges::count(host, ':') == 1)
    return fail(Errc::invalid, "--advertise takes a host without a scheme or port, not '{}'", host);
  return HostPort{host, bound_port(socket)}.text();
}

Status claim_addresses(const NodeOptions& options, NodeSetup& setup, HostConfig& config) {
  HostPort next_port = TRY(HostPort::parse(options.listen));
  if (next_port.port != 0) ++next_port.port;
  const std::string peer_listen = options.peer_listen.empty() ? next_port.text() : options.peer_listen;
  setup.http_socket = TRY(claim_address(options, options.listen));
  setup.peer_socket = TRY(claim_address(options, peer_listen));
  const std::string address = TRY(advertised(options, options.listen, setup.http_socket));
  if (const std::string host = TRY(HostPort::parse(address)).host;
      setup.peers.tls && !setup.peers.tls->is_valid_for(host)) {
    return fail(Errc::invalid,
                "the certificate in {} is not for {}: give --advertise with a name that it has, or run "
                "`varde certs` with this one",
                options.tls.native(), host);
  }
  config.url = (options.tls.empty() ? "http://" : "https://") + address;
  config.peer_address = TRY(advertised(options, peer_listen, setup.peer_socket));
  setup.origins = {options.trusted_origins, options.tls.empty() && !options.insecure, config.url};
  setup.origins.trusted.push_back(config.url);
  return Done{};
}

// As a browser spells it.
std::string as_origin(std::string site) {
  boost::to_lower(site);
  if (site.ends_with('/')) site.pop_back();
  if (!std::regex_match(site, std::regex("https?://[^/*]+")))
    throw CLI::ValidationError("give a site without a path, like https://maps.example.org");
  return site;
}

// Clients may have three quarters of the open files. The rest is for data files and peers.
int64_t room_for_clients(int64_t file_limit) { return file_limit * 3 / 4; }

std::string shortage_of_files(int64_t limit, int64_t most_clients) {
  if (open_data_files() <= limit - std::min(most_clients, room_for_clients(limit)) &&
      open_data_files() <= limit / 2)
    return "";
  return fmt::format(
      "its data takes much of its limit of {} open files: raise that with LimitNOFILE or ulimit", limit);
}

HttpLimits lane_limits(const NodeOptions& options, const HostConfig& config) {
  const int64_t room = room_for_clients(raise_file_limit());
  if (room < options.connections) spdlog::info("the limit on open files allows {} client connections", room);
  HttpLimits limits;
  limits.connections = std::max<int64_t>(1, std::min(options.connections, room));
  limits.buffered_bytes = std::max<int64_t>(2 * kMaxBodyBytes, config.memory_bytes / 4);
  limits.buffered_bytes_of_node =
      std::max<int64_t>(2 * kMaxBodyBytes, config.memory_bytes * config.lanes / 4);
  limits.slow_request = options.slow_request_ms * 1ms;
  return limits;
}

// On the host's thread.
std::vector<Figure> figures_of(const Host& host) {
  const ReplicaStats stats = host.stats();
  const FollowerStats followers = host.follower_stats();
  return {
      {"varde_cache_lookups_total", thread_stats.cache_lookups, "Blocks that reads have used."},
      {"varde_cache_misses_total", thread_stats.cache_misses,
       "Blocks that were read from files into the cache."},
      {"varde_cache_bytes", thread_stats.cache_bytes, "Blocks in the cache."},
      {"varde_cell_bytes", thread_stats.cell_bytes, "Copies of much searched areas, beside the blocks."},
      {"varde_cell_builds_total", thread_stats.cell_builds, "Such copies that were made."},
      {"varde_cell_searches_total", thread_stats.cell_searches, "Searches that they answered."},
      {"varde_guest_searches_total", thread_stats.guest_searches,
       "Those of them that a thread made of another thread's replica."},
      {"varde_guest_misses_total", thread_stats.guest_misses, "Searches that it left to that thread."},
      {"varde_disk_reads_total", thread_stats.disk_reads,
       "Reads for requests that missed the kernel's cache too."},
      {"varde_merges_total", thread_stats.merges, "Merges and clean-ups of data files."},
      {"varde_merge_backlog", thread_stats.merge_backlog,
       "Replicas whose merge is running or waits for its turn."},
      {"varde_commit_attempts_total", thread_stats.commit_attempts,
       "Rounds of votes that this node has asked for."},
      {"varde_commit_refusals_total", thread_stats.commit_refusals,
       "Those that did not commit. Most are tried again."},
      {"varde_follower_searches_total", followers.searches, "Searches that followers here answered."},
      {"varde_follower_misses_total", followers.passed_on, "Searches that they left to their leaders."},
      {"varde_grants_asked_total", followers.grants_asked, "Grants that they asked for."},
      {"varde_readers", followers.readers, "Standing readers on this node."},
      {"varde_reader_searches_total", followers.reader_searches, "Searches that they answered."},
      {"varde_reader_copies_total", followers.reader_copies, "Shards that were copied for them."},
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
  return Service{[host](const HttpRequest& request) { return host->handle(request); },
                 [host] { return host->retire(); },
                 [host] { return figures_of(*host); },
                 [host] { return host->seal(); },
                 [host] { host->hear_of_expulsion(); },
                 [host](const HttpRequest& request) { return host->share_of(request); }};
}

Status run(const NodeOptions& options) {
  // Log rotation and closed terminals send it, and systemd would take the death for a clean stop.
  std::ignore = std::signal(SIGHUP, SIG_IGN);
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("varde", make_log_queue(STDERR_FILENO)));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %v", spdlog::pattern_time_type::utc);
  spdlog::set_level(spdlog::level::from_str(options.log_level));

  TRY(check_proj_database());
  NodeSetup setup;
  HostConfig config{.zone = options.zone, .replaces_a_disk = options.replace != 0};
  if (!options.tls.empty()) {
    const Tls& tls = setup.peers.tls.emplace(TRY(Tls::load(options.tls)));
    config.certificate = tls.certificate();
    config.access = {TRY(read_root_digest(options.tls)),
                     [tls](std::string_view token) { return tls.certificate_behind(token); }, new_secret(),
                     download};
  }
  const DataFolder folder = TRY(DataFolder::lock(options.data));
  TRY(claim_addresses(options, setup, config));
  const Identity identity = TRY(identify(options, folder, setup, config));
  config.records.cluster = hash64(identity.cluster);
  config.records.precedence = identity.precedence;
  config.records.shortage = std::bind_front(shortage_of_files, raise_file_limit(), options.connections);
  // Any other node's first disk already knows of others.
  if (identity.seeds.size() == 1 && identity.seeds.front().id == identity.node) {
    const GrowthMark mark(identity);
    config.records.has_grown = TRY(mark.is_set());
    config.records.growth_mark = mark.name();
    std::vector<GrowthMark> missing;
    for (const GrowthMark& each : {mark, GrowthMark(options.data)}) {
      if (!config.awaits_peers && !TRY(each.is_set())) missing.push_back(each);
    }
    config.records.on_company = [missing, once = std::make_shared<std::once_flag>()] {
      std::call_once(*once, [&] { std::ranges::for_each(missing, &GrowthMark::set); });
    };
  }

  const uint64_t memory = options.memory != 0 ? options.memory : machine_memory() / 4;
  const uint64_t spare_memory = machine_memory() - std::min(memory, machine_memory());
  expect_page_cache_of(spare_memory);
  setup.tight_memory_bytes = machine_memory() - std::max(spare_memory / 2, machine_memory() / 8);
  config.release.version = VARDE_VERSION;
  config.lanes = identity.lanes;
  config.seeds = identity.seeds;
  config.memory_bytes = std::max(kLeastLaneMemory, memory / identity.lanes);
  config.budget = budget_of(config.memory_bytes * identity.lanes);
  config.views = view_board_for(identity.lanes);
  setup.peers.cluster = identity.cluster;
  setup.peers.node = identity.node;
  setup.peers.address = config.peer_address;
  setup.peers.precedence = identity.precedence;
  for (const NodeAddress& seed : identity.seeds) {
    if (identity.precedence != 0 && seed.id == identity.node && seed.peer != config.peer_address)
      setup.peers.predecessor = seed.peer;
  }
  setup.lane_memory_bytes = config.memory_bytes;
  setup.limits = lane_limits(options, config);
  for (uint8_t lane = 0; lane < identity.lanes; ++lane) setup.lane_folders.push_back(folder.lane(lane));
  setup.open = [&](Env& env, uint8_t lane) {
    HostConfig own = config;
    own.id = host_id(identity.node, lane);
    if (lane != 0) own.records.on_first_sync = nullptr;
    return open_host(env, std::move(own));
  };
  spdlog::info("varde {}: node {} of cluster {}{}, at {} (peers {}), threads {}, memory {} MB", VARDE_VERSION,
               identity.node, identity.cluster, config.founding ? " (founding)" : "", config.url,
               config.peer_address, identity.lanes, memory >> 20);
  exit_with(run_node(std::move(setup)));
}

}  // namespace

void add_init_command(CLI::App& app) {
  const auto data = std::make_shared<std::filesystem::path>();
  CLI::App& init =
      *app.add_subcommand("init", "Make the node that next starts on an empty folder found a new cluster");
  init.add_option("--data", *data, "The data folder")->required();
  init.callback([data] { exit_on_error(exit_on_error(DataFolder::lock(*data)).mark_for_founding()); });
}

void add_node_command(CLI::App& app) {
  const auto options = std::make_shared<NodeOptions>();
  CLI::App& node = *app.add_subcommand("node", "Run one node, until it is signalled");
  node.add_option("--data", options->data, "The data folder")->required();
  node.add_option("--listen", options->listen, "HOST:PORT for clients")->capture_default_str();
  node.add_option("--peer-listen", options->peer_listen, "HOST:PORT for other nodes [the next port]");
  node.add_option("--advertise", options->advertise,
                  "The host name or address by which others reach this node");
  auto* join =
      node.add_option("--join", options->join, "If the folder is empty, join the cluster at these URLs");
  join->delimiter(',');
  node.add_option("--replace", options->replace,
                  "Join with the id of this node, whose disk is gone for good");
  node.add_flag("--found", options->found,
                "If the folder is empty and no cluster calls, start one; for lasting ones see `varde init`")
      ->excludes(join);
  node.add_option("--zone", options->zone, "Replicas of a shard keep to different zones");
  node.add_option("--threads", options->threads,
                  "Event loops, fixed at the first start [one per usable core]")
      ->check(CLI::Range(1, 64));
  node.add_option("--memory", options->memory, "For caches and buffers [a quarter of the machine's]")
      ->transform(as_bytes());
  node.add_option("--connections", options->connections, "Most client connections")
      ->capture_default_str()
      ->check(CLI::Range(1, 10'000'000));
  auto* tls = node.add_option("--tls", options->tls, "A folder from `varde certs`: require TLS and accounts");
  node.add_flag("--insecure", options->insecure, "Allow any address without TLS or accounts")->excludes(tls);
  node.add_option("--trust-origin", options->trusted_origins, "A site whose pages may use this node")
      ->transform(as_origin);
  node.add_option("--log-level", options->log_level)
      ->capture_default_str()
      ->check(CLI::IsMember({"debug", "info", "warn", "error"}));
  node.add_option("--slow-request-ms", options->slow_request_ms, "Log requests that take longer")
      ->capture_default_str()
      ->check(CLI::Range(1, 3'600'000));
  options->settings.add_options(node);

  node.add_option("--id", options->id)->group("");
  node.add_option("--cluster", options->cluster)->group("");
  node.add_option("--seed", options->seeds)->group("");
  node.add_option("--founders", options->founders)->delimiter(',')->group("");
  node.add_option("--secret", options->secret)->envname(kSecretVariable)->group("");
  node.callback([options] { exit_on_error(run(*options)); });
}

}  // namespace varde
