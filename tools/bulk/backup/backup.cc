#include "bulk/backup/backup.h"

#include <fmt/format.h>
#include <simdjson.h>

#include <atomic>
#include <set>

#include "api/read/binary.h"
#include "bulk/backup/backup_audit.h"
#include "bulk/loader.h"
#include "bulk/progress.h"
#include "coordinator/backup/backup_pages.h"

namespace varde {
namespace {

namespace fs = std::filesystem;

constexpr Duration kRenewEvery = 1min;
constexpr size_t kCutsAtOnce = 512, kCollectionBytesAtOnce = 8 << 20;

// One thread's blocking way to the cluster. Everything that it sends may be repeated.
class Line {
 public:
  explicit Line(const ClientOptions& cluster) : client_(io_, cluster) {}

  Result<Bytes> call(std::string method, std::string target, Bytes body = {}, std::optional<Key> near = {}) {
    HttpRequest request{std::move(method), std::move(target), {}, std::move(body)};
    return block_on(io_, client_.fetch(std::move(request), {.near = near, .repeatable = true}));
  }

  Result<ClusterMap> map() {
    TRY(block_on(io_, client_.refresh()));
    return client_.map();
  }

 private:
  boost::asio::io_context io_{1};
  Client client_;
};

// Copies ranges of homes into one part.
class Copier {
 public:
  Copier(const ClientOptions& cluster, const Manifest& manifest, PartWriter& part, Progress& progress)
      : line_(cluster),
        path_(fmt::format("/cluster/backups/{:016x}", manifest.id)),
        blank_(first_request(manifest)),
        part_(part),
        progress_(progress) {}

  Status copy(KeyRange homes) {
    std::vector<ArchiveRequest> left{blank_};
    left.back().key = homes.begin;
    left.back().end = homes.end;
    while (!left.empty()) {
      const ArchiveRequest request = std::move(left.back());
      left.pop_back();
      add_remainder(request, TRY(copy_page(request)), left);
    }
    return Done{};
  }

 private:
  Result<ArchiveRequest::Reply> copy_page(const ArchiveRequest& request) {
    if (const Instant now = Instant::clock::now(); now > renewed_ + kRenewEvery) {
      TRY(line_.call("PUT", path_));
      renewed_ = now;
    }
    const Bytes body = TRY(line_.call("POST", path_ + "/pages", binary::write(request), request.key));
    auto reply = TRY(binary::read<ArchiveRequest::Reply>(body));
    const auto versions = TRY(decode<std::vector<LayerVersion>>(reply.versions));
    if (!versions.empty()) TRY(part_.add(reply.versions));
    progress_.add(std::ranges::count_if(versions, is_live_feature));
    return reply;
  }

  Line line_;
  std::string path_;
  ArchiveRequest blank_;
  PartWriter& part_;
  Progress& progress_;
  Instant renewed_ = Instant::clock::now();
};

Status copy_all(const BackupOptions& options, const ClientOptions& cluster, BackupIndex& index) {
  Progress progress("copied");
  std::atomic<size_t> next = 0;
  index.parts.resize(options.threads);
  TRY(run_in_threads(options.threads, [&](unsigned thread) -> Status {
    PartWriter part = TRY(PartWriter::create(options.folder, thread));
    Copier copier(cluster, index.manifest, part, progress);
    for (size_t cut = next++; cut < index.cuts.size(); cut = next++) {
      const Status copied =
          copier.copy({index.cuts[cut], cut + 1 < index.cuts.size() ? index.cuts[cut + 1] : kEndKey});
      if (!copied) {
        next = index.cuts.size();
        return copied;
      }
    }
    index.parts[thread] = TRY(part.finish());
    return Done{};
  }));
  progress.finish();
  return write_index(options.folder, index);
}

// So that the load spreads from the start. Shards that turn out too small merge again.
Status split_like_the_source(Line& line, std::span<const Key> cuts) {
  while (!cuts.empty()) {
    const std::span<const Key> batch = cuts.first(std::min(cuts.size(), kCutsAtOnce));
    TRY(line.call("POST", "/cluster/splits",
                  fmt::format(R"({{"keys":["{:016x}"]}})", fmt::join(batch, R"(",")"))));
    cuts = cuts.subspan(batch.size());
  }
  return Done{};
}

// Sends ahead the collections that would make the last request too large.
Status finish_restore(Line& line, const std::string& path, Manifest manifest) {
  std::vector<Collection> batch;
  size_t bytes = 0;
  for (Collection& collection : manifest.collections) {
    if (bytes > kCollectionBytesAtOnce) {
      TRY(line.call("POST", path + "/collections", binary::write(std::exchange(batch, {}))));
      bytes = 0;
    }
    bytes += encode(collection).size();
    batch.push_back(std::move(collection));
  }
  manifest.collections = std::move(batch);
  TRY(line.call("POST", path + "/finish", binary::write(manifest)));
  return Done{};
}

Result<Duration> retry_window_of(Line& line) {
  simdjson::dom::parser parser;
  double seconds = 0;
  if (parser.parse(TRY(line.call("GET", "/cluster/settings")))["retrySeconds"].get(seconds) !=
      simdjson::SUCCESS)
    return Error{Errc::invalid, "the cluster's settings have no retrySeconds"};
  return std::chrono::duration_cast<Duration>(seconds * 1s);
}

}  // namespace

Status take_backup(const BackupOptions& options) {
  if (fs::exists(options.folder) && !fs::is_empty(options.folder)) {
    return fail(Errc::exists, "{} is not empty; each backup needs a folder of its own", options.folder);
  }
  Line line(options.cluster);
  std::set<Key> cuts{0};
  const ClusterMap map = TRY(line.map());
  for (const ClusterMap::Shard& shard : map.shards) cuts.insert(shard.keys.begin);
  std::error_code error;
  if (fs::create_directories(options.folder, error)) fs::permissions(options.folder, fs::perms::owner_all);
  if (error) return fail(Errc::io, "cannot create {}: {}", options.folder, error.message());

  BackupIndex index{TRY(binary::read<Manifest>(TRY(line.call("POST", "/cluster/backups")))),
                    {cuts.begin(), cuts.end()}};
  const Status copied = copy_all(options, for_bulk_work(with_every_node(options.cluster, map)), index);
  // If this fails, the pins expire by themselves.
  std::ignore = line.call("DELETE", fmt::format("/cluster/backups/{:016x}", index.manifest.id));
  TRY(copied);
  return verify_backup(options);
}

Status verify_backup(const BackupOptions& options) {
  fmt::print("{}", TRY(audit_backup(options.folder, TRY(read_index(options.folder)))));
  return Done{};
}

Status restore_backup(const BackupOptions& options) {
  const BackupIndex index = TRY(read_index(options.folder));
  fmt::print("{}", TRY(audit_backup(options.folder, index)));
  const std::string path = fmt::format("/cluster/restores/{:016x}", index.manifest.id);
  std::ignore = std::fflush(stdout);
  Line first(options.cluster);
  const ClientOptions cluster = for_bulk_work(with_every_node(options.cluster, TRY(first.map())));
  const Manifest& manifest = index.manifest;
  if (!options.accepts_repeats) {
    const Timestamp now = kNever + std::chrono::system_clock::now().time_since_epoch();
    TRY(check_keys_can_be_honoured(manifest, TRY(retry_window_of(first)), now));
  }
  TRY(first.call("PUT", path,
                 binary::write(Manifest{.id = manifest.id,
                                        .at = manifest.at,
                                        .pins = manifest.pins,
                                        .lead = Duration(raw(manifest.at) - raw(manifest.taken())),
                                        .format = manifest.format})));
  Line line(cluster);
  TRY(split_like_the_source(line, index.cuts));

  Progress progress("restored");
  TRY(run_in_threads(index.parts.size(), [&](unsigned part) {
    Line own(cluster);
    return for_each_page(options.folder, index, part, [&](BytesView page) -> Status {
      const auto versions = TRY(decode<std::vector<LayerVersion>>(page));
      if (versions.empty()) return Done{};
      TRY(own.call("POST", path + "/pages", binary::write(page),
                   Feature(versions.front().feature).id().home));
      progress.add(std::ranges::count_if(versions, is_live_feature));
      return Done{};
    });
  }));
  TRY(finish_restore(line, path, manifest));
  progress.finish();
  return Done{};
}

}  // namespace varde
