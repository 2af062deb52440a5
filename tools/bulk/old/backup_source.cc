// Restoring a backup from before format 4.
#include <atomic>

#include "bulk/backup/backup_audit.h"
#include "bulk/backup/line.h"
#include "bulk/backup/source.h"
#include "bulk/loader.h"

namespace varde {
namespace {

class OldSource final : public RestoreSource {
 public:
  OldSource(std::string folder, BackupIndex index, Manifest chosen)
      : folder_(std::move(folder)), index_(std::move(index)), chosen_(std::move(chosen)) {}

  [[nodiscard]] const Manifest& manifest() const override { return chosen_; }
  [[nodiscard]] const std::vector<Key>& cuts() const override { return index_.cuts; }
  Result<std::string> check(const RestoreTarget* /*helpers*/) override {
    return audit_backup(folder_, index_);
  }

  Result<uint64_t> load(const RestoreTarget& target, Progress& progress) override {
    std::set<CollectionId> wanted;
    for (const Collection& collection : chosen_.collections) wanted.insert(collection.id);
    std::atomic<uint64_t> features = 0;
    TRY(run_in_threads(index_.parts.size(), [&](unsigned part) {
      BlockingLine line(target.cluster);
      return for_each_page(folder_, index_, part, [&](BytesView page) -> Status {
        auto versions = TRY(framed_versions(page));
        std::erase_if(versions, [&](const LayerVersion& one) {
          return one.layer.is_of_a_collection() && !wanted.contains(one.layer.collection);
        });
        TRY(send_versions(line, target, versions));
        const auto live = std::ranges::count_if(versions, is_live_feature);
        progress.add(live);
        features += live;
        return Done{};
      });
    }));
    return features.load();
  }

 private:
  std::string folder_;
  BackupIndex index_;
  Manifest chosen_;
};

}  // namespace

Result<std::unique_ptr<RestoreSource>> open_old_backup(const BackupOptions& options) {
  BackupIndex index = TRY(read_index(options.place.location));
  const std::string own_time = fmt::format("{:016x}", raw(index.manifest.at));
  if (!options.at.empty() && options.at != own_time)
    return fail(Errc::history_gone, "this backup has only the time {}", own_time);
  Manifest chosen = index.manifest;
  TRY(narrow_to(chosen, options.collection));
  return std::make_unique<OldSource>(options.place.location, std::move(index), std::move(chosen));
}

}  // namespace varde
