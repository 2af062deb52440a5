#include "cli/local_cluster.h"

#include <fmt/format.h>

#include <csignal>
#include <numeric>
#include <span>
#include <thread>

#include "cli/certificates.h"
#include "cli/process.h"
#include "cli/resources.h"
#include "map/feature/json.h"
#include "runtime/disk/data_folder.h"
#include "runtime/disk/posix_disk.h"
#include "runtime/net/socket.h"

namespace varde {
namespace {

namespace fs = std::filesystem;

constexpr Duration kStartPatience = 2min, kStopPatience = 30s, kAnswerPatience = 2s, kPoll = 20ms;
constexpr size_t kSeeds = 16;

bool running(const LocalCluster::Node& node) { return is_running(node.pid, node.data); }
std::string_view address_of(std::string_view url) { return url.substr(url.rfind('/') + 1); }

std::string last_line(const fs::path& log) {
  std::ifstream file(log);
  std::string last;
  for (std::string line; std::getline(file, line);) {
    if (!line.starts_with("Run with --help")) last = line;
  }
  return last;
}

// A node says so once it holds its ports. Until then, whoever answers there is another.
bool says_that_it_serves(const fs::path& log, uint64_t from) {
  std::ifstream file(log);
  file.seekg(static_cast<std::streamoff>(from));
  for (std::string line; std::getline(file, line);) {
    if (line.ends_with(" info serving")) return true;
  }
  return false;
}

// Tries until it succeeds, or fails for good (Errc::io), or time runs out.
Status poll(Duration patience, const std::function<Status()>& attempt) {
  const Instant deadline = Loop::now() + patience;
  while (true) {
    Status status = attempt();
    if (status || status.is(Errc::io) || Loop::now() > deadline) return status;
    std::this_thread::sleep_for(kPoll);
  }
}

}  // namespace

Result<LocalCluster> LocalCluster::open(const fs::path& folder) {
  LocalCluster cluster(fs::weakly_canonical(fs::absolute(folder)));
  if (!fs::exists(cluster.folder_ / "cluster.json")) {
    return fail(Errc::not_found, "{} holds no cluster; `varde cluster up` makes one", folder.native());
  }
  cluster.lock_ = TRY(cluster.lock());
  TRY(cluster.load());
  return cluster;
}

Result<LocalCluster> LocalCluster::found(const fs::path& folder, size_t nodes, LocalOptions options,
                                         const SettingsFlags& settings) {
  LocalCluster cluster(fs::weakly_canonical(fs::absolute(folder)));
  cluster.lock_ = TRY(cluster.lock());
  // Whatever this removes below, it has made itself.
  const auto is_a_nodes = [](const fs::directory_entry& entry) {
    return entry.path().filename().native().starts_with("node-") && entry.is_directory() &&
           !fs::is_empty(entry);
  };
  if (fs::exists(cluster.folder_ / "cluster.json") ||
      std::any_of(fs::directory_iterator(cluster.folder_), {}, is_a_nodes)) {
    return fail(Errc::exists, "{} already holds a node's data", folder.native());
  }
  const std::string secret = new_secret();
  cluster.name_ = cluster_name(secret);
  cluster.options_ = options;
  std::vector<NodeId> ids(nodes);
  std::iota(ids.begin(), ids.end(), 1);
  TRY(cluster.list_nodes(ids));

  ids.resize(nodes < 3 ? 1 : 3);
  std::vector<std::string> founding = settings.arguments();
  founding.push_back(fmt::format("--founders={}", fmt::join(ids, ",")));
  setenv(kSecretVariable, secret.c_str(), 1);  // NOLINT(concurrency-mt-unsafe): there is one thread.
  const Status started = [&]() -> Status {
    for (const NodeId id : ids) TRY(cluster.spawn(cluster.nodes_[id - 1], founding));
    for (const NodeId id : ids) TRY(cluster.await_answer(cluster.nodes_[id - 1]));
    return Done{};
  }();
  if (started) return cluster;
  signal_and_wait(cluster.nodes_, SIGKILL);
  for (const NodeId id : ids) fs::remove_all(cluster.nodes_[id - 1].data);
  fs::remove(cluster.folder_ / "cluster.json");
  return started.error();
}

Result<Fd> LocalCluster::lock() const { return lock_folder(folder_, kStartPatience); }

Status LocalCluster::load() {
  const Json file = TRY(Json::parse(TRY(read_whole_file(folder_ / "cluster.json"))));
  name_ = std::string(file["name"]);
  options_ = {file["threads"], file["memory"], file["zones"], file["basePort"], file["tls"]};
  for (const auto node : file["nodes"]) {
    const auto id = NodeId(uint64_t(node["id"]));
    // Not the listed `data`, which in a copy of the folder names the original's.
    nodes_.push_back(
        {id, std::string(node["url"]), std::string(node["peer"]), data_of(id), pid_t(int64_t(node["pid"]))});
  }
  return Done{};
}

Status LocalCluster::save() const {
  std::vector<std::string> nodes;
  nodes.reserve(nodes_.size());
  for (const Node& node : nodes_) {
    nodes.push_back(fmt::format(R"(  {{"id": {}, "url": "{}", "pid": {}, "data": {}, "peer": "{}"}})",
                                node.id, node.url, node.pid, json::quote(node.data), node.peer));
  }
  return replace_file(
      folder_ / "cluster.json",
      fmt::format(
          R"({{"name": "{}", "basePort": {}, "threads": {}, "memory": {}, "zones": {}, "tls": {}, "nodes": [{}]}}{})",
          name_, options_.base_port, options_.threads, options_.memory, options_.zones, options_.tls,
          fmt::format("\n{}\n", fmt::join(nodes, ",\n")), '\n'));
}

// New nodes take the next ports: first one each for clients, then one each for peers.
Status LocalCluster::list_nodes(const std::vector<NodeId>& ids) {
  uint64_t port = nodes_.empty() ? options_.base_port : TRY(HostPort::parse(nodes_.back().peer)).port + 1;
  if (port + 2 * ids.size() > 65536)
    return Error{Errc::invalid, "the ports would pass 65535: lower --base-port"};
  for (const NodeId id : ids) {
    const Node node{id, fmt::format("{}://127.0.0.1:{}", options_.tls ? "https" : "http", port),
                    fmt::format("127.0.0.1:{}", port + ids.size()), data_of(id)};
    for (const std::string_view address : {address_of(node.url), std::string_view(node.peer)}) {
      if (const Result<Fd> free = bind_socket(std::string(address)); !free) {
        return fail(Errc::exists, "{}; choose another --base-port", free.error().detail);
      }
    }
    nodes_.push_back(node);
    ++port;
  }
  return Done{};
}

Result<LocalCluster::Node*> LocalCluster::find(NodeId id) {
  const auto found = std::ranges::find(nodes_, id, &Node::id);
  if (found == nodes_.end())
    return fail(Errc::not_found, "{}/cluster.json lists no node {}", folder_.native(), id);
  return &*found;
}

Remote LocalCluster::remote(const Node& node) const {
  if (!options_.tls) return {node.url};
  return {node.url,
          {.token = exit_on_error(read_root_token(tls_folder())), .ca_file = tls_folder() / "ca.crt"}};
}

fs::path LocalCluster::data_of(NodeId id) const { return folder_ / fmt::format("node-{}", id); }

fs::path LocalCluster::log_of(const Node& node) const {
  return folder_ / fmt::format("node-{}.log", node.id);
}

Status LocalCluster::check_that_no_copy_runs() const {
  for (const std::vector<std::string>& command : neighbouring_commands()) {
    const auto has = [&](const std::string& argument) { return std::ranges::count(command, argument) > 0; };
    // As spawn() orders them.
    if (command.size() < 4 || command[2] != "--data" || !has("--cluster=" + name_)) continue;
    const fs::path other = fs::path(command[3]).parent_path();
    if (other != folder_ && fs::exists(other / "cluster.json") &&
        std::ranges::any_of(nodes_, has, &Node::peer)) {
      return fail(
          Errc::io,
          "a copy of this cluster runs at the same addresses: first run `varde cluster down --dir {}`",
          other.native());
    }
  }
  return Done{};
}

Status LocalCluster::spawn(Node& node, const std::vector<std::string>& founding) {
  if (children_.empty()) TRY(check_that_no_copy_runs());
  const uint64_t memory = options_.memory != 0
                              ? options_.memory
                              : std::min(options_.threads << 30, machine_memory() / 4 / nodes_.size());
  std::vector<std::string> arguments{"node",
                                     "--data",
                                     node.data,
                                     fmt::format("--id={}", node.id),
                                     fmt::format("--cluster={}", name_),
                                     fmt::format("--listen={}", address_of(node.url)),
                                     fmt::format("--peer-listen={}", node.peer),
                                     fmt::format("--threads={}", options_.threads),
                                     fmt::format("--memory={}", memory)};
  if (options_.tls) {
    const std::string own = fmt::format("node-{}", node.id);
    if (!fs::exists(tls_folder() / own))
      TRY(issue_certificate(tls_folder(), own, {"127.0.0.1", "localhost"}, kCertificateDays));
    arguments.insert(arguments.end(), {"--tls", tls_folder() / own});
  }
  if (options_.zones != 0)
    arguments.push_back(fmt::format("--zone=zone-{}", (node.id - 1) % options_.zones + 1));
  for (const Node& seed : std::span(nodes_).first(std::min(nodes_.size(), kSeeds))) {
    arguments.insert(arguments.end(), {"--seed", std::to_string(seed.id), seed.peer});
  }
  if (node.pid != 0) arguments.push_back(fmt::format("--replace={}", node.id));  // If its folder is gone.
  arguments.insert(arguments.end(), founding.begin(), founding.end());
  const uint64_t logged = fs::exists(log_of(node)) ? fs::file_size(log_of(node)) : 0;
  node.pid = TRY(spawn_detached(arguments, log_of(node)));
  children_[node.pid] = logged;
  Status listed = save();
  if (!listed) kill(node.pid, SIGKILL);  // No later command could find it.
  return listed;
}

Status LocalCluster::await_answer(Node& node) {
  return poll(kStartPatience, [&]() -> Status {
    if (children_.contains(node.pid) && has_ended(node.pid)) {
      return fail(Errc::io, "node {} has stopped. {} ends: {}", node.id, log_of(node).native(),
                  last_line(log_of(node)));
    }
    if (!children_.contains(node.pid) && !running(node)) TRY(spawn(node));
    if (children_.contains(node.pid) && !says_that_it_serves(log_of(node), children_.at(node.pid)))
      return fail(Errc::unavailable, "node {} is still starting. See {}", node.id, log_of(node).native());
    const Result<Json> health = remote(node).call("GET", "/health");
    if (!health)
      return fail(Errc::unavailable, "node {} does not answer: {}", node.id, health.error().detail);
    return Done{};
  });
}

Status LocalCluster::serving(const Node& node) const {
  const auto not_yet = [&](const std::string& why) {
    return fail(Errc::unavailable, "node {} does not serve: {}. See {}", node.id, why, log_of(node).native());
  };
  const Result<Json> cluster = remote(node).call("GET", "/cluster");
  if (!cluster) return not_yet(cluster.error().detail);
  std::set<uint64_t> up;
  for (const auto member : (*cluster)["nodes"]) {
    if (member["up"].get_bool().value()) up.insert(member["id"]);
  }
  // Clients learn from this node's cache where else to go.
  const Result<Json> cached = remote(node).call("GET", "/cluster/nodes");
  if (!cached) return not_yet(cached.error().detail);
  std::set<uint64_t> addressed;
  for (const auto member : (*cached)["nodes"]) {
    if (!std::string_view(member["url"]).empty()) addressed.insert(member["id"]);
  }
  for (const Node& listed : nodes_) {
    if (!up.contains(listed.id) || !addressed.contains(listed.id))
      return not_yet(fmt::format("it does not see node {}", listed.id));
  }
  // Shards may be waiting for a member that was started by hand, and is not ours to start.
  if (up.size() < (*cluster)["nodes"].get_array().size()) return Done{};
  for (const auto member : (*cluster)["nodes"]) {
    if (uint64_t(member["waiting"]) > 0)
      return not_yet(fmt::format("node {} is catching up", uint64_t(member["id"])));
  }
  for (const auto shard : (*cluster)["shards"]) {
    if (shard["leader"].is_null())
      return not_yet(fmt::format("shard {} has no leader", uint64_t(shard["id"])));
  }
  return Done{};
}

Status LocalCluster::up() {
  Status started = start_all();
  while (!started && forget_removed_nodes()) started = start_all();
  return started;
}

Status LocalCluster::forget_removed_nodes() {
  return poll(kAnswerPatience, [&]() -> Status {
    for (const Node& asked : nodes_) {
      const auto child = children_.find(asked.pid);
      if (!running(asked) || (child != children_.end() && !says_that_it_serves(log_of(asked), child->second)))
        continue;
      const Result<Json> known = remote(asked).call("GET", "/cluster/nodes");
      if (!known) continue;
      std::set<uint64_t> removed;
      for (const auto id : (*known)["removed"]) removed.insert(id);
      if (std::erase_if(nodes_, [&](const Node& node) { return removed.contains(node.id); }) > 0)
        return save();
    }
    return Error{Errc::not_found, "no listed node has been removed"};
  });
}

Status LocalCluster::start_all() {
  for (Node& node : nodes_) {
    if (!children_.contains(node.pid) && !running(node)) TRY(spawn(node));
  }
  for (Node& node : nodes_) TRY(await_answer(node));
  for (const Node& node : nodes_) {
    TRY(poll(kStartPatience, [&]() -> Status {
      for (Node& any : nodes_) {
        if (!running(any)) TRY(await_answer(any));
      }
      return serving(node);
    }));
  }
  return Done{};
}

Status LocalCluster::grow(size_t nodes) {
  std::vector<NodeId> ids;
  while (nodes_.size() + ids.size() < nodes) {
    ids.push_back(uint64_t(TRY(remote(nodes_.front()).call("POST", "/cluster/nodes", "{}"))["id"]));
  }
  TRY(list_nodes(ids));
  return up();
}

Status LocalCluster::start(NodeId id) { return await_answer(*TRY(find(id))); }

Status LocalCluster::stop(NodeId id) {
  const Node& node = *TRY(find(id));
  signal_and_wait({node}, SIGTERM);
  children_.erase(node.pid);
  return Done{};
}

Status LocalCluster::down() {
  signal_and_wait(nodes_, SIGQUIT);
  return Done{};
}

void LocalCluster::stop_those_started() {
  std::vector<Node> started = nodes_;
  std::erase_if(started, [&](const Node& node) { return !children_.contains(node.pid); });
  signal_and_wait(started, SIGQUIT);
}

void LocalCluster::signal_and_wait(const std::vector<Node>& nodes, int signal) {
  std::vector<pid_t> pids;
  for (const Node& node : nodes) {
    if (running(node)) pids.push_back(node.pid);
  }
  for (const int next : {signal, SIGKILL}) {
    for (const pid_t pid : pids) {
      kill(pid, next);
      kill(pid, SIGCONT);
    }
    std::ignore = poll(kStopPatience, [&]() -> Status {
      std::erase_if(pids, has_ended);
      return pids.empty() ? Status(Done{}) : Error{Errc::unavailable, "still running"};
    });
  }
}

}  // namespace varde
