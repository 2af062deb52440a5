// varde count, varde near and varde snapshot.
#include <fmt/format.h>

#include "api/http/url.h"
#include "cli/remote.h"

namespace varde {
namespace {

struct QueryOptions {
  Remote remote;
  std::string collection, filter, snapshot, workspace;
  std::vector<double> bbox, point;
  uint32_t limit = 10;
  bool json = false;

  CLI::App* add(CLI::App& app, const char* name, const char* help) {
    CLI::App* command = app.add_subcommand(name, help);
    remote.add_options(*command);
    command->add_option("collection", collection)->required();
    command->add_option("--bbox", bbox, "West,south,east,north in degrees")
        ->delimiter(',')
        ->expected(4)
        ->allow_extra_args(false);
    command->add_option("--filter", filter, "CQL2 text");
    command->add_option("--snapshot", snapshot, "A recent or pinned timestamp");
    command->add_option("--workspace", workspace, "Look into this workspace, without adding a dependency");
    command->add_flag("--json", json, "Print the server's replies");
    return command;
  }

  [[nodiscard]] Result<Json> get(std::string_view route, std::string_view more = {}) const {
    std::string target = workspace.empty() ? "" : "/workspaces/" + api::percent_encode(workspace);
    target += fmt::format("/collections/{}/{}?track=false{}", api::percent_encode(collection), route, more);
    const std::string edges = fmt::format("{}", fmt::join(bbox, ","));
    for (const auto& [name, value] :
         {std::pair("bbox", &edges), {"filter", &filter}, {"snapshot", &snapshot}}) {
      if (!value->empty()) target += fmt::format("&{}={}", name, api::percent_encode(*value));
    }
    return remote.call("GET", std::move(target));
  }
};

Status count(const QueryOptions& options) {
  const Json reply = TRY(options.get("count"));
  fmt::print("{}\n", simdjson::minify(options.json ? reply.root() : reply["count"].value()));
  return Done{};
}

Status near(const QueryOptions& options) {
  const std::string point = api::percent_encode(fmt::format("{}", fmt::join(options.point, ",")));
  std::string cursor;
  for (uint64_t left = options.limit; left > 0;) {
    const Json page = TRY(options.get("items", fmt::format("&near={}&limit={}{}", point, left, cursor)));
    if (options.json) fmt::print("{}\n", simdjson::minify(page.root()));
    for (const simdjson::dom::element feature : page["features"]) {
      --left;
      if (options.json) continue;
      fmt::print("{:>12.1f} m  {}  {}\n", double(feature["distance"]), simdjson::minify(feature["id"]),
                 simdjson::minify(feature["properties"]));
    }
    cursor.clear();
    for (const simdjson::dom::element link : page["links"]) {
      const std::string_view href = link["href"];
      if (std::string_view(link["rel"]) == "next")
        cursor = '&' + std::string(href.substr(href.rfind("cursor=")));
    }
    if (cursor.empty()) break;
  }
  return Done{};
}

struct PinOptions {
  Remote remote;
  std::string id;
  std::vector<double> bbox;
  uint32_t seconds = 0;

  [[nodiscard]] std::string path() const { return "/snapshots/" + api::percent_encode(id); }
  [[nodiscard]] Bytes body() const {
    std::vector<std::string> members;
    if (!bbox.empty()) members.push_back(fmt::format(R"("bbox":[{}])", fmt::join(bbox, ",")));
    if (seconds > 0) members.push_back(fmt::format(R"("seconds":{})", seconds));
    return fmt::format("{{{}}}", fmt::join(members, ","));
  }
};

void add_snapshot_command(CLI::App& app) {
  const RemoteCommands<PinOptions> commands(app, "snapshot", "Keep a moment of the map readable");
  PinOptions& options = *commands.options;
  CLI::App* pin = commands.add("pin", "Pin the present, for 30 days by default", [](const PinOptions& given) {
    return given.remote.show("POST", "/snapshots", given.body());
  });
  pin->add_option("--bbox", options.bbox, "Keep history only here: west,south,east,north")
      ->delimiter(',')
      ->expected(4);
  commands.add("list", "List the pins",
               [](const PinOptions& given) { return given.remote.show("GET", "/snapshots"); });
  CLI::App* renew = commands.add(
      "renew", "Start a pin's time again, by default as long as before",
      [](const PinOptions& given) { return given.remote.show("PATCH", given.path(), given.body()); });
  CLI::App* release = commands.add("release", "Release a pin", [](const PinOptions& given) {
    return given.remote.show("DELETE", given.path());
  });
  for (CLI::App* command : {pin, renew})
    command->add_option("--for", options.seconds, "How long")
        ->check(CLI::PositiveNumber)
        ->transform(as_seconds());
  for (CLI::App* command : {renew, release}) command->add_option("id", options.id)->required();
}

}  // namespace

void add_query_commands(CLI::App& app) {
  const auto counting = std::make_shared<QueryOptions>(), seeking = std::make_shared<QueryOptions>();
  counting->add(app, "count", "Count a collection's features")->callback([counting] {
    exit_on_error(count(*counting));
  });
  CLI::App* command = seeking->add(app, "near", "List the features nearest to a point, with their distances");
  command->add_option("--point", seeking->point, "Longitude,latitude")
      ->delimiter(',')
      ->expected(2)
      ->allow_extra_args(false)
      ->required();
  command->add_option("--limit", seeking->limit)->capture_default_str()->check(CLI::PositiveNumber);
  command->callback([seeking] { exit_on_error(near(*seeking)); });
  add_snapshot_command(app);
}

}  // namespace varde
