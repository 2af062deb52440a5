// `varde account`, `varde group` and `varde issuer`: who may use a cluster, and for what.
#include <fstream>

#include "api/http/json_text.h"
#include "api/http/url.h"
#include "api/names.h"
#include "cli/remote.h"

namespace varde {
namespace {

using api::JsonText;

struct Options {
  Remote remote;
  std::string name, role, grants;
  std::vector<std::string> collections, groups;
  std::vector<double> area;
  std::optional<double> days;
  std::string issuer, audience, user_claim, groups_claim, issuer_ca;

  [[nodiscard]] std::string account_path() const { return "/accounts/" + api::percent_encode(name); }
  [[nodiscard]] std::string group_path() const { return "/groups/" + api::percent_encode(name); }
  [[nodiscard]] Bytes rights() const {
    const auto if_any = [](const auto& list) { return list.empty() ? JsonText() : JsonText(list); };
    return JsonText::object({{"role", api::unless_empty(role)},
                             {"collections", if_any(collections)},
                             {"area", if_any(area)},
                             {"grants", JsonText::raw(grants)},
                             {"groups", if_any(groups)},
                             {"seconds", days ? JsonText(*days * 86'400) : JsonText()}})
        .text();
  }
};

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

Status change(const Options& options, std::string method, std::string path, Bytes body = {}) {
  TRY(options.remote.call(std::move(method), std::move(path), std::move(body)));
  warn_of_uninformed_nodes(options);
  return Done{};
}

Status add_account(const Options& options) {
  TRY(api::check_account_name(options.name));
  fmt::print("{}\n", std::string_view(
                         TRY(options.remote.call("PUT", options.account_path(), options.rights()))["token"]));
  warn_of_uninformed_nodes(options);
  return Done{};
}

// What follows the name of an account or a group.
std::string particulars(simdjson::dom::element holder) {
  std::string text;
  if (holder["grants"].is_array()) {
    for (const auto grant : holder["grants"]) {
      const std::string names = fmt::to_string(fmt::join(texts_in(grant["collections"]), ","));
      text +=
          fmt::format("; {} of {}", std::string_view(grant["role"]), names.empty() ? "everything" : names);
      if (grant["area"].is_array()) text += " in " + simdjson::minify(grant["area"]);
    }
  }
  for (const std::string_view group : texts_in(holder["groups"]))
    text += fmt::format("; in the group {}", group);
  if (holder["expires"].is_string()) text += fmt::format("; until {}", std::string_view(holder["expires"]));
  if (!text.empty()) text.front() = ':';
  return text;
}

Status list_accounts(const Options& options) {
  const Json reply = TRY(options.remote.call("GET", "/accounts"));
  for (const auto account : reply["accounts"]) {
    const std::string_view role = text_or_empty(account["role"]);
    fmt::print("{:7} {}{}\n", role.empty() ? "-" : role, std::string_view(account["name"]),
               particulars(account));
  }
  return Done{};
}

Status list_groups(const Options& options) {
  const Json reply = TRY(options.remote.call("GET", "/groups"));
  for (const auto group : reply["groups"])
    fmt::print("{}{}\n", std::string_view(group["name"]), particulars(group));
  return Done{};
}

Status set_issuer(const Options& options) {
  std::ifstream file(options.issuer_ca);
  const std::string authority(std::istreambuf_iterator<char>(file), {});
  return change(options, "PUT", "/issuer",
                JsonText::object({{"url", options.issuer},
                                  {"audience", options.audience},
                                  {"userClaim", api::unless_empty(options.user_claim)},
                                  {"groupsClaim", api::unless_empty(options.groups_claim)},
                                  {"ca", api::unless_empty(authority)}})
                    .text());
}

void add_grant_options(CLI::App& command, Options& options) {
  command.add_option("name", options.name)->required();
  CLI::Option* role =
      command.add_option("--role", options.role)->check(CLI::IsMember({"reader", "editor", "admin"}));
  command.add_option("--collections", options.collections, "Give the role only on these")
      ->delimiter(',')
      ->needs(role);
  command.add_option("--area", options.area, "West,south,east,north: let an editor write only there")
      ->delimiter(',')
      ->expected(4)
      ->needs(role);
  command.add_option("--grants", options.grants,
                     R"(More grants, as JSON: [{"role":"reader","collections":["roads"]}])");
}

void add_group_command(CLI::App& app) {
  const RemoteCommands<Options> group(
      app, "group", "Give grants to groups of accounts, of signed-on users, or to everyone");
  add_grant_options(*group.add("set", "Replace a group's grants; the group `anonymous` needs no token",
                               [](const Options& given) {
                                 return change(given, "PUT", given.group_path(), given.rights());
                               }),
                    *group.options);
  group
      .add("remove", "Remove a group",
           [](const Options& given) { return change(given, "DELETE", given.group_path()); })
      ->add_option("name", group.options->name)
      ->required();
  group.add("list", "List the groups", list_groups);
}

void add_issuer_command(CLI::App& app) {
  const RemoteCommands<Options> issuer(app, "issuer", "Accept the tokens of an OpenID Connect provider");
  Options& options = *issuer.options;
  CLI::App* set = issuer.add("set", "Name the provider, and fetch its keys", set_issuer);
  set->add_option("issuer", options.issuer, "Its URL, exactly as its tokens have it in `iss`")->required();
  set->add_option("--audience", options.audience, "What tokens for this cluster have in `aud`")->required();
  set->add_option("--user-claim", options.user_claim, "The claim that names the user [sub]");
  set->add_option("--groups-claim", options.groups_claim,
                  "The claim, or a JSON pointer to it, that lists the groups [groups]");
  set->add_option("--issuer-ca", options.issuer_ca, "Certificates to trust for the provider")
      ->check(CLI::ExistingFile);
  issuer.add("show", "Show the provider",
             [](const Options& given) { return given.remote.show("GET", "/issuer"); });
  issuer.add("remove", "Stop accepting its tokens",
             [](const Options& given) { return change(given, "DELETE", "/issuer"); });
}

}  // namespace

void add_account_command(CLI::App& app) {
  const RemoteCommands<Options> account(app, "account", "Manage the accounts of a cluster that uses TLS");
  Options& options = *account.options;
  CLI::App* add =
      account.add("add", "Print a new token for an account; its old one stops working", add_account);
  add_grant_options(*add, options);
  add->add_option("--groups", options.groups, "Give it the grants of these too")->delimiter(',');
  add->add_option("--days", options.days, "Until the token expires")->check(CLI::PositiveNumber);
  account
      .add("revoke", "Remove an account",
           [](const Options& given) { return change(given, "DELETE", given.account_path()); })
      ->add_option("name", options.name)
      ->required();
  account.add("list", "List the accounts", list_accounts);
  add_group_command(app);
  add_issuer_command(app);
}

}  // namespace varde
