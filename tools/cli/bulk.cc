// varde import and varde export.
#include "base/numbers.h"
#include "bulk/export.h"
#include "bulk/import.h"
#include "cli/remote.h"

namespace varde {

void add_import_command(CLI::App& app) {
  using Ids = ImportOptions::Ids;
  auto options = std::make_shared<ImportOptions>();
  auto remote = std::make_shared<Remote>();
  CLI::App& command = *app.add_subcommand("import", "Load a file into a collection, creating it if needed");
  remote->add_options(command);
  command.add_option("--collection", options->collection)->required();
  command
      .add_option("file", options->path,
                  "GeoJSON (- for standard input), GeoPackage, Shapefile, FlatGeobuf, CSV, OSM...")
      ->required();
  command.add_option("--layer", options->layer, "Which layer, if the file has several");
  command.add_option("--id-property", options->id_property, "Take ids from this property");
  command
      .add_option("--ids", options->ids,
                  "Who chooses ids; 'server' drops the file's [client if the file has ids]")
      ->transform(CLI::CheckedTransformer(
                      std::map<std::string, Ids>{{"client", Ids::client}, {"server", Ids::server}})
                      .description(""))
      ->type_name("client|server");
  command.add_option("--crs", options->crs,
                     "Of the file's coordinates, such as EPSG:25833 [as the file says]");
  command.add_option("--threads", options->threads)->capture_default_str()->check(CLI::Range(1, 256));
  command
      .add_option("--max-refused", options->max_refused, "Stop once more records than this cannot be stored")
      ->capture_default_str();
  CLI::Option* resume =
      command.add_option("--resume", options->resume, "Finish an import of the same file that stopped");
  CLI::Option* upsert = command.add_flag(
      "--upsert", options->upsert,
      "Store an export's edits. Of another file, replace the features whose ids exist, and add the rest");
  CLI::Option* overwrite = command
                               .add_flag("--overwrite", options->overwrite,
                                         "Let an export's edits win where they clash with the map's")
                               ->needs(upsert);
  command
      .add_flag("--overwrite-all", options->overwrite_all,
                "Write all of an export, whatever has changed on the map since")
      ->needs(upsert)
      ->excludes(overwrite);
  command.add_option("--part-ends", options->part_ends, kPartEndsHelp);
  command.add_flag("--allow-duplicates", options->duplicates, "Add features that the collection already has");
  CLI::Option* workspace =
      command.add_option("--workspace", options->workspace, "Load into this workspace, and leave it open")
          ->check([](const std::string& id) {
            return parse_hex(id) ? "" : "expected a workspace's id; see: varde workspace list";
          });
  command.add_flag("--atomic", options->atomic, "All at once or nothing, through a workspace of its own")
      ->excludes(workspace, resume);
  command.callback([options, remote] {
    options->cluster = {.urls = {remote->url}, .http = remote->http.for_slow_links()};
    exit_on_error(import_features(*options));
  });
}

void add_export_command(CLI::App& app) {
  auto options = std::make_shared<ExportOptions>();
  auto remote = std::make_shared<Remote>();
  CLI::App& command = *app.add_subcommand("export", "Write one snapshot of a collection to a file");
  remote->add_options(command);
  command.add_option("--collection", options->collection)->required();
  command.add_option("file", options->path, "Its ending chooses the format [GeoJSON on standard output]");
  command.add_flag("--lines", options->by_line,
                   "One feature a line [if the name ends in .ndjson, .geojsonl or .geojsons]");
  command.add_option("--bbox", options->bbox, "WEST,SOUTH,EAST,NORTH in the collection's coordinates");
  command.add_option("--filter", options->filter, "CQL2 text");
  CLI::Option* snapshot =
      command.add_option("--snapshot", options->snapshot, "A timestamp or a date that is still kept [now]");
  command.add_option("--workspace", options->workspace, "Export the map as this workspace sees it")
      ->excludes(snapshot);
  command.callback([options, remote] {
    options->cluster = {.urls = {remote->url}, .http = remote->http.for_slow_links()};
    for (const char* ending : {".ndjson", ".geojsonl", ".geojsons"})
      options->by_line |= options->path.ends_with(ending);
    exit_on_error(export_features(*options));
  });
}

}  // namespace varde
