// varde workspace: the steps of a long edit, apart from the editing.
#include <fmt/format.h>

#include "cli/difference.h"
#include "cli/remote.h"
#include "map/feature/feature.h"
#include "map/feature/json.h"

namespace varde {
namespace {

constexpr int kMaxRebases = 10;

struct Options {
  Remote remote;
  std::string id, name, up_to, keep, shown, owner, message, part_ends;
  std::vector<double> bbox, track_area;
  std::vector<std::string> reviewers, editors, track_collections, track_fields;
  std::vector<std::string> merge, mine, theirs;  // COLLECTION/ID
  bool json = false, track_no_fields = false;

  [[nodiscard]] Result<Json> call(std::string method, std::string_view step, Bytes body = {}) const {
    return remote.call(std::move(method), fmt::format("/workspaces/{}{}", id, step), std::move(body));
  }
};

std::string_view text(simdjson::simdjson_result<simdjson::dom::element> value) {
  return value.get_string().value();
}

using Visit = FunctionRef<void(simdjson::dom::element)>;

// Of "conflicts" or "changes". Returns the last page.
Result<Json> for_each_listed(const Options& options, std::string_view listing, Visit visit) {
  for (std::string query;;) {
    Json page = TRY(options.call("GET", fmt::format("/{}{}", listing, query)));
    for (const simdjson::dom::element one : page[listing]) visit(one);
    query = next_query(page);
    if (query.empty()) return page;
  }
}

// Returns the moment that the listing goes up to.
Result<std::string> for_each_clash(const Options& options, Visit visit) {
  const Json page = TRY(for_each_listed(options, "conflicts", visit));
  return std::string(text(page["upTo"]));
}

std::vector<std::string_view> contested(simdjson::dom::element clash) {
  std::vector<std::string_view> places;
  for (const std::string_view pointer : clash["contested"])
    places.push_back(pointer.empty() ? "the feature" : pointer);
  return places;
}

// An id with control characters stays quoted, so that it cannot forge or hide a line.
std::string describe(simdjson::dom::element change) {
  const std::string id = simdjson::minify(change["id"]), name = name_of_client_id(id);
  const bool plain = std::ranges::none_of(name, [](unsigned char letter) { return letter < ' '; });
  return fmt::format("{}/{} was {}", text(change["collection"]), plain ? name : id, text(change["change"]));
}

std::string quote_all(std::vector<std::string> names) {
  for (std::string& name : names) name = json::quote(name);
  return fmt::format("[{}]", fmt::join(names, ","));
}

void explain_contest(simdjson::dom::element clash) {
  const std::vector<std::string_view> places = contested(clash);
  fmt::print(stderr, "{}: both sides changed {}\n", describe(clash), fmt::join(places, ", "));
}

void list_references(simdjson::dom::element clash) {
  const auto name_of = [](simdjson::dom::element one) {
    return fmt::format("{}/{}", text(one["collection"]), simdjson::minify(one["id"]));
  };
  if (clash["dependsOn"].is_array()) {
    for (const simdjson::dom::element cause : clash["dependsOn"])
      fmt::print("  what becomes of it depends on the answer for {}\n", name_of(cause));
  }
  if (clash["related"].is_array()) {
    for (const simdjson::dom::element one : clash["related"])
      fmt::print("  with mine, {} {}\n", name_of(one),
                 one["theirs"].is_null() ? "comes back" : "refers to it again");
  }
  if (clash["moreRelated"].is_number())
    fmt::print("  with mine, {} more features follow it\n", uint64_t{clash["moreRelated"]});
}

// What each answer makes of the other features that a split, a join or a reference ties to the clash.
void list_pieces(simdjson::dom::element clash) {
  list_references(clash);
  if (!clash["pieces"].is_array()) return;
  for (const simdjson::dom::element piece : clash["pieces"]) {
    const simdjson::dom::element own = piece["mine"].is_null() ? piece["theirs"] : piece["mine"];
    const auto fate = [&](simdjson::dom::element result) -> std::string {
      if (result.is_null()) return "goes";
      if (own.is_null() || simdjson::minify(own) == simdjson::minify(result)) return "stays";
      return "gets " + describe_difference(own, result);
    };
    fmt::print("  piece {}: with {} it {}; with theirs it {}\n", simdjson::minify(piece["id"]),
               contested(clash).empty() ? "merge" : "mine", fate(piece["merged"]), fate(piece["theirs"]));
  }
}

Result<Json> send_rebase(const Options& options, std::string_view up_to) {
  std::vector<std::string> answers;
  for (const auto& [keep, names] :
       {std::pair{"merge", options.merge}, {"mine", options.mine}, {"theirs", options.theirs}}) {
    for (const std::string_view name : names) {
      const size_t slash = name.find('/');
      if (slash == std::string_view::npos)
        return fail(Errc::invalid, "expected COLLECTION/ID, not '{}'", name);
      answers.push_back(fmt::format(R"({{"collection":{},"id":{},"keep":"{}"}})",
                                    json::quote(name.substr(0, slash)), json::quote(name.substr(slash + 1)),
                                    keep));
    }
  }
  const std::string others = options.keep.empty() ? "" : fmt::format(R"(,"others":"{}")", options.keep);
  return options.call(
      "POST", "/rebase",
      fmt::format(R"({{"upTo":{},"resolve":[{}]{}}})", json::quote(up_to), fmt::join(answers, ","), others));
}

std::string describe_whereabouts(simdjson::dom::element one) {
  std::string line = fmt::format("{}  {}", text(one["id"]), json::quote(text(one["name"])));
  if (one["owner"].is_string()) line += fmt::format("  {}", text(one["owner"]));
  if (one["lastWrite"].is_string()) line += fmt::format(", last written {}", text(one["lastWrite"]));
  return line;
}

Status open(const Options& options) {
  const auto box = [](const std::vector<double>& edges) {
    return fmt::format("[{}]", fmt::join(edges, ","));
  };
  json::ObjectWriter track, body;
  if (!options.track_collections.empty())
    track.add({R"("collections")", quote_all(options.track_collections)});
  if (!options.track_fields.empty() || options.track_no_fields)
    track.add({R"("fields")", quote_all(options.track_fields)});
  if (!options.track_area.empty()) track.add({R"("area")", box(options.track_area)});
  body.add({R"("name")", json::quote(options.name)});
  body.add({R"("track")", track.finish()});
  if (!options.bbox.empty()) body.add({R"("bbox")", box(options.bbox)});
  if (!options.reviewers.empty()) body.add({R"("reviewers")", quote_all(options.reviewers)});
  if (!options.editors.empty()) body.add({R"("editors")", quote_all(options.editors)});
  const Json opened = TRY(options.remote.call("POST", "/workspaces", body.finish()));
  fmt::print("{}\n", text(opened["id"]));
  fmt::print(stderr, "Edit it at {0}/workspaces/{1} or {0}/map#workspace={1}\n", options.remote.url,
             text(opened["id"]));
  if (!opened["overlaps"].is_array()) return Done{};
  for (const simdjson::dom::element other : opened["overlaps"])
    fmt::print(stderr, "Also at work there: {}\n", describe_whereabouts(other));
  return Done{};
}

Status violations(const Options& options) {
  const Json reply = TRY(options.call("GET", "/violations"));
  for (const simdjson::dom::element one : reply["violations"]) fmt::print("{}\n", text(one["detail"]));
  return Done{};
}

Status list(const Options& options) {
  const std::string query = options.bbox.empty() ? "" : fmt::format("?bbox={}", fmt::join(options.bbox, ","));
  const Json all = TRY(options.remote.call("GET", "/workspaces" + query));
  for (const simdjson::dom::element one : all["workspaces"]) {
    std::string line = describe_whereabouts(one);
    if (const auto editors = texts_in(one["editors"]); !editors.empty())
      line += fmt::format(" with {}", fmt::join(editors, ", "));
    if (one["approvedBy"].is_string()) line += fmt::format(", approved by {}", text(one["approvedBy"]));
    fmt::print("{}\n", line);
  }
  return Done{};
}

Status share(const Options& options) {
  TRY(options.call("PATCH", "", fmt::format(R"({{"reviewers":{}}})", quote_all(options.reviewers))));
  return Done{};
}

Status choose_editors(const Options& options) {
  TRY(options.call("PATCH", "", fmt::format(R"({{"editors":{}}})", quote_all(options.editors))));
  return Done{};
}

Status hand_over(const Options& options) {
  TRY(options.call("PATCH", "", fmt::format(R"({{"owner":{}}})", json::quote(options.owner))));
  return Done{};
}

Status changes(const Options& options) {
  const Json about = TRY(options.call("GET", ""));
  const bool has_several_authors = texts_in(about["authors"]).size() > 1;
  const auto by = [&](simdjson::dom::element change) {
    const std::vector<std::string_view> authors = texts_in(change["authors"]);
    return has_several_authors && !authors.empty() ? fmt::format(" by {}", fmt::join(authors, ", ")) : "";
  };
  size_t count = 0;
  const Json last_page = TRY(for_each_listed(options, "changes", [&](simdjson::dom::element change) {
    fmt::print("{}\n", options.json ? simdjson::minify(change)
                                    : describe(change) + by(change) + describe_ties(change) + ": " +
                                          describe_difference(change["base"], change["mine"]));
    ++count;
  }));
  fmt::print(stderr, "Changes: {}.\n", count);
  const std::string_view owner = text_or_empty(about["owner"]), token = options.remote.http.token;
  if (!owner.empty() && owner != token.substr(0, token.rfind('.')))
    fmt::print(stderr, "Approve them with: varde workspace approve {} --shown={}\n", options.id,
               text(last_page["shown"]));
  return Done{};
}

Status approve(const Options& options) {
  TRY(options.call("POST", "/approval", fmt::format(R"({{"shown":{}}})", json::quote(options.shown))));
  return Done{};
}

Status withdraw(const Options& options) {
  TRY(options.call("DELETE", "/approval"));
  return Done{};
}

Status conflicts(const Options& options) {
  size_t count = 0;
  const std::string up_to = TRY(for_each_clash(options, [&](simdjson::dom::element clash) {
    fmt::print("{}\n", options.json ? simdjson::minify(clash) : describe(clash));
    if (!options.json) list_pieces(clash);
    if (!options.json && !contested(clash).empty()) explain_contest(clash);
    ++count;
  }));
  fmt::print(stderr, "Clashes: {}.\n", count);
  fmt::print(stderr, "{} with: varde workspace rebase {} --up-to={}{}\n",
             count > 0 ? "Answer them" : "Catch up", options.id, up_to, count > 0 ? " ..." : "");
  return Done{};
}

Status rebase(const Options& options) {
  const Json rebased = TRY(send_rebase(options, options.up_to));
  fmt::print("{}\n", text(rebased["base"]));
  return Done{};
}

// The first round blocks nobody. Later ones take a hold, so that a busy area cannot outrun them.
Status commit(const Options& options) {
  const Bytes body =
      options.message.empty() ? "" : fmt::format(R"({{"message":{}}})", json::quote(options.message));
  for (int rebases = 0;; ++rebases) {
    HttpRequest request = json_request("POST", fmt::format("/workspaces/{}/commit", options.id), body);
    if (!options.part_ends.empty()) request.headers.emplace_back("varde-parts", options.part_ends);
    const Result<Json> committed = options.remote.call(std::move(request));
    if (committed) {
      fmt::print("{}\n", text((*committed)["commit"]));
      return Done{};
    }
    if (!committed.is(Errc::conflict)) return committed.error();
    if (options.keep.empty() || rebases == kMaxRebases) {
      return fail(Errc::conflict, "{}; see: varde workspace conflicts {}", committed.error().detail,
                  options.id);
    }
    if (rebases > 0) {
      const Result<Json> held = options.call("POST", "/hold");
      if (!held) fmt::print(stderr, "Going on without a hold: {}\n", held.error().detail);
    }
    size_t unmerged = 0;
    const std::string up_to = TRY(for_each_clash(options, [&](simdjson::dom::element clash) {
      if (options.keep == "merge" && !contested(clash).empty()) {
        explain_contest(clash);
        ++unmerged;
      } else {
        fmt::print(stderr, "{}: keeping {}\n", describe(clash),
                   options.keep == "merge" ? "both" : options.keep);
      }
    }));
    if (unmerged > 0) {
      if (rebases > 0) std::ignore = options.call("DELETE", "/hold");
      return fail(
          Errc::conflict,
          "nothing was committed, as {} of the clashes cannot be merged; see: varde workspace conflicts {}",
          unmerged, options.id);
    }
    const Result<Json> rebased = send_rebase(options, up_to);
    if (!rebased && !rebased.is(Errc::conflict)) return rebased.error();
  }
}

Status discard(const Options& options) {
  TRY(options.call("DELETE", ""));
  return Done{};
}

}  // namespace

void add_workspace_command(CLI::App& app) {
  const RemoteCommands<Options> group(app, "workspace", "Open, review and commit long edits");
  Options* options = group.options.get();
  const auto add_step = [&](const char* name, const char* help, Status (*run)(const Options&)) {
    const CLI::Validator is_id(
        [](const std::string& id) {
          return !id.empty() && id.find_first_not_of("0123456789abcdef") == std::string::npos
                     ? ""
                     : "expected a workspace's id; see: varde workspace list";
        },
        "");
    CLI::App* command = group.add(name, help, run);
    command->add_option("ID", options->id, "The workspace")->required()->check(is_id);
    return command;
  };
  const CLI::IsMember side({"merge", "mine", "theirs"});

  CLI::App* command = group.add("open", "Open a workspace, and print its id", open);
  command->add_option("NAME", options->name, "What it is for")->required();
  command->add_option("--bbox", options->bbox, "West,south,east,north: keep history only there")
      ->delimiter(',')
      ->expected(4);
  const auto add_names = [&](const char* name, std::vector<std::string>& names, const char* help) {
    return command->add_option(name, names, help)
        ->delimiter(',')
        ->allow_extra_args(false)
        ->type_name("NAME,...");
  };
  add_names("--track-collections", options->track_collections, "Depend only on reads of these");
  CLI::Option* fields =
      add_names("--track-fields", options->track_fields, "Depend only on geometry and these");
  command->add_flag("--track-no-fields", options->track_no_fields, "Depend only on geometry")
      ->excludes(fields);
  command
      ->add_option("--track-area", options->track_area, "West,south,east,north: depend only on reads there")
      ->delimiter(',')
      ->expected(4);
  add_names("--editors", options->editors, "The accounts that may work in it too");
  add_names("--reviewers", options->reviewers, "The accounts that may look; '*' for all");
  group.add("list", "List the open workspaces", list)
      ->add_option("--bbox", options->bbox, "West,south,east,north: everyone's that are at work there")
      ->delimiter(',')
      ->expected(4);
  command = add_step("share", "Choose who may look", share);
  CLI::Option_group* whom = command->add_option_group("Who");
  whom->add_option("ACCOUNT", options->reviewers, "All that may; '*' for every account");
  whom->add_flag("--nobody")->description("Stop sharing");
  whom->require_option(1);
  whom = add_step("editors", "Choose who may work in it beside its owner", choose_editors)
             ->add_option_group("Who");
  whom->add_option("ACCOUNT", options->editors, "All that may");
  whom->add_flag("--nobody")->description("Only the owner");
  whom->require_option(1);
  add_step("hand-over", "Give it a new owner; the last one stays as an editor", hand_over)
      ->add_option("ACCOUNT", options->owner, "The new owner")
      ->required();
  add_step("changes", "List how it differs from its base", changes)
      ->add_flag("--json", options->json, "One a line, with base and mine");
  add_step("approve", "Approve the changes that were listed", approve)
      ->add_option("--shown", options->shown, "As `changes` printed it")
      ->required();
  add_step("withdraw", "Withdraw the approval", withdraw);
  add_step("violations", "List what the rules would refuse", violations);
  add_step("conflicts", "List the clashes with the live map", conflicts)
      ->add_flag("--json", options->json, "One a line, with base, mine, theirs and merged");
  command = add_step("rebase", "Answer listed clashes, and print the new base", rebase);
  command->add_option("--up-to", options->up_to, "As `conflicts` printed it")->required();
  command->add_option("--merge", options->merge,
                      "COLLECTION/ID: keep both sides' changes, if none is contested");
  command->add_option("--mine", options->mine, "COLLECTION/ID: the same, but my change wins a contest");
  command->add_option("--theirs", options->theirs, "COLLECTION/ID: drop my changes");
  command->add_option("--others", options->keep, "The answer for the rest")->check(side);
  command = add_step("commit", "Commit, and print the timestamp", commit);
  command->add_option("-m,--message", options->message, "What it was for; history and the feed show this");
  command->add_option("--keep", options->keep, "Answer every clash this way, unseen, until it lands")
      ->check(side);
  command->add_option("--part-ends", options->part_ends, kPartEndsHelp);
  add_step("discard", "Throw a workspace and its edits away", discard);
}

}  // namespace varde
