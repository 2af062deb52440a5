// Restoring one collection into a cluster that is in use.
#include <fmt/format.h>

#include <random>

#include "api/read/binary.h"
#include "bulk/backup/line.h"
#include "bulk/backup/source.h"

namespace varde {
namespace {

// The numbers and names of the collections that are to keep out of its polygons.
Result<std::vector<Collection>> lines_of(BackupOptions options, const Manifest& chosen) {
  std::set<CollectionId> named;
  for (const Rules* rules : chosen.collections.front().binding_rules())
    named.insert(rules->not_crossed_by.begin(), rules->not_crossed_by.end());
  std::vector<Collection> lines;
  if (named.empty()) return lines;
  // An old copy beside the real one must not refuse edits of the lines.
  if (options.name != options.collection) {
    fmt::print(stderr, "Under another name, '{}' comes without its rule notCrossedBy.\n", options.collection);
    return lines;
  }
  options.collection.clear();
  options.at = fmt::format("{:016x}", raw(chosen.at));
  const std::unique_ptr<RestoreSource> whole = TRY(open_source(options, {}));
  for (const Collection& other : whole->manifest().collections) {
    if (named.contains(other.id)) lines.push_back({.id = other.id, .name = other.name});
  }
  return lines;
}

}  // namespace

Status restore_collection(const BackupOptions& options, RestoreSource& source, RestoreTarget target) {
  const Manifest& chosen = source.manifest();
  Manifest one{
      .at = chosen.at, .collections = chosen.collections, .history = {.horizons = chosen.history.horizons}};
  one.collections.front().name = options.name;
  std::ranges::move(TRY(lines_of(options, chosen)), std::back_inserter(one.collections));

  BlockingLine line(target.cluster);
  std::random_device entropy;
  const uint64_t run = std::uniform_int_distribution<uint64_t>(1)(entropy);
  const Bytes number = TRY(line.call("PUT", restore_path(run) + "/arrival", binary::write(one)));
  if (number.empty())
    return Error{Errc::unavailable, "this needs every node to be upgraded; see `varde status`"};
  target.path = restore_path(TRY(binary::read<uint64_t>(number)));

  Progress progress("restored");
  const uint64_t features = TRY(source.load(target, progress));
  TRY(line.call("POST", target.path + "/arrival", binary::write(features)));
  progress.finish();
  return Done{};
}

}  // namespace varde
