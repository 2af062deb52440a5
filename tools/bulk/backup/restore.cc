#include <fmt/format.h>
#include <simdjson.h>

#include "api/read/binary.h"
#include "bulk/backup/backup_audit.h"
#include "bulk/backup/instalments.h"
#include "bulk/backup/line.h"
#include "bulk/backup/source.h"
#include "bulk/loader.h"
#include "catalog/state/conversions.h"
#include "coordinator/backup/backups.h"

namespace varde {
namespace {

constexpr size_t kPageBytes = 1 << 20;
constexpr size_t kPartsForAnIdleNode = 4;

Timestamp wall_time() { return kNever + std::chrono::system_clock::now().time_since_epoch(); }

Status send_all(BlockingLine& line, const std::string& path, std::vector<Instalments::Request> requests) {
  for (auto& [method, target, body] : requests) TRY(line.call(method, path + target, std::move(body)));
  return Done{};
}

Result<Duration> retry_window_of(BlockingLine& line) {
  simdjson::dom::parser parser;
  double seconds = 0;
  if (parser.parse(TRY(line.call("GET", "/cluster/settings")))["retrySeconds"].get(seconds) !=
      simdjson::SUCCESS)
    return Error{Errc::invalid, "the cluster's settings have no retrySeconds"};
  return std::chrono::duration_cast<Duration>(seconds * 1s);
}

Status restore_cluster(const BackupOptions& options, RestoreSource& source, const RestoreTarget& target,
                       BlockingLine& first) {
  const Manifest& manifest = source.manifest();
  if (!options.accepts_repeats)
    TRY(check_keys_can_be_honoured(manifest, TRY(retry_window_of(first)), wall_time()));
  Instalments instalments = TRY(instalments_of(manifest));
  TRY(send_all(first, target.path, std::move(instalments.before_versions)));
  BlockingLine line(target.cluster);
  TRY(line.cut_and_spread(source.cuts()));  // Shards that turn out too small merge again.
  Progress progress("restored");
  TRY(source.load(target, progress));
  TRY(send_all(line, target.path, std::move(instalments.after_versions)));
  progress.finish();
  return Done{};
}

}  // namespace

std::string restore_path(uint64_t id) { return fmt::format("/cluster/restores/{:016x}", id); }

Result<std::unique_ptr<RestoreSource>> open_source(const BackupOptions& options,
                                                   const archive::Resumption& under_way) {
  const bool is_old =
      !options.place.is_bucket() && std::filesystem::is_regular_file(options.place.location + "/index");
  return is_old ? open_old_backup(options) : open_chain(options, under_way);
}

Status narrow_to(Manifest& manifest, const std::string& collection) {
  if (collection.empty()) return Done{};
  const auto found = std::ranges::find(manifest.collections, collection, &Collection::name);
  if (found == manifest.collections.end())
    return fail(Errc::invalid, "there was no collection '{}' at the time {:016x}", collection,
                raw(manifest.at));
  CatalogView view;
  for (const Collection& other : manifest.collections) view.collections[other.name] = other;
  manifest.collections = {catalog::with_its_recipe(view, *found)};
  manifest.pins.clear();
  manifest.accounts.clear();
  manifest.access = {};
  return Done{};
}

Status send_versions(BlockingLine& line, const RestoreTarget& target,
                     std::span<const LayerVersion> versions) {
  for (auto next = versions.begin(); next != versions.end();) {
    std::vector<LayerVersion> page;
    for (size_t bytes = 0; next != versions.end() && bytes < kPageBytes;)
      bytes += page.emplace_back(*next++).feature.size();
    TRY(line.call("POST", target.path + "/pages", binary::write(encode(page)),
                  Feature(page.front().feature).id().home));
  }
  return Done{};
}

Status verify_backup(const BackupOptions& options) {
  while (true) {
    const std::unique_ptr<RestoreSource> source = TRY(open_source(options, {}));
    TRY(instalments_of(source->manifest()));
    TRY(check_not_far_ahead(source->manifest(), wall_time()));
    const Result<std::string> summary = source->check(nullptr);
    if (!summary && source->is_outdated()) continue;
    fmt::print("{}", TRY(summary));
    return Done{};
  }
}

Status restore_backup(const BackupOptions& options) {
  BlockingLine first(options.cluster);
  const ClusterMap map = TRY(first.map());
  RestoreTarget target{for_bulk_work(with_every_node(options.cluster, map)),
                       map.nodes.size() * (options.collection.empty() ? kPartsForAnIdleNode : 1)};
  const auto restore = [&](RestoreSource& source) -> Status {
    target.path = restore_path(source.manifest().id);
    fmt::print("{}", TRY(source.check(&target)));
    std::ignore = std::fflush(stdout);
    return options.collection.empty() ? restore_cluster(options, source, target, first)
                                      : restore_collection(options, source, target);
  };
  while (true) {
    const Result<Bytes> reply = first.call("GET", "/cluster/restores");
    const auto under_way = reply.is(Errc::not_found) ? archive::Resumption{}
                                                     : TRY(binary::read<archive::Resumption>(TRY(reply)));
    const std::unique_ptr<RestoreSource> source = TRY(open_source(options, under_way));
    const Status restored = restore(*source);
    if (restored || !source->is_outdated()) return restored;
  }
}

}  // namespace varde
