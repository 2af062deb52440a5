// `varde cluster`: a cluster on this machine.
#include "cli/local_cluster.h"

namespace varde {
namespace {

struct Options {
  std::filesystem::path dir;
  std::optional<size_t> nodes;
  NodeId node = 0;
  LocalOptions local;
  SettingsFlags settings;
};

void note_what_stays(const Options& options, LocalCluster& cluster) {
  for (const auto& [name, field] : {std::pair{"--base-port", &LocalOptions::base_port},
                                    {"--threads", &LocalOptions::threads},
                                    {"--zones", &LocalOptions::zones}}) {
    const uint64_t asked = options.local.*field, made = cluster.options().*field;
    if (asked != made && asked != LocalOptions{}.*field)
      fmt::print(stderr, "{} stays {}, as when the cluster was made.\n", name, made);
  }
  if (options.nodes && *options.nodes < cluster.nodes().size())
    fmt::print(stderr, "The cluster keeps its {} nodes; `varde admin remove` takes one away.\n",
               cluster.nodes().size());
}

Status bring_up(const Options& options, LocalCluster& cluster, bool fresh) {
  TRY(cluster.up());
  if (options.nodes > cluster.nodes().size()) TRY(cluster.grow(*options.nodes));
  if (!fresh && !options.settings.empty()) {
    TRY(cluster.remote(cluster.nodes().front()).call("PATCH", "/cluster/settings", options.settings.json()));
  }
  return Done{};
}

Status up(const Options& options) {
  Result<LocalCluster> opened = LocalCluster::open(options.dir);
  const bool fresh = opened.is(Errc::not_found);
  LocalCluster cluster =
      TRY(fresh ? LocalCluster::found(options.dir, options.nodes.value_or(3), options.local, options.settings)
                : std::move(opened));
  if (options.local.tls && !cluster.options().tls)
    return Error{Errc::invalid, "this cluster was made without --tls"};
  note_what_stays(options, cluster);
  if (options.local.memory != 0) cluster.options().memory = options.local.memory;
  if (Status brought = bring_up(options, cluster, fresh); !brought) {
    cluster.stop_those_started();
    return brought;
  }
  for (const LocalCluster::Node& node : cluster.nodes())
    fmt::print("node {} serves at {}\n", node.id, node.url);
  if (cluster.options().tls) {
    fmt::print("export VARDE_CA={0}/ca.crt VARDE_TOKEN=$(cat {0}/root.token)\n",
               cluster.tls_folder().native());
  }
  return Done{};
}

Status start(const Options& options) { return TRY(LocalCluster::open(options.dir)).start(options.node); }
Status stop(const Options& options) { return TRY(LocalCluster::open(options.dir)).stop(options.node); }
Status down(const Options& options) { return TRY(LocalCluster::open(options.dir)).down(); }

Status restart(const Options& options) {
  LocalCluster cluster = TRY(LocalCluster::open(options.dir));
  TRY(cluster.up());
  for (const LocalCluster::Node& node : std::vector(cluster.nodes())) {
    TRY(cluster.stop(node.id));
    TRY(cluster.up());
    fmt::print("node {} has restarted\n", node.id);
  }
  return Done{};
}

}  // namespace

void add_cluster_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& cluster = *app.add_subcommand("cluster", "Run a cluster on this machine")->require_subcommand(1);
  const auto add = [&](const char* name, const char* help, Status (*action)(const Options&)) {
    CLI::App* command = cluster.add_subcommand(name, help);
    command->add_option("--dir", options->dir, "The cluster's folder")->required();
    return command->callback([options, action] { exit_on_error(action(*options)); });
  };

  CLI::App& first = *add("up", "Make the cluster, or start its nodes that are down", up);
  first.add_option("--nodes", options->nodes, "How many; more than there are adds nodes [3]")
      ->check(CLI::Range(1, 1000));
  first.add_option("--base-port", options->local.base_port, "The first of two ports for each node")
      ->capture_default_str()
      ->check(CLI::Range(1, 65534));
  first.add_option("--threads", options->local.threads, "Event loops of each node")
      ->capture_default_str()
      ->check(CLI::Range(1, 64));
  first.add_option("--memory", options->local.memory, "Of each node [at most 1GB a thread]")
      ->transform(as_bytes());
  first.add_option("--zones", options->local.zones, "Deal the nodes out to this many zones");
  first.add_flag("--tls", options->local.tls, "Make certificates, and require TLS and accounts");
  options->settings.add_options(first);

  for (CLI::App* command : {add("start", "Start one node, whatever is left of its data", start),
                            add("stop", "Stop one node, after it has handed over what it leads", stop)}) {
    command->add_option("--node", options->node, "Its id in cluster.json")->required();
  }
  add("restart", "Restart the nodes one at a time", restart);
  add("down", "Stop all the nodes", down);
}

}  // namespace varde
