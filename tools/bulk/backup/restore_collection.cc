// Restoring one collection into a cluster that is in use.
#include <fmt/format.h>
#include <simdjson.h>

#include <random>

#include "api/http/url.h"
#include "api/read/binary.h"
#include "bulk/backup/line.h"
#include "bulk/backup/source.h"
#include "catalog/state/arrivals.h"

namespace varde {
namespace {

// Before a node of an earlier release has begun a copy that nothing would finish.
Status check_is_upgraded(BlockingLine& line) {
  simdjson::dom::parser parser;
  uint64_t format = 0;
  if (parser.parse(TRY(line.call("GET", "/cluster")))["format"].get(format) == simdjson::SUCCESS &&
      format >= catalog::kArrivalsFormat)
    return Done{};
  return Error{Errc::unavailable, "this needs every node to be upgraded; see `varde status`"};
}

// The numbers and names of the collections that are to keep out of its polygons.
Result<std::vector<Collection>> lines_of(BlockingLine& line, BackupOptions options, Manifest& chosen) {
  Collection& polygons = chosen.collections.front();
  const std::set<CollectionId> named = catalog::lines_in(polygons);
  std::vector<Collection> lines;
  if (named.empty()) return lines;
  // An old copy beside the real one must not refuse edits of the lines.
  if (options.name != options.collection) {
    fmt::print(
        stderr,
        "Under another name, '{}' comes without its rule notCrossedBy, and its references to others.\n",
        options.collection);
    if (polygons.rules) polygons.rules->forget_others();
    if (polygons.proposal) polygons.proposal->rules.forget_others();
    return lines;
  }
  options.collection.clear();
  options.at = fmt::format("{:016x}", raw(chosen.at));
  const std::unique_ptr<RestoreSource> whole = TRY(open_source(options, {}));
  const std::vector<Collection>& saved = whole->manifest().collections;
  const auto awaited_by = [&](const std::string& name) {
    const std::set<CollectionId> ids = catalog::lines_in(*std::ranges::find(saved, name, &Collection::name));
    std::vector<std::string> names;
    if (ids.empty() || !line.call("GET", "/collections/" + api::percent_encode(name)).is(Errc::not_found))
      return names;
    for (const Collection& other : saved) {
      if (ids.contains(other.id)) names.push_back(other.name);
    }
    return names;
  };
  for (const Collection& other : saved) {
    if (!named.contains(other.id)) continue;
    if (!catalog::waits_for(other.name, polygons.name, awaited_by)) {
      lines.push_back({.id = other.id, .name = other.name});
      continue;
    }
    fmt::print(
        stderr,
        "'{0}' and '{1}' wait for each other, so the rule notCrossedBy of '{0}' no longer names '{1}'. "
        "Once that is back, set it again with `varde collection rules`.\n",
        polygons.name, other.name);
    if (polygons.rules) polygons.rules->forget(other.id);
    if (polygons.proposal) polygons.proposal->rules.forget(other.id);
  }
  return lines;
}

}  // namespace

Status restore_collection(const BackupOptions& options, RestoreSource& source, RestoreTarget target) {
  const Manifest& chosen = source.manifest();
  Manifest one{.at = chosen.at,
               .collections = chosen.collections,
               .format = catalog::kArrivalsFormat,
               .history = {.horizons = chosen.history.horizons,
                           .eras = chosen.history.eras,
                           .tears = chosen.history.tears,
                           .misdated = chosen.history.misdated,
                           .whole_from = chosen.history.whole_from}};
  one.collections.front().name = options.name;
  BlockingLine line(target.cluster);
  TRY(check_is_upgraded(line));
  std::vector<Collection> lines = TRY(lines_of(line, options, one));
  std::ranges::move(lines, std::back_inserter(one.collections));

  std::random_device entropy;
  const uint64_t run = std::uniform_int_distribution<uint64_t>(1)(entropy);
  const Bytes number = TRY(line.call("PUT", restore_path(run) + "/arrival", binary::write(one)));
  target.path = restore_path(TRY(binary::read<uint64_t>(number)));

  Progress progress("restored");
  const uint64_t features = TRY(source.load(target, progress));
  TRY(line.call("POST", target.path + "/arrival", binary::write(features)));
  progress.finish();
  return Done{};
}

}  // namespace varde
