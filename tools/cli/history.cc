// varde history and varde revert.
#include <fmt/format.h>

#include "api/http/url.h"
#include "cli/difference.h"
#include "cli/remote.h"
#include "map/feature/json.h"

namespace varde {
namespace {

using simdjson::dom::element;

struct Options {
  Remote remote;
  std::string batch;
  std::string collection, id, commit, pick, name;
  size_t limit = SIZE_MAX;
  bool json = false;
};

std::string people_of(element commit) {
  const std::string_view author = text_or_empty(commit["author"]),
                         approver = text_or_empty(commit["approver"]),
                         message = text_or_empty(commit["message"]);
  std::string text = author.empty() ? "" : fmt::format("  by {}", author);
  for (const std::string_view name : texts_in(commit["coAuthors"])) text += fmt::format(" and {}", name);
  if (!approver.empty()) text += fmt::format(", approved by {}", approver);
  return message.empty() ? text : text + "  " + simdjson::minify(commit["message"]);
}

void print_version(element version, std::optional<element> earlier, bool first_ever) {
  const element feature = version["feature"], before = earlier ? (*earlier)["feature"] : feature;
  std::string what = "deleted";
  if (!feature.is_null() && earlier && !before.is_null()) {
    what = "changed " + describe_difference(before, feature);
  } else if (!feature.is_null()) {
    what = (earlier || first_ever ? "inserted " : "had ") + simdjson::minify(feature["properties"]);
  }
  const std::string date(text_or_empty(version["time"]));
  fmt::print("{}  {}{}: {}\n", text_or_empty(version["commit"]),
             date.empty() ? "undated" : fmt::format("{:.19}Z", date), people_of(version),
             what + describe_ties(version));
}

Status history(const Options& options) {
  const std::string path =
      fmt::format("/collections/{}/items/{}/history", api::percent_encode(options.collection),
                  api::percent_encode(options.id));
  std::optional<Json> last;  // A version is described by how it differs from the one listed after it.
  std::string since;
  size_t printed = 0;
  const auto print = [&](std::optional<element> earlier) {
    if (options.json) return fmt::print("{}\n", simdjson::minify(last->root()));
    print_version(last->root(), earlier, since.empty());
  };
  for (std::string query = "?limit=100"; !query.empty();) {
    const Json page = TRY(options.remote.call("GET", path + query));
    since = text_or_empty(page["sinceTime"]);
    for (const element version : page["versions"]) {
      if (last) print(version);
      if (last && ++printed == options.limit) return Done{};
      last = TRY(Json::parse(simdjson::minify(version)));
    }
    query = next_query(page);
  }
  if (last) print(std::nullopt);
  if (!since.empty()) fmt::print(stderr, "Versions that had ended by {:.19}Z are not kept.\n", since);
  return Done{};
}

Error list_candidates(simdjson::dom::array commits) {
  for (const element commit : commits) {
    fmt::print(stderr, "--pick={}  changes: {}, such as {} in {}{}\n", text_or_empty(commit["id"]),
               uint64_t(commit["changes"]), simdjson::minify(commit["example"]["id"]),
               text_or_empty(commit["example"]["collection"]), people_of(commit));
  }
  return {Errc::conflict, "several commits may have that timestamp; add one of the options above"};
}

Status revert(const Options& options) {
  const std::string target =
      fmt::format("/commits/{}/revert{}", api::percent_encode(options.commit),
                  !options.batch.empty() ? "?batch=" + api::percent_encode(options.batch)
                  : options.pick.empty() ? ""
                                         : "?pick=" + api::percent_encode(options.pick));
  const Bytes body = options.name.empty() ? "{}" : fmt::format(R"({{"name":{}}})", json::quote(options.name));
  HttpRequest request = json_request("POST", target, body);
  const HttpResponse reply = TRY(options.remote.send(request));
  const Result<Json> answer = Json::parse(reply.body);
  if (answer && (*answer)["commits"].is_array()) return list_candidates((*answer)["commits"]);
  if (reply.status >= 400) return error_of(reply);
  if (!answer) return answer.error();
  const std::string_view id = (*answer)["id"];
  fmt::print("{}\n", id);
  fmt::print(stderr,
             "The map is unchanged so far. Next: varde workspace changes {0}; varde workspace commit {0}\n",
             id);
  return Done{};
}

}  // namespace

void add_history_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  const auto add = [&](const char* name, const char* help, Status (*run)(const Options&)) {
    CLI::App* command = app.add_subcommand(name, help);
    options->remote.add_options(*command);
    return command->callback([options, run] { exit_on_error(run(*options)); });
  };
  CLI::App* command = add("history", "List a feature's versions, newest first", history);
  command->add_option("COLLECTION", options->collection, "Its collection")->required();
  command->add_option("ID", options->id, "The feature")->required();
  command->add_option("--limit", options->limit, "The most versions to list")
      ->check(CLI::PositiveNumber.description(""));
  command->add_flag("--json", options->json, "One a line, with the whole feature");

  command = add("revert", "Open a workspace that undoes a commit, and print its id", revert);
  command->add_option("COMMIT", options->commit, "Its timestamp")->required();
  command->add_option("--pick", options->pick, "Which, if several commits have that timestamp");
  command->add_option("--batch", options->batch, "Undo a whole import, as it printed")->excludes("--pick");
  command->add_option("--name", options->name, "Of the workspace");
}

}  // namespace varde
