#include "cli/identity.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/too_old.h"
#include "cli/growth_mark.h"
#include "cli/process.h"
#include "cli/remote.h"
#include "cli/resources.h"
#include "runtime/net/socket.h"

namespace varde {
namespace {

constexpr Duration kJoinPatience = 2min;
constexpr Duration kListeningTime = 2s;  // A cluster that misses a node calls it several times in this span.
constexpr Duration kTimeToSayThatItIsUp = 2s;

uint8_t lanes_wanted(const NodeOptions& options) {
  return options.threads != 0 ? options.threads : std::min(machine_cores(), 64U);
}

Status check_format(const Json& cluster) {
  uint64_t format = 0;
  if (cluster["format"].get(format) != simdjson::SUCCESS)
    return Error{Errc::invalid, "the cluster runs Varde 0.1.0. Stop all its nodes and upgrade them first"};
  if (format > kFormat) return Error{Errc::invalid, needs_newer("the cluster", format)};
  return Done{};
}

Result<Identity> admitted(const NodeOptions& options, const Remote& remote) {
  const Json reply = TRY(remote.call("POST", "/cluster/nodes", "{}"));
  TRY(check_format(reply));
  Identity identity{std::string(reply["cluster"]), NodeId(uint64_t(reply["id"])), lanes_wanted(options)};
  for (const auto seed : reply["seeds"]) {
    identity.seeds.push_back({NodeId(uint64_t(seed["id"])), std::string(seed["peer"])});
  }
  return identity;
}

// By its own word. A node that is cut off takes all the others for dead.
bool says_that_it_is_up(const std::string& url, const Identity& identity, HttpOptions http) {
  http.timeout = kTimeToSayThatItIsUp;
  const Result<HttpResponse> reply = http_call(url, {"GET", "/cluster"}, std::move(http));
  if (!reply || reply->status != 200) return false;
  const Result<Json> cluster = Json::parse(reply->body);
  if (!cluster || text_or_empty((*cluster)["name"]) != identity.cluster) return false;
  for (const auto node : (*cluster)["nodes"]) {
    if (uint64_t(node["id"]) == identity.node) return bool(node["up"]);
  }
  return false;
}

// Needs only the other node's cache, so it works when the catalogue has lost its majority.
Result<Identity> taken_over(const NodeOptions& options, const Remote& remote) {
  const Json cluster = TRY(remote.call("GET", "/cluster"));
  TRY(check_format(cluster));
  Identity identity{std::string(cluster["name"])};
  // Unlike its copy of the catalogue, that goes on while the node is down or cut off.
  if (uint64_t(cluster["format"]) >= 3)
    identity.precedence = static_cast<uint64_t>(timestamp_in(cluster["clock"]));
  const bool is_unsure = !text_or_empty(cluster["catalogue"]["trouble"]).empty();
  // But a node that has restarted makes up for its stop only once it hears a majority.
  // Of two wall clocks the earlier counts, so that one fast clock cannot outrank later replacements.
  if (is_unsure && identity.precedence != 0 && !text_or_empty(cluster["wallClock"]).empty()) {
    const Duration own = std::chrono::system_clock::now().time_since_epoch();
    const auto theirs = static_cast<uint64_t>(timestamp_in(cluster["wallClock"]));
    identity.precedence = std::max(identity.precedence, std::min<uint64_t>(own.count(), theirs));
  }
  for (const auto node : cluster["nodes"]) {
    const auto id = NodeId(uint64_t(node["id"]));
    if (!std::string_view(node["peer"]).empty()) identity.seeds.push_back({id, std::string(node["peer"])});
    if (id != options.replace) continue;
    identity.node = id;
    if (bool(node["up"]) ||
        (is_unsure && says_that_it_is_up(std::string(text_or_empty(node["url"])), identity, remote.http)))
      return fail(Errc::exists, "node {} is still running", id);
    identity.lanes = uint64_t(node["threads"]);
  }
  if (identity.node == 0) return fail(Errc::not_found, "the cluster has no node {}", options.replace);
  return identity;
}

Result<HttpOptions> credentials(const NodeOptions& options) {
  for (const std::string& url : options.join) {
    if (url.starts_with(options.tls.empty() ? "https:" : "http:"))
      return fail(Errc::invalid, "cannot join {}: --tls and https:// go together", url);
  }
  HttpOptions http;
  if (!options.tls.empty()) {
    const Tls tls = TRY(Tls::load(options.tls));
    http.token = TRY(tls.token());
    // Where nodes show clients another authority's certificates, this one trusts what clients trust.
    if (!tls.shows_public_certificate()) http.ca_file = options.tls / "ca.crt";
  }
  return http;
}

Result<Identity> join(const NodeOptions& options) {
  const HttpOptions http = TRY(credentials(options));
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

// Other machines may reach a loopback socket too, through a tunnel at the advertised address.
bool is_confined_to_loopback(const NodeSetup& setup, const HostConfig& config) {
  const Result<Endpoint> advertised = Endpoint::resolve(config.peer_address);
  return bound_endpoint(setup.http_socket).loopback() && bound_endpoint(setup.peer_socket).loopback() &&
         advertised && advertised->loopback();
}

// A second `varde init`, on another machine or on a new disk, must not put an empty map beside the real one.
Result<bool> may_found(const NodeOptions& options, const DataFolder& folder, const NodeSetup& setup,
                       const HostConfig& config) {
  if (options.replace != 0) return false;
  if (!folder.marked_for_founding()) {
    if (!options.found) return false;
    // An option outlives its machine, and would found a second cluster on the one that replaces it.
    if (!is_confined_to_loopback(setup, config)) {
      return fail(Errc::invalid,
                  "--found works only on loopback addresses. To start a new cluster, run `varde init --data "
                  "{}` once. To take the place of a lost node, give --join",
                  options.data.native());
    }
    const std::optional<Hello> caller = await_a_call(setup.peer_socket, setup.peers.tls, kListeningTime);
    if (!caller && !TRY(GrowthMark(options.data).is_set())) return true;
    if (!caller) {
      return fail(Errc::exists,
                  "{} is empty, but has held a node of a cluster with other nodes. To take its place, give "
                  "--join in place of --found. To start a second cluster, run `varde init`",
                  options.data.native());
    }
    return fail(
        Errc::exists,
        "{} is empty, but node {} of a cluster calls this address from {}. To take the place of its node "
        "{}, give --join in place of --found. To start a second cluster, run `varde init`",
        options.data.native(), node_of(caller->from), caller->address, node_of(caller->to));
  }
  const HttpOptions http = TRY(credentials(options));
  for (const std::string& url : options.join) {
    if (!Remote{url, http}.call("GET", "/health")) continue;
    spdlog::warn("{} already serves a cluster, so this node joins it despite `varde init`", url);
    return false;
  }
  return true;
}

std::string_view address_in(std::string_view url) {
  url.remove_prefix(std::min(url.size(), url.find("//") + 2));
  return url.substr(0, url.find('/'));
}

bool is_same_place(const std::string& a, const std::string& b) {
  if (address_in(a) == address_in(b)) return true;
  const Result<Endpoint> one = Endpoint::resolve(address_in(a));
  if (!one) return false;
  const Result<Endpoint> other = Endpoint::resolve(address_in(b));
  return other && *one == *other;
}

// Another spelling of this node's own address is no other node.
std::vector<std::string> others_named(const NodeOptions& options, const HostConfig& config) {
  std::vector<std::string> others = options.join;
  std::erase_if(others, [&](const std::string& url) { return is_same_place(url, config.url); });
  return others;
}

// Also decides whether this start founds the cluster: only one that finds the folder empty can.
Result<Identity> first_identity(const NodeOptions& options, const DataFolder& folder, const NodeSetup& setup,
                                HostConfig& config) {
  if (options.id != 0) {
    Identity identity{options.cluster, options.id, lanes_wanted(options)};
    for (const auto& [id, peer] : options.seeds) identity.seeds.push_back({id, peer});
    if (!options.founders.empty())
      config.founding = {options.founders, options.settings.over_defaults(), options.secret};
    return identity;
  }
  if (!TRY(may_found(options, folder, setup, config))) {
    if (!options.join.empty()) return join(options);
    return fail(Errc::invalid,
                "{} holds no data: give --join URL to join a cluster, or run `varde init` to start a new one",
                options.data.native());
  }
  GrowthMark(options.data).clear();
  config.founding = {{1}, options.settings.over_defaults(), new_secret()};
  TRY(folder.begin_founding(config.founding->secret));
  return Identity{
      cluster_name(config.founding->secret), 1, lanes_wanted(options), {{1, config.peer_address}}};
}

// A founding that never reached the log is made again. Nobody can have been told of it.
Status settle_founding(const NodeOptions& options, const DataFolder& folder, const Identity& identity,
                       HostConfig& config) {
  const std::string secret = TRY(folder.founding_secret());
  if (secret.empty() || cluster_name(secret) != identity.cluster || folder.has_synced_a_log())
    return folder.forget_founding();
  config.founding = {{1}, options.settings.over_defaults(), secret};
  config.replaces_a_disk = false;
  config.records.on_first_sync = [&folder] { std::ignore = folder.forget_founding(); };
  return Done{};
}

}  // namespace

Result<Identity> identify(const NodeOptions& options, const DataFolder& folder, const NodeSetup& setup,
                          HostConfig& config) {
  Result<Identity> stored = folder.identity();
  const bool listed = options.id != 0;
  if (stored.is(Errc::not_found) && !listed && std::filesystem::exists(folder.lane(0))) {
    return fail(Errc::io,
                "{} has lost its identity file: put that back or, if other nodes hold its shards, empty the "
                "folder and join again",
                options.data.native());
  }
  config.awaited_urls = others_named(options, config);
  config.records.is_same_place = is_same_place;
  config.awaits_peers = !config.awaited_urls.empty();
  // A thread's folder that is gone from beside the identity is a lost disk.
  config.replaces_a_disk |= bool(stored);
  if (stored.is(Errc::not_found) || (stored.is(Errc::invalid) && listed)) {
    stored = TRY(first_identity(options, folder, setup, config));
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
  config.records.predates_names = TRY(folder.raise_format()) < 3;
  TRY(settle_founding(options, folder, identity, config));
  return identity;
}

}  // namespace varde
