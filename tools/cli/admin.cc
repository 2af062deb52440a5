// `varde admin`: steering a running cluster.
#include <thread>

#include "api/http/url.h"
#include "cli/remote.h"
#include "cli/rescue.h"
#include "cli/settings.h"
#include "map/feature/json.h"

namespace varde {
namespace {

struct Options {
  Remote remote;
  NodeId node = 0;
  bool cancel = false, accept_loss = false;
  SettingsFlags settings;
  std::string area;
  std::filesystem::path data, out;

  [[nodiscard]] std::string node_path() const { return fmt::format("/cluster/nodes/{}", node); }
};

Result<uint64_t> replicas_left(const Options& options) {
  const Json cluster = TRY(options.remote.call("GET", "/cluster"));
  for (const auto node : cluster["nodes"]) {
    // Without the catalogue, the answer is from a cache that may be older than the drain.
    if (uint64_t(node["id"]) == options.node && !bool(node["draining"]) &&
        text_or_empty(cluster["catalogue"]["trouble"]).empty())
      return fail(Errc::stale, "the drain of node {} has been cancelled", options.node);
  }
  uint64_t count = 0;
  const auto add = [&](simdjson::dom::element group) {
    for (const auto replica : group["replicas"]) count += uint64_t(replica) == options.node ? 1 : 0;
  };
  add(cluster["catalogue"]);
  for (const auto shard : cluster["shards"]) add(shard);
  return count;
}

Status drain(const Options& options) {
  TRY(options.remote.call(options.cancel ? "DELETE" : "PUT", options.node_path() + "/drain"));
  for (uint64_t shown = UINT64_MAX; !options.cancel && shown > 0;) {
    const uint64_t left = TRY(replicas_left(options));
    if (std::exchange(shown, left) != left)
      fmt::print(stderr, "node {} has {} replicas left\n", options.node, left);
    if (left > 0) std::this_thread::sleep_for(500ms);
  }
  return Done{};
}

Status remove(const Options& options) {
  // A replica that was on its way to the node may arrive after the node has been seen empty.
  for (std::string shown;;) {
    TRY(drain(options));
    const Result<Json> removed = options.remote.call("DELETE", options.node_path());
    if (removed) break;
    if (!removed.is(Errc::conflict)) return removed.error();
    if (std::exchange(shown, removed.error().detail) != shown) fmt::print(stderr, "waiting: {}\n", shown);
    std::this_thread::sleep_for(500ms);
  }
  fmt::print("Node {} is removed, and stops by itself. Delete its data folder.\n", options.node);
  return Done{};
}

Status trust_disk(const Options& options) {
  if (!options.accept_loss) {
    return Error{Errc::invalid,
                 "if this disk is older than it should be, acknowledged commits will be lost. Bring back the "
                 "other nodes if you can; otherwise repeat this with --accept-loss"};
  }
  const Json reply =
      TRY(options.remote.call("POST", options.node_path() + "/trust-disk", R"({"acceptLoss":true})"));
  fmt::print(
      "{} shards of node {} could not recover by themselves, and now go on from their newest copies.\n",
      uint64_t(reply["replicas"]), options.node);
  if (uint64_t(reply["replicas"]) == 0) return Done{};
  fmt::print(stderr,
             "Commits that only other disks held are lost, some perhaps in part. Their shards answer once "
             "`varde status` no longer says that copies are being compared.\n"
             "If a majority of disks was lost, see \"After an override\" in operations.md.\n");
  return Done{};
}

Status accept_loss(const Options& options) {
  TRY(options.remote.call("DELETE", "/cluster/lost-areas/" + api::percent_encode(options.area)));
  fmt::print("The area {} goes on without its features.\n", options.area);
  return Done{};
}

Status settings(const Options& options) {
  return options.settings.empty()
             ? options.remote.show("GET", "/cluster/settings")
             : options.remote.show("PATCH", "/cluster/settings", options.settings.json());
}

}  // namespace

void add_admin_command(CLI::App& app) {
  const RemoteCommands<Options> admin(app, "admin", "Drain and remove nodes, and change settings");
  Options& options = *admin.options;
  const auto of_node = [&](const char* name, const char* help, Status (*action)(const Options&)) {
    CLI::App* command = admin.add(name, help, action);
    command->add_option("node", options.node, "Its id, as `varde status` shows it")->required();
    return command;
  };
  of_node("drain", "Move a node's replicas away, and wait until they have gone", drain)
      ->add_flag("--cancel", options.cancel, "Let it take replicas again");
  of_node("remove", "Drain a node, alive or dead, and bar it and its certificate", remove);
  of_node("trust-disk", "Let a node's waiting shards go on from the newest copies that are left", trust_disk)
      ->add_flag("--accept-loss", options.accept_loss, "Even if that loses acknowledged commits");
  admin.add("accept-loss", "Let an area that no disk has go on empty", accept_loss)
      ->add_option("area", options.area, "Its id, as `varde status` shows it")
      ->required();
  CLI::App* rescuing =
      admin.add("rescue", "Write the features that only a node's set-aside copies have",
                [](const Options& given) { return rescue(given.remote, given.data, given.out); });
  rescuing->add_option("--data", options.data, "The node's data folder")
      ->required()
      ->check(CLI::ExistingDirectory);
  rescuing->add_option("folder", options.out, "A new or empty one, for the files")->required();
  options.settings.add_options(*admin.add("settings", "Show or change the cluster's settings", settings));
}

}  // namespace varde
