// varde collection: what an operator does to a collection as a whole.
#include <unistd.h>

#include <iostream>

#include "api/url.h"
#include "cli/remote.h"

namespace varde {
namespace {

struct Options {
  Remote remote;
  std::string name;
  std::optional<std::string> confirmation;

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

Result<std::string> ask_for_confirmation(const Options& options) {
  if (options.confirmation) return *options.confirmation;
  const Json collection = TRY(options.remote.call("GET", options.path()));
  const std::string warning = fmt::format("This deletes '{}' at {} for good, with {} and their history.",
                                          options.name, options.remote.url, size_of(collection.root()));
  if (isatty(STDIN_FILENO) == 0)
    return fail(Errc::invalid, "nothing was deleted. {} To go ahead, add --confirm={}", warning,
                options.name);
  fmt::print(stderr, "{}\nType its name to go ahead: ", warning);
  std::string typed;
  std::getline(std::cin, typed);
  return typed;
}

Status remove(const Options& options) {
  if (TRY(ask_for_confirmation(options)) != options.name)
    return fail(Errc::invalid, "nothing was deleted: the confirmation must be '{}'", options.name);
  TRY(options.remote.call("DELETE", options.path()));
  fmt::print(stderr, "Deleted '{}'.\n", options.name);
  return Done{};
}

}  // namespace

void add_collection_command(CLI::App& app) {
  const RemoteCommands<Options> group(app, "collection", "List and delete collections");
  Options* options = group.options.get();
  const auto add_named = [&](const char* name, const char* help, Status (*run)(const Options&)) {
    CLI::App* command = group.add(name, help, run);
    command->add_option("NAME", options->name, "The collection")->required();
    return command;
  };

  group.add("list", "List the collections", list);
  add_named("delete", "Delete a collection and all its features, for good", remove)
      ->add_option("--confirm", options->confirmation, "Its name again, in place of being asked");
}

}  // namespace varde
