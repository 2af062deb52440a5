// Measures one store alone, on one thread and a real disk. Times are CPU time unless they say otherwise.
#include <fcntl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "bench/areas.h"
#include "map/feature/compact_rows.h"
#include "map/feature/geojson.h"
#include "runtime/disk/posix_disk.h"
#include "runtime/inline_env.h"
#include "store/cache/block_cache.h"
#include "store/store.h"

namespace varde {
namespace {

constexpr Layer kLayer{.collection = 1};
constexpr uint64_t kAmpleCache = uint64_t{16} << 30;
constexpr uint64_t kFlushBytes = 32 << 20;
constexpr size_t kSearches = 20'000;

template <class Action>
double microseconds(Action action, clockid_t clock = CLOCK_THREAD_CPUTIME_ID) {
  const auto read = [&] {
    timespec time{};
    clock_gettime(clock, &time);
    return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
  };
  const double start = read();
  action();
  return read() - start;
}

void print(std::string_view what, double value, std::string_view unit) {
  fmt::print("{:<44}{:>10.2f} {}\n", what, value, unit);
}

// Features with their ids, and boxes around about 100 of them.
struct Data {
  std::vector<Bytes> features;
  std::vector<Box> areas;

  void add(Feature feature) {
    features.push_back(with_id(feature, {feature.birthplace(), Random(features.size()).next()}, ""));
  }

  static Data generate(bench::MapSpec spec) {
    Data data;
    const bench::Map map(spec);
    for (uint64_t block = 0; block < map.blocks(); ++block) {
      for (uint64_t slot = 0; map.number(block, slot) < spec.features; ++slot)
        data.add(Feature(map.feature(map.number(block, slot), {})));
    }
    Random random(1);
    while (data.areas.size() < kSearches) data.areas.push_back(bench::any_area(map, random));
    return data;
  }

  static Data read(const std::string& path) {
    constexpr size_t kAreas = 2000, kAround = 80;
    Data data;
    std::ifstream file(path);
    for (std::string line; std::getline(file, line);) {
      const Result<Bytes> feature = parse_feature(line);
      if (feature && Feature(*feature).has_geometry()) data.add(Feature(*feature));
    }
    VARDE_CHECK(data.features.size() > kAround);
    std::vector<Box> boxes;
    for (const Bytes& feature : data.features) boxes.push_back(from_grid(box_of(Feature(feature).id().home)));
    for (Random random(1); data.areas.size() < kAreas;) {
      const Box centre = boxes[random.below(boxes.size())];
      const auto distance = [&](const Box& box) {
        return std::max(std::abs(box.min_x - centre.min_x), std::abs(box.min_y - centre.min_y));
      };
      std::ranges::nth_element(boxes, boxes.begin() + kAround, {}, distance);
      data.areas.push_back(centre.grown(distance(boxes[kAround])));
    }
    return data;
  }
};

class Benchmark {
 public:
  Benchmark(const std::filesystem::path& folder, Data data)
      : folder_(folder),
        env_(*open_disk(folder)),
        features_(std::move(data.features)),
        areas_(std::move(data.areas)) {}
  ~Benchmark() {
    store_.reset();
    env_.turn();
  }

  void load() {
    write_all("insert", &Store::insert);
    double bytes = 0;
    for (const Bytes& feature : features_) bytes += static_cast<double>(feature.size());
    print("encoded feature", bytes / count_, "bytes");
    print("on disk", static_cast<double>(store_->stats().live_bytes) / count_, "bytes a feature");
  }

  void read() {
    search("search, cached", kLatest);
    const auto find = [&] {
      Random random(2);
      for (size_t i = 0; i < kSearches; ++i) {
        VARDE_CHECK(store_->find(kLayer, Feature(features_[random.below(features_.size())]).id()));
        env_.turn();
      }
    };
    find();
    print("find, cached", microseconds(find) / kSearches, "us");
    reopen(1 << 20);
    search("search, from the page cache", kLatest);
    print("find, from the page cache", microseconds(find) / kSearches, "us");

    constexpr int kColdSearches = 200;
    double cold = 0;
    double loaded = 0;
    for (int i = 0; i < kColdSearches; ++i) {
      const auto cache = reopen(kAmpleCache);
      empty_page_cache();
      cold += microseconds([&] { page(areas_[i], kLatest, Form::coded); }, CLOCK_MONOTONIC);
      loaded += static_cast<double>(cache->bytes());
    }
    print("search, from the disk (wall time)", cold / kColdSearches, "us");
    print("  blocks that it loads", loaded / kColdSearches / 1024, "KiB");
  }

  // Scattered edits with checkpoints between them, and then searches until those have had their effect.
  void edit(size_t edits) {
    constexpr size_t kEditsPerCheckpoint = 7000;
    reopen(kAmpleCache);
    search("search before the edits", kLatest);
    Random random(4);
    for (size_t done = 1; done <= edits; ++done) {
      store_->put(kLayer, Feature(features_[random.below(features_.size())]), now_ = now_ + 1ms);
      if (done % kEditsPerCheckpoint != 0) continue;
      checkpoint();
      maintain();
    }
    for (size_t round = 0; round < 6; ++round) {
      search(fmt::format("search after the edits and {} searches", round * 6 * areas_.size()), kLatest);
      maintain();
      if (store_->wants_checkpoint()) checkpoint();
    }
  }

  // Every version is pinned.
  void update(int rounds) {
    const Timestamp snapshot = now_;
    for (int round = 0; round < rounds; ++round) {
      retention_.pins.push_back({now_, kEverywhere});
      write_all(round + 1 == rounds ? "update" : "", &Store::put);
    }
    search("search after the updates, cached", kLatest);
    search("search of the snapshot, cached", snapshot);
    reopen(1 << 20);
    search("search after the updates, page cache", kLatest);
    search("search of the snapshot, page cache", snapshot);
  }

  void split() {
    reopen(kAmpleCache);
    const Key cut = Feature(features_[features_.size() / 2]).id().home;
    print("split, from the page cache", microseconds([&] { store_->split({0, cut}, {cut, kEndKey}); }) / 1e3,
          "ms");
  }

 private:
  void write_all(std::string_view name, void (Store::*write)(Layer, Feature, Timestamp)) {
    double writing = 0;
    double flushing = 0;
    double merging = 0;
    for (auto next = features_.begin(); next != features_.end();) {
      now_ = now_ + 1s;
      writing += microseconds([&] {
        for (uint64_t bytes = 0; bytes < kFlushBytes && next != features_.end(); bytes += next++->size()) {
          (*store_.*write)(kLayer, Feature(*next), now_);
        }
      });
      flushing += microseconds([&] { checkpoint(); });
      merging += microseconds([&] { maintain(); });
    }
    if (name.empty()) return;
    print(fmt::format("{}, on the loop", name), writing / count_, "us a row");
    print("  flushing", flushing / count_, "us a row");
    print("  merging", merging / count_, "us a row");
    print("  files", static_cast<double>(checkpoint().files.size()), "");
  }

  void maintain() {
    retention_.horizon = now_;
    for (int i = 0; i < 4; ++i) {
      env_.skip(1min);
      store_->maintain([&] { return retention_; });
      env_.turn();
    }
  }

  Checkpoint checkpoint() {
    Checkpoint saved;
    Scope scope;
    scope.spawn([](Store& store, Checkpoint& into) -> Task<> { into = *co_await store.checkpoint(); }(*store_,
                                                                                                      saved));
    env_.turn();
    return saved;
  }

  std::shared_ptr<BlockCache> reopen(uint64_t cache_bytes) {
    auto cache = make_block_cache(env_, cache_bytes);
    store_ = *Store::restore({env_, files_, cache}, checkpoint());
    return cache;
  }

  void empty_page_cache() const {
    for (const auto& entry : std::filesystem::directory_iterator(folder_)) {
      const int fd = open(entry.path().c_str(), O_RDONLY | O_CLOEXEC);
      posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED);
      close(fd);
    }
  }

  // The rows of a reply, by boxes alone. Returns how many there are.
  uint64_t page(const Box& area, Timestamp at, Form form) {
    hits_.clear();
    size_t bytes = 0;
    const auto note = [&](const VersionBatch& found) {
      for (const Version& version : found.versions) bytes += kRowHeaderBytes + version.feature.bytes().size();
      hits_.insert(hits_.end(), found.versions.begin(), found.versions.end());
      return true;
    };
    store_->scan_in_batches(kLayer, to_grid(area), Lifetimes::visible_at(at), {}, VersionBatch::kMost, note,
                            form);
    Bytes rows;
    if (form == Form::coded) {
      CompactWriter(rows, bytes).add(hits_);
    } else {
      rows.resize(bytes);
      for (char* out = rows.data(); const Version& hit : hits_) out = write_row(out, hit.feature, hit.begin);
    }
    sent_ += rows.size();
    env_.turn();
    return hits_.size();
  }

  // The best of three passes over the same areas.
  void search(std::string_view name, Timestamp at) {
    for (const Form form : {Form::coded, Form::plain}) {
      uint64_t found = 0;
      const auto pass = [&] {
        found = sent_ = 0;
        for (const Box& area : areas_) found += page(area, at, form);
      };
      const double best = std::min({microseconds(pass), microseconds(pass), microseconds(pass)});
      VARDE_CHECK(found == found_.value_or(found));
      found_ = found;
      print(form == Form::coded ? name : "  with plain rows", best / static_cast<double>(areas_.size()),
            fmt::format("us for {} features in {} bytes", found / areas_.size(), sent_ / areas_.size()));
    }
  }

  std::filesystem::path folder_;
  InlineEnv env_;
  FilePool files_{env_};
  std::unique_ptr<Store> store_ =
      std::make_unique<Store>(StoreContext{env_, files_, make_block_cache(env_, kAmpleCache)});
  std::vector<Bytes> features_;
  std::vector<Box> areas_;
  double count_ = static_cast<double>(features_.size());
  std::vector<Version> hits_;
  uint64_t sent_ = 0;
  Timestamp now_ = kNever;
  Retention retention_;
  std::optional<uint64_t> found_;  // Updates change no box, so every pass must find the same.
};

}  // namespace
}  // namespace varde

int main(int argc, char** argv) {
  CLI::App app("Measures one store.");
  std::string folder, file;
  varde::bench::MapSpec spec{.features = 1'000'000};
  int rounds = 0;
  app.add_option("folder", folder, "A folder to make for the data files")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--features", spec.features)
      ->check(CLI::Range(varde::bench::kFewestFeatures, varde::bench::kMostFeatures));
  app.add_option("--file", file, "A real map instead, with one GeoJSON feature a line")
      ->check(CLI::ExistingFile);
  app.add_flag("--heavy", spec.heavy, "Features of 6 KB");
  app.add_option("--updates", rounds, "How often to update every feature, with every version pinned");
  size_t edits = 0;
  app.add_option("--edits", edits, "How many single features to update");
  CLI11_PARSE(app, argc, argv);
  {
    varde::Benchmark benchmark(folder, file.empty() ? varde::Data::generate(spec) : varde::Data::read(file));
    benchmark.load();
    benchmark.read();
    if (edits > 0) benchmark.edit(edits);
    if (rounds > 0) benchmark.update(rounds);
    benchmark.split();
  }
  std::filesystem::remove(folder);
}
