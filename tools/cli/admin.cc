// `varde admin` and `varde account`: steering a running cluster.
#include <thread>

#include "api/http/url.h"
#include "api/names.h"
#include "cli/remote.h"
#include "cli/settings.h"
#include "map/feature/json.h"

namespace varde {
namespace {

struct Options {
  Remote remote;
  NodeId node = 0;
  bool cancel = false, accept_loss = false;
  SettingsFlags settings;
  std::string account, role, area;

  [[nodiscard]] std::string node_path() const { return fmt::format("/cluster/nodes/{}", node); }
  [[nodiscard]] std::string account_path() const { return "/accounts/" + api::percent_encode(account); }
};

Result<uint64_t> replicas_left(const Options& options) {
  const Json cluster = TRY(options.remote.call("GET", "/cluster"));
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
  fmt::print("{} replicas of node {} were waiting, and now go on.\n", uint64_t(reply["replicas"]),
             options.node);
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

// The change has been made whatever this finds, so it only warns.
void warn_of_uninformed_nodes(const Options& options) {
  const Result<Json> reply = options.remote.call("GET", "/cluster/nodes?confirm=true");
  if (!reply)
    return fmt::print(stderr, "It is not known which nodes have heard: {}.\n", reply.error().detail);
  for (const auto node : (*reply)["unconfirmed"]) {
    fmt::print(
        stderr,
        "Node {} has not confirmed. If it runs, it accepts the old token until it reaches another node.\n",
        uint64_t(node));
  }
}

Status add_account(const Options& options) {
  TRY(api::check_account_name(options.account));
  const Bytes body = fmt::format(R"({{"role":{}}})", json::quote(options.role));
  fmt::print("{}\n",
             std::string_view(TRY(options.remote.call("PUT", options.account_path(), body))["token"]));
  warn_of_uninformed_nodes(options);
  return Done{};
}

Status revoke_account(const Options& options) {
  TRY(options.remote.call("DELETE", options.account_path()));
  warn_of_uninformed_nodes(options);
  return Done{};
}

Status list_accounts(const Options& options) {
  const Json reply = TRY(options.remote.call("GET", "/accounts"));
  for (const auto account : reply["accounts"]) {
    fmt::print("{:7} {}\n", std::string_view(account["role"]), std::string_view(account["name"]));
  }
  return Done{};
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
  of_node("trust-disk", "Let a node's waiting replicas go on with the data that they have", trust_disk)
      ->add_flag("--accept-loss", options.accept_loss, "Even if that loses acknowledged commits");
  admin.add("accept-loss", "Let an area that no disk has go on empty", accept_loss)
      ->add_option("area", options.area, "Its id, as `varde status` shows it")
      ->required();
  options.settings.add_options(*admin.add("settings", "Show or change the cluster's settings", settings));
}

void add_account_command(CLI::App& app) {
  const RemoteCommands<Options> account(app, "account", "Manage the accounts of a cluster that uses TLS");
  Options& options = *account.options;
  CLI::App* add =
      account.add("add", "Print a new token for an account; its old one stops working", add_account);
  add->add_option("name", options.account)->required();
  add->add_option("--role", options.role)->required()->check(CLI::IsMember({"reader", "editor", "admin"}));
  account.add("revoke", "Remove an account", revoke_account)->add_option("name", options.account)->required();
  account.add("list", "List the accounts", list_accounts);
}

}  // namespace varde
