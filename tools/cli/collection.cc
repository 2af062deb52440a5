// varde collection: what an operator does to a collection as a whole.
#include <fmt/format.h>
#include <unistd.h>

#include <cmath>
#include <fstream>
#include <iostream>
#include <map>
#include <set>
#include <sstream>
#include <thread>

#include "api/http/url.h"
#include "cli/option_values.h"
#include "cli/remote.h"
#include "map/feature/json.h"

namespace varde {
namespace {

struct Options {
  Remote remote;
  std::string name;
  std::optional<std::string> confirmation;
  std::string schema_file;
  std::optional<bool> enforce, no_overlap, approval;
  std::optional<std::vector<std::string>> crossers, joints;
  std::string refer, key, on_delete = "refuse";  // The first is FIELD=COLLECTION.
  std::vector<std::string> dropped_references;
  std::optional<uint64_t> history_seconds;
  std::vector<std::string> add, add_unique, drop;  // Indexes, each as its fields with commas between.
  bool wait = false;
  std::string new_name;
  std::optional<uint64_t> number;  // Of a deleted collection.

  [[nodiscard]] std::string path() const { return "/collections/" + api::percent_encode(name); }
};

std::string size_of(simdjson::dom::element collection) {
  uint64_t count = 0;
  if (collection["approximateCount"].get(count) != simdjson::SUCCESS) return "an unknown number of features";
  return fmt::format("about {} feature{}", count, count == 1 ? "" : "s");
}

Status list(const Options& options) {
  const Json all = TRY(options.remote.call("GET", "/collections"));
  for (const simdjson::dom::element one : all["collections"])
    fmt::print("{}  {}\n", text_or_empty(one["id"]), size_of(one));
  return Done{};
}

Status confirm(const Options& options, FunctionRef<Result<std::string>()> warn) {
  std::string typed = options.confirmation.value_or("");
  if (!options.confirmation) {
    const std::string warning = TRY(warn());
    if (isatty(STDIN_FILENO) == 0)
      return fail(Errc::invalid, "nothing was deleted. {} To go ahead, add --confirm={}", warning,
                  options.name);
    fmt::print(stderr, "{}\nType its name to go ahead: ", warning);
    std::getline(std::cin, typed);
  }
  if (typed == options.name) return Done{};
  return fail(Errc::invalid, "nothing was deleted: the confirmation must be '{}'", options.name);
}

Status remove(const Options& options) {
  TRY(confirm(options, [&]() -> Result<std::string> {
    const Json collection = TRY(options.remote.call("GET", options.path()));
    return fmt::format("This deletes '{}' at {}, with {} and their history.", options.name,
                       options.remote.url, size_of(collection.root()));
  }));
  TRY(options.remote.call("DELETE", options.path()));
  fmt::print(stderr, "Deleted '{}'. `varde collection deleted` says for how long it can be brought back.\n",
             options.name);
  return Done{};
}

constexpr const char* kDeleted = "/cluster/deleted-collections";

// With the originals of those that have been undeleted.
std::vector<simdjson::dom::element> kept_in(const Json& all) {
  std::vector<simdjson::dom::element> kept;
  for (const char* member : {"collections", "originals"}) {
    if (simdjson::dom::array list; all[member].get(list) == simdjson::SUCCESS) {
      for (const simdjson::dom::element one : list) kept.push_back(one);
    }
  }
  return kept;
}

Status list_deleted(const Options& options) {
  const Json all = TRY(options.remote.call("GET", kDeleted));
  for (const simdjson::dom::element one : kept_in(all)) {
    fmt::print("{}  number {}, {} {}, kept for {:.1f} more hours\n", text_or_empty(one["id"]),
               uint64_t(one["number"]), text_or_empty(one["state"]),
               one["deletedTime"].is_string() ? text_or_empty(one["deletedTime"]) : "now",
               double(one["secondsLeft"]) / (1h / 1s));
  }
  return Done{};
}

struct Kept {
  uint64_t number = 0;
  std::string state;
  [[nodiscard]] std::string path() const { return fmt::format("{}/{}", kDeleted, number); }
};

// The only one with the name and the number. Originals and copies that are arriving count only for a purge.
Result<Kept> find_deleted(const Options& options, bool with_copies) {
  std::vector<Kept> found;
  std::vector<std::string> choices;
  const Json all = TRY(options.remote.call("GET", kDeleted));
  for (const simdjson::dom::element one : kept_in(all)) {
    const Kept kept{one["number"], std::string(text_or_empty(one["state"]))};
    if (text_or_empty(one["id"]) != options.name || options.number.value_or(kept.number) != kept.number ||
        (!with_copies && kept.state != "deleted"))
      continue;
    found.push_back(kept);
    choices.push_back(fmt::format("{} ({})", kept.number, kept.state));
  }
  if (found.empty())
    return fail(Errc::not_found, "no deleted collection '{}' is kept; see `varde collection deleted`",
                options.name);
  if (found.size() == 1) return found.front();
  return fail(Errc::invalid,
              "{} that are kept are called '{}': pass a --number from `varde collection deleted`, one of {}",
              found.size(), options.name, fmt::join(choices, ", "));
}

Status undelete(const Options& options) {
  const Kept kept = TRY(find_deleted(options, false));
  for (bool first = true;; first = false) {
    HttpRequest request = json_request("POST", kept.path() + "/undelete",
                                       fmt::format(R"({{"as":{}}})", json::quote(options.new_name)));
    const HttpResponse reply = TRY(options.remote.send(request));
    if (reply.status >= 400) return error_of(reply);
    const Json said = TRY(Json::parse(reply.body));
    if (first && said["warning"].is_string())
      fmt::print(stderr, "Warning: {}.\n", text_or_empty(said["warning"]));
    if (reply.status != 202) break;
    if (first) fmt::print(stderr, "Copying the features. That goes on if you interrupt this.\n");
  }
  fmt::print(stderr, "'{}' is back as '{}'.\n", options.name, options.new_name);
  if (options.new_name != options.name)
    fmt::print(stderr, "Under another name, it has no rule notCrossedBy, and no reference to others.\n");
  return Done{};
}

Status purge(const Options& options) {
  const Kept kept = TRY(find_deleted(options, true));
  TRY(confirm(options, [&] {
    return fmt::format("This removes '{}' number {} ({}) at {} for good.", options.name, kept.number,
                       kept.state, options.remote.url);
  }));
  TRY(options.remote.call("DELETE", kept.path()));
  fmt::print(stderr, "Purged '{}'.\n", options.name);
  return Done{};
}

Result<Bytes> references_body(const Options& options) {
  std::map<std::string, Bytes> by_field;
  for (const std::string& field : options.dropped_references) by_field[field] = "null";
  if (!options.refer.empty()) {
    const size_t sign = options.refer.rfind('=');
    if (sign == std::string::npos) return Error{Errc::invalid, "--refer takes FIELD=COLLECTION"};
    by_field[options.refer.substr(0, sign)] = fmt::format(
        R"({{"collection":{},"key":{},"onDelete":{}}})", json::quote(options.refer.substr(sign + 1)),
        options.key.empty() ? "null" : json::quote(options.key), json::quote(options.on_delete));
  }
  json::ObjectWriter references;
  for (const auto& [field, reference] : by_field) references.add({json::quote(field), reference});
  return references.finish();
}

Bytes list_of_names(const std::vector<std::string>& given) {
  std::vector<Bytes> names;
  for (const std::string& name : given) {
    if (!name.empty()) names.push_back(json::quote(name));
  }
  return fmt::format("[{}]", fmt::join(names, ","));
}

Result<Bytes> rules_body(const Options& options) {
  json::ObjectWriter body;
  if (options.enforce) body.add({R"("enforce")", fmt::to_string(*options.enforce)});
  if (options.no_overlap) body.add({R"("noOverlap")", fmt::to_string(*options.no_overlap)});
  if (options.approval) body.add({R"("requireApproval")", fmt::to_string(*options.approval)});
  if (options.crossers) body.add({R"("notCrossedBy")", list_of_names(*options.crossers)});
  if (options.joints) body.add({R"("joints")", list_of_names(*options.joints)});
  if (const Bytes references = TRY(references_body(options)); references != "{}")
    body.add({R"("references")", references});
  if (!options.schema_file.empty()) {
    std::ostringstream text;
    text << std::ifstream(options.schema_file).rdbuf();
    const Result<Json> schema = Json::parse(text.str());
    if (!schema) return fail(Errc::invalid, "{} is not JSON", options.schema_file);
    body.add({R"("schema")", simdjson::minify(schema->root())});
  }
  return body.finish();
}

Error print_violations(simdjson::dom::array violations) {
  for (const simdjson::dom::element violation : violations)
    fmt::print("{}\n", text_or_empty(violation["detail"]));
  return {Errc::unprocessable, "the rules were not changed, because features break them"};
}

// Whether there are any references.
bool print_field_rules(simdjson::dom::element rules) {
  simdjson::dom::object fields;
  if (rules["defaults"].get(fields) == simdjson::SUCCESS) {
    for (const auto one : fields)
      fmt::print("A new feature's {} is {} by default.\n", one.key, simdjson::minify(one.value));
  }
  if (rules["generated"].get(fields) == simdjson::SUCCESS) {
    for (const auto one : fields) {
      const std::string_view kind = one.value;
      fmt::print("The server fills in {}: its {}.\n", one.key, kind == "modified" ? "time of edit" : kind);
    }
  }
  if (rules["references"].get(fields) != simdjson::SUCCESS) return false;
  for (const auto one : fields) {
    fmt::print("The field {} refers to the {} of '{}'. At a deletion there: {}.\n", one.key,
               one.value["key"].is_string() ? text_or_empty(one.value["key"]) : "id",
               text_or_empty(one.value["collection"]), text_or_empty(one.value["onDelete"]));
  }
  return true;
}

void print_rules(simdjson::dom::element rules) {
  const bool has_references = print_field_rules(rules);
  if (!rules["enforce"].is_bool())
    return fmt::print("No {}rules are enforced.\n", has_references ? "other " : "");
  fmt::print("Features must fit the schema, and be valid geometries.\n");
  if (rules["noOverlap"].get_bool().value()) fmt::print("Polygons must not overlap.\n");
  for (const std::string_view lines : rules["notCrossedBy"])
    fmt::print("Polygons must not be crossed by '{}'.\n", lines);
  if (const std::vector<std::string_view> joined = texts_in(rules["joints"]); !joined.empty())
    fmt::print("Ends of lines in '{}' that meet must go on meeting.\n", fmt::join(joined, "', '"));
}

std::string rules_in(simdjson::simdjson_result<simdjson::dom::element> proposed) {
  std::string text;
  for (const char* name : {"noOverlap", "notCrossedBy", "joints", "indexes", "generated", "references"}) {
    if (simdjson::dom::element member; proposed[name].get(member) == simdjson::SUCCESS)
      text += simdjson::minify(member);
  }
  return text;
}

// Until those rules are no longer being checked.
Status await_check(const Options& options, const std::string& asked) {
  for (;;) {
    std::this_thread::sleep_for(500ms);
    const Json collection = TRY(options.remote.call("GET", options.path()));
    const auto proposed = collection["proposedRules"];
    if (rules_in(proposed) != asked || proposed["violations"].is_array()) return Done{};
  }
}

// Only a repeat of the request can tell the verdict: a description may be old, or another's.
Result<Json> change_rules(const Options& options, Bytes body) {
  HttpRequest request = json_request("PATCH", options.path(), std::move(body));
  for (bool first = true;; first = false) {
    const HttpResponse reply = TRY(options.remote.send(request));
    Result<Json> answer = Json::parse(reply.body);
    if (answer && (*answer)["violations"].is_array()) return print_violations((*answer)["violations"]);
    if (reply.status >= 400) return error_of(reply);
    if (!answer || reply.status != 202) return answer;
    if (first) fmt::print(stderr, "Checking the features. That goes on if you interrupt this.\n");
    TRY(await_check(options, rules_in((*answer)["proposedRules"])));
  }
}

Status rules(const Options& options) {
  Bytes body = TRY(rules_body(options));
  const Json collection =
      TRY(body == "{}" ? options.remote.call("GET", options.path()) : change_rules(options, std::move(body)));
  print_rules(collection.root());
  if (collection["requireApproval"].get_bool().value())
    fmt::print("Every change needs a second editor's approval.\n");
  if (simdjson::dom::element proposed; collection["proposedRules"].get(proposed) == simdjson::SUCCESS) {
    fmt::print("\nProposed, and {}:\n", text_or_empty(proposed["state"]));
    print_rules(proposed);
    if (proposed["violations"].is_array()) print_violations(proposed["violations"]);
  }
  return Done{};
}

std::string fields_of(simdjson::dom::element index) {
  std::vector<std::string_view> names;
  for (const std::string_view name : index["fields"]) names.push_back(name);
  return fmt::to_string(fmt::join(names, ","));
}

std::vector<simdjson::dom::element> indexes_in(simdjson::simdjson_result<simdjson::dom::element> described) {
  std::vector<simdjson::dom::element> all;
  if (simdjson::dom::array list; described["indexes"].get(list) == simdjson::SUCCESS) {
    for (const simdjson::dom::element index : list) all.push_back(index);
  }
  return all;
}

Result<Bytes> indexes_body(const Options& options, const Json& collection) {
  std::set<std::string> known;
  for (const simdjson::dom::element index : indexes_in(simdjson::dom::element(collection.root()))) {
    const std::string fields = *known.insert(fields_of(index)).first;
    if (index["unique"].get_bool().value() && std::ranges::count(options.add, fields) > 0 &&
        std::ranges::count(options.drop, fields) == 0)
      return fail(Errc::invalid, "the index of {0} is unique: to end that, also pass --drop {0}", fields);
  }
  for (const simdjson::dom::element index : indexes_in(collection["proposedRules"]))
    known.insert(fields_of(index));
  for (const std::string& fields : options.drop) {
    if (!known.contains(fields))
      return fail(Errc::not_found, "'{}' has no index of {}", options.name, fields);
  }
  std::vector<Bytes> added, dropped;
  for (const auto& [given, unique, list] : {std::tuple{&options.add, false, &added},
                                            {&options.add_unique, true, &added},
                                            {&options.drop, false, &dropped}}) {
    for (std::string_view rest : *given) {
      std::vector<Bytes> names;
      while (!rest.empty()) names.push_back(json::quote(api::take_until(rest, ',')));
      list->push_back(fmt::format(R"({{"fields":[{}],"unique":{}}})", fmt::join(names, ","), unique));
    }
  }
  return fmt::format(R"({{"addIndexes":[{}],"dropIndexes":[{}]}})", fmt::join(added, ","),
                     fmt::join(dropped, ","));
}

Status indexes(const Options& options) {
  Json collection = TRY(options.remote.call("GET", options.path()));
  if (!options.add.empty() || !options.add_unique.empty() || !options.drop.empty())
    collection = TRY(change_rules(options, TRY(indexes_body(options, collection))));
  const auto standing = [&] { return indexes_in(simdjson::dom::element(collection.root())); };
  const auto is_building = [](simdjson::dom::element index) {
    return text_or_empty(index["state"]) == "building";
  };
  while (options.wait && std::ranges::any_of(standing(), is_building)) {
    std::this_thread::sleep_for(250ms);
    collection = TRY(options.remote.call("GET", options.path()));
  }
  if (standing().empty()) fmt::print("It has no indexes.\n");
  for (const simdjson::dom::element index : standing()) {
    fmt::print("{}  {}{}, {:.0f}% in {:.1f} MB of memory\n", fields_of(index),
               index["unique"].get_bool().value() ? "unique, " : "", text_or_empty(index["state"]),
               std::floor(100 * double(index["progress"])), double(index["bytes"]) / 1e6);
  }
  for (const simdjson::dom::element index : indexes_in(collection["proposedRules"])) {
    fmt::print("Proposed, and {}: {}{}\n", text_or_empty(collection["proposedRules"]["state"]),
               fields_of(index), index["unique"].get_bool().value() ? "  unique" : "");
  }
  return Done{};
}

Status history(const Options& options) {
  const Json collection =
      TRY(options.history_seconds
              ? options.remote.call("PATCH", options.path(),
                                    fmt::format(R"({{"historySeconds":{}}})", *options.history_seconds))
              : options.remote.call("GET", options.path()));
  double seconds = 0;
  if (collection["historySeconds"].get(seconds) != simdjson::SUCCESS) {
    fmt::print("No history is kept.\n");
  } else {
    fmt::print("Versions are kept for {} seconds ({:.4g} days).\n", seconds, seconds / (24h / 1s));
  }
  return Done{};
}

}  // namespace

void add_collection_command(CLI::App& app) {
  const RemoteCommands<Options> group(
      app, "collection", "List and delete collections, and set their rules, indexes and history");
  Options* options = group.options.get();
  const auto add_named = [&](const char* name, const char* help, Status (*run)(const Options&)) {
    CLI::App* command = group.add(name, help, run);
    command->add_option("NAME", options->name, "The collection")->required();
    return command;
  };

  group.add("list", "List the collections", list);
  CLI::App* command = add_named("rules", "Show or change what a collection refuses", rules);
  add_optional_flag(*command, "--enforce,!--no-enforce", options->enforce,
                    "Enforce its schema and valid geometry, or end all rules");
  command->add_option("--schema", options->schema_file, "A file with its new JSON Schema")
      ->check(CLI::ExistingFile);
  add_optional_flag(*command, "--require-approval,!--no-approval", options->approval,
                    "Whether a second editor must approve every change");
  add_optional_flag(*command, "--no-overlap,!--allow-overlap", options->no_overlap,
                    "Whether its polygons may overlap");
  command
      ->add_option_function<std::vector<std::string>>(
          "--not-crossed-by", [options](const auto& names) { options->crossers = names; },
          "The collections whose lines must keep out of its polygons, or '' for none")
      ->delimiter(',');
  command
      ->add_option_function<std::vector<std::string>>(
          "--joints", [options](const auto& names) { options->joints = names; },
          "The collections, with itself, in which ends of lines that meet must go on meeting, or '' for none")
      ->delimiter(',');
  CLI::Option* refer = command->add_option("--refer", options->refer,
                                           "FIELD=COLLECTION: the field must name one of its features");
  command->add_option("--key", options->key, "By this unique field of theirs, and not by its id")
      ->needs(refer);
  command->add_option("--on-delete", options->on_delete, "What deleting one does to those that refer to it")
      ->check(CLI::IsMember({"refuse", "clear", "cascade"}))
      ->capture_default_str()
      ->needs(refer);
  command->add_option("--drop-reference", options->dropped_references, "A field that is to refer to nothing")
      ->allow_extra_args(false);
  command = add_named("indexes", "Show or change by which fields a collection is searched quickly", indexes);
  for (const auto& [flag, list, help] :
       {std::tuple{"--add", &options->add, "The fields of an index to add, such as street,number"},
        {"--add-unique", &options->add_unique, "Likewise, and no two features may have the same values"},
        {"--drop", &options->drop, "The fields of an index to drop"}})
    command->add_option(flag, *list, help)->allow_extra_args(false);
  command->add_flag("--wait", options->wait, "Wait until they are built");
  add_named("history", "Show or change how long a collection keeps old versions", history)
      ->add_option("--keep", options->history_seconds,
                   "Such as 365d, or 0 for none. Less than before drops the rest for good")
      ->transform(as_seconds());
  const auto confirmed = [&](CLI::App* one) {
    one->add_option("--confirm", options->confirmation, "Its name again, in place of being asked");
    return one;
  };
  const auto numbered = [&](CLI::App* one) {
    one->add_option("--number", options->number, "Which of several that had the name");
    return one;
  };
  confirmed(add_named("delete", "Delete a collection and all its features", remove));
  group.add("deleted", "List the deleted collections that are still kept", list_deleted);
  numbered(add_named("undelete", "Bring a deleted collection back", undelete))
      ->add_option("--as", options->new_name, "Its name from now on, which may be the old one")
      ->required();
  numbered(confirmed(add_named("purge", "Remove a deleted collection at once, for good", purge)));
}

}  // namespace varde
