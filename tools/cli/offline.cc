// varde checkout and varde sync. The Python client does the work, and the converter carries it.
#include "api/http/json_text.h"
#include "bulk/converter.h"
#include "cli/remote.h"

namespace varde {
namespace {

using api::JsonText;

struct Options {
  Remote remote;
  std::string path, bbox, bbox_crs, filter, keep, part_ends;
  std::vector<std::string> collections, mine, theirs, reviewers;
  bool json = false;
};

Status run(const std::string& command, const Options& options, std::vector<JsonText::Member> members) {
  members.emplace_back("url", options.remote.url);
  Converter program = TRY(Converter::start({command, options.path, JsonText::object(members).text()}));
  for (int byte = 0; (byte = std::fgetc(program.output())) != EOF;) std::putchar(byte);
  std::ignore = std::fflush(stdout);
  return program.finish();
}

}  // namespace

void add_offline_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  const auto add_list = [](CLI::App& command, const char* name, auto& list, const char* help) {
    return command.add_option(name, list, help)->allow_extra_args(false);
  };
  CLI::App& checkout = *app.add_subcommand("checkout", "Copy an area to a GeoPackage, to edit it offline");
  options->remote.add_options(checkout);
  add_list(checkout, "--collection", options->collections, "Each becomes a layer")
      ->required()
      ->delimiter(',');
  checkout.add_option("file", options->path, "A new .gpkg file")->required();
  checkout.add_option("--bbox", options->bbox, "WEST,SOUTH,EAST,NORTH in the collections' coordinates");
  checkout.add_option("--bbox-crs", options->bbox_crs,
                      "Of --bbox and --filter, such as EPSG:4326; east first");
  checkout.add_option("--filter", options->filter, "CQL2 text");
  checkout.callback([options] {
    exit_on_error(run("checkout", *options,
                      {{"collections", options->collections},
                       {"bbox", options->bbox},
                       {"crs", options->bbox_crs},
                       {"filter", options->filter}}));
  });

  CLI::App& sync = *app.add_subcommand("sync", "Commit a checkout's edits, and bring in the map's changes");
  options->remote.add_options(sync);
  sync.add_option("file", options->path, "From varde checkout")->required();
  sync.add_option("--keep", options->keep, "Answer every other clash this way, also unseen")
      ->check(CLI::IsMember({"mine", "theirs"}));
  add_list(sync, "--mine", options->mine, "COLLECTION/ID: my change wins what is contested");
  add_list(sync, "--theirs", options->theirs, "COLLECTION/ID: drop my changes");
  add_list(sync, "--reviewer", options->reviewers, "Who may approve, where that is required [every editor]");
  sync.add_option("--part-ends", options->part_ends, kPartEndsHelp);
  sync.add_flag("--json", options->json, "Print the result, or each clash, as a line of JSON");
  sync.callback([options] {
    exit_on_error(run("sync", *options,
                      {{"keep", options->keep},
                       {"mine", options->mine},
                       {"theirs", options->theirs},
                       {"reviewers", options->reviewers},
                       {"part_ends", options->part_ends},
                       {"as_json", options->json}}));
  });
}

}  // namespace varde
