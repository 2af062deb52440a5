#include "bulk/backup/backup_audit.h"

#include <fmt/chrono.h>

#include <mutex>

#include "api/admin/manifest.h"
#include "bulk/loader.h"
#include "coordinator/workspace/draft.h"

namespace varde {
namespace {

// Counts rows, and refuses those that the manifest does not account for.
class Tally {
 public:
  explicit Tally(const Manifest& manifest) : manifest_(manifest) {
    for (const Collection& collection : manifest.collections) features_[collection.id] = 0;
    for (const Pin& pin : manifest.pins) {
      if (pin.kind == Pin::Kind::workspace) bases_[pin.owner] = encode(pin);
    }
  }

  Status add(const LayerVersion& version) {
    const Layer layer = version.layer;
    if (layer.kind == Layer::Kind::retries || layer.kind == Layer::Kind::landings) return Done{};
    if (layer.kind == Layer::Kind::workspaces) {
      const Pin base = base_pin(decode_trusted<WorkspaceRecord>(Feature(version.feature).payload()));
      return recorded_.emplace(base.owner, encode(base)).second ? Status(Done{}) : unlisted("workspaces");
    }
    if (layer.space != kLiveMap && !bases_.contains(layer.space)) return unlisted("workspaces");
    if (!features_.contains(layer.collection)) return unlisted("collections");
    if (is_live_feature(version)) ++features_[layer.collection];
    return Done{};
  }

  [[nodiscard]] Result<std::string> summary() const {
    if (recorded_ != bases_) return unlisted("workspaces");
    return summary_of(manifest_, features_);
  }

 private:
  static Error unlisted(std::string_view what) {
    return fail(Errc::invalid, "the backup's {} are not those that its index lists", what);
  }

  const Manifest& manifest_;
  std::map<CollectionId, int64_t> features_;
  std::map<WorkspaceId, Bytes> bases_,
      recorded_;  // Encoded pins: those listed, and those that records imply.
};

}  // namespace

std::string summary_of(const Manifest& manifest, std::map<CollectionId, int64_t> features) {
  const std::time_t seconds = Duration(raw(manifest.taken())) / 1s;
  std::string text = fmt::format("A sound backup of snapshot {:016x} ({:%F %T} UTC)\n", raw(manifest.at),
                                 fmt::gmtime(seconds));
  for (const Collection& collection : manifest.collections)
    text += fmt::format("  {}: {} features\n", collection.name, features[collection.id]);
  const auto workspaces = std::ranges::count(manifest.pins, Pin::Kind::workspace, &Pin::kind);
  return text + fmt::format("  open workspaces: {}, pinned snapshots: {}, accounts: {}\n", workspaces,
                            std::ssize(manifest.pins) - workspaces, manifest.accounts.size());
}

Result<std::string> audit_backup(const std::filesystem::path& folder, const BackupIndex& index) {
  TRY(api::check_manifest(index.manifest));
  std::mutex mutex;
  Tally tally(index.manifest);
  TRY(run_in_threads(index.parts.size(), [&](unsigned part) {
    return for_each_page(folder, index, part, [&](BytesView page) -> Status {
      const std::vector<LayerVersion> versions = TRY(checked_versions(page, index.manifest.at));
      const std::scoped_lock lock(mutex);
      for (const LayerVersion& version : versions) TRY(tally.add(version));
      return Done{};
    });
  }));
  return tally.summary();
}

Status check_keys_can_be_honoured(const Manifest& manifest, Duration retry_window, Timestamp now) {
  const Timestamp end = manifest.taken() + retry_window;
  if (manifest.format >= kLineageFormat || manifest.definitions.deleted.empty() || end <= now) return Done{};
  return fail(
      Errc::unprocessable,
      "nothing was restored: this backup, of 0.2.0, does not describe its deleted collections. If one "
      "is made anew, a write that a client repeats with its Idempotency-Key within the next {} hours "
      "may apply twice. Have clients drop their unanswered writes, and pass --accept-repeats",
      std::chrono::ceil<std::chrono::hours>(Duration(raw(end) - raw(now))).count());
}

}  // namespace varde
