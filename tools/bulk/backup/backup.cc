#include "bulk/backup/backup.h"

#include <fmt/format.h>

#include <atomic>

#include "api/read/binary.h"
#include "bulk/backup/backup_folder.h"
#include "bulk/backup/line.h"
#include "bulk/loader.h"
#include "bulk/progress.h"
#include "coordinator/archive/destination.h"
#include "coordinator/archive/gather.h"
#include "coordinator/backup/backup_pages.h"
#include "runtime/objects/object_stores.h"

namespace varde {
namespace {

namespace fs = std::filesystem;
using namespace archive;

constexpr Duration kRenewEvery = 1min;

template <class T>
T without_suspending(Task<T> task) {
  std::optional<T> result;
  Scope().spawn([](Task<T> task, std::optional<T>& result) -> Task<> { result.emplace(co_await task); }(
                                                               std::move(task), result));
  return std::move(result).value();
}

// Writes a base, as the nodes do for an archive. A cluster of an older format gets the older layout, so that
// its own version can restore it.
class Copier {
 public:
  Copier(const BackupOptions& options, ClientOptions cluster, BackupIndex index)
      : options_(options),
        cluster_(std::move(cluster)),
        index_(std::move(index)),
        base_{.span = {kNever, index_.manifest.at}, .cuts = index_.cuts} {}

  [[nodiscard]] std::string path() const {
    return fmt::format("/cluster/backups/{:016x}", index_.manifest.id);
  }

  Status copy_all() {
    index_.parts.resize(options_.threads);
    TRY(run_in_threads(options_.threads, [&](unsigned thread) {
      Status copied = copy_some(thread);
      if (!copied) next_cut_ = index_.cuts.size();
      return copied;
    }));
    TRY(BlockingLine(cluster_).call("PUT", path()));  // An override would have released the pins.
    progress_.finish();
    if (is_old()) return write_index(options_.place.location, index_);
    base_.editions = {
        {base_.span, TRY(write_part(*objects_, base_.span, encode(CatalogueCopy{index_.manifest})))}};
    return write_link(*objects_, std::move(base_), index_.manifest.format);
  }

 private:
  [[nodiscard]] bool is_old() const { return index_.manifest.format < kArchiveFormat; }

  Status copy_some(unsigned thread) {
    std::optional<PartWriter> old_part;
    if (is_old()) old_part = TRY(PartWriter::create(options_.place.location, thread));
    BlockingLine line(cluster_);
    Instant renewed = Instant::clock::now();
    const auto read = [&](const ArchiveRequest& request) -> Task<Result<ArchiveRequest::Reply>> {
      if (const Instant now = Instant::clock::now(); now > renewed + kRenewEvery) {
        CO_TRY(line.call("PUT", path()));
        renewed = now;
      }
      auto reply = CO_TRY(binary::read<ArchiveRequest::Reply>(
          CO_TRY(line.call("POST", path() + "/pages", binary::write(request), request.key))));
      if (old_part) CO_TRY(old_part->add(reply.versions));
      co_return std::move(reply);
    };
    const ArchiveRequest blank = first_request(index_.manifest);
    const std::vector<Key>& cuts = index_.cuts;
    for (size_t cut = next_cut_++; cut < cuts.size(); cut = next_cut_++) {
      for (std::vector<Cursor> left{{{cuts[cut], cut + 1 < cuts.size() ? cuts[cut + 1] : kEndKey}}};
           !left.empty();) {
        Gathered gathered = TRY(
            without_suspending(gather(blank, left, read, [](size_t bytes) { return bytes < kPartBytes; })));
        if (!old_part) TRY(store(gathered));
        progress_.add(gathered.haul.features);
        left = std::move(gathered.haul.left);
      }
    }
    if (old_part) index_.parts[thread] = TRY(old_part->finish());
    return Done{};
  }

  Status store(Gathered& gathered) {
    if (!gathered.haul.part) return Done{};
    const Bytes stored = gathered.pack();
    TRY(objects_->put(part_name(base_.span, *gathered.haul.part), stored));
    const std::scoped_lock lock(mutex_);
    add_to(base_, gathered.haul);
    return Done{};
  }

  const BackupOptions& options_;
  ClientOptions cluster_;
  BackupIndex index_;
  Link base_;
  std::shared_ptr<ObjectStore> objects_ = open_objects(options_.place);
  std::atomic<size_t> next_cut_ = 0;
  std::mutex mutex_;
  Progress progress_{"copied"};
};

// A backup that has failed leaves only parts. They stay, since it cannot be told from one that is running.
Result<bool> is_free(ObjectStore& objects) {
  std::vector<std::string> names = TRY(list_top(objects));
  std::erase(names, "parts");
  return names.empty() && TRY(objects.list("parts")).size() == TRY(list_folders(objects)).size();
}

}  // namespace

Status take_backup(const BackupOptions& options) {
  const std::string& place = options.place.location;
  TRY(check_is_plain(options.place));
  if (!TRY(is_free(*open_objects(options.place))))
    return fail(Errc::exists, "{} is not empty; each backup needs a folder of its own", place);
  BlockingLine line(options.cluster);
  std::set<Key> cuts{0};
  const ClusterMap map = TRY(line.map());
  for (const ClusterMap::Shard& shard : map.shards) cuts.insert(shard.keys.begin);
  std::error_code error;
  if (!options.place.is_bucket() && fs::create_directories(place, error))
    fs::permissions(place, fs::perms::owner_all);
  if (error) return fail(Errc::io, "cannot create {}: {}", place, error.message());

  Copier copier(
      options, for_bulk_work(with_every_node(options.cluster, map)),
      {TRY(binary::read<Manifest>(TRY(line.call("POST", "/cluster/backups")))), {cuts.begin(), cuts.end()}});
  const Status copied = copier.copy_all();
  std::ignore = line.call("DELETE", copier.path());  // If this fails, the pins expire by themselves.
  TRY(copied);
  return verify_backup(options);
}

}  // namespace varde
