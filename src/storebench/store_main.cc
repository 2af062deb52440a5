// Measures one store alone, on one thread and a real disk. Times are CPU time unless they say otherwise.
#include <fcntl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "bench/areas.h"
#include "runtime/posix_disk.h"
#include "store/block_cache.h"
#include "store/store.h"
#include "storebench/inline_env.h"

namespace varde {
namespace {

constexpr Layer kLayer{.collection = 1};
constexpr uint64_t kAmpleCache = uint64_t{16} << 30;
constexpr uint64_t kFlushBytes = 32 << 20;
constexpr int kSearches = 20'000;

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

class Benchmark {
 public:
  Benchmark(const std::filesystem::path& folder, bench::MapSpec spec)
      : folder_(folder), env_(*open_disk(folder)), map_(spec), count_(static_cast<double>(spec.features)) {
    for (uint64_t block = 0; block < map_.blocks(); ++block) {
      for (uint64_t slot = 0; map_.number(block, slot) < spec.features; ++slot) {
        const uint64_t number = map_.number(block, slot);
        const Bytes feature = map_.feature(number, {});
        features_.push_back(with_id(Feature(feature), {Feature(feature).birthplace(), number}, ""));
      }
    }
  }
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
      for (int i = 0; i < kSearches; ++i) {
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
    Random random(3);
    double cold = 0;
    double loaded = 0;
    for (int i = 0; i < kColdSearches; ++i) {
      const auto cache = reopen(kAmpleCache);
      empty_page_cache();
      cold += microseconds([&] { count(bench::any_area(map_, random), kLatest); }, CLOCK_MONOTONIC);
      loaded += static_cast<double>(cache->bytes());
    }
    print("search, from the disk (wall time)", cold / kColdSearches, "us");
    print("  blocks that it loads", loaded / kColdSearches / 1024, "KiB");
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

  uint64_t count(const Box& area, Timestamp at) {
    uint64_t found = 0;
    store_->scan(kLayer, to_grid(area), Lifetimes::visible_at(at), {},
                 [&](const Version&) { return ++found > 0; });
    env_.turn();
    return found;
  }

  // The best of three passes over the same areas.
  void search(std::string_view name, Timestamp at) {
    uint64_t found = 0;
    const auto pass = [&] {
      Random random(1);
      found = 0;
      for (int i = 0; i < kSearches; ++i) found += count(bench::any_area(map_, random), at);
    };
    const double best = std::min({microseconds(pass), microseconds(pass), microseconds(pass)});
    VARDE_CHECK(found == found_.value_or(found));
    found_ = found;
    print(name, best / kSearches, fmt::format("us for {} features", found / kSearches));
  }

  std::filesystem::path folder_;
  InlineEnv env_;
  FilePool files_{env_};
  std::unique_ptr<Store> store_ =
      std::make_unique<Store>(StoreContext{env_, files_, make_block_cache(env_, kAmpleCache)});
  bench::Map map_;
  double count_;
  std::vector<Bytes> features_;
  Timestamp now_ = kNever;
  Retention retention_;
  std::optional<uint64_t> found_;  // Updates change no box, so every pass must find the same.
};

}  // namespace
}  // namespace varde

int main(int argc, char** argv) {
  CLI::App app("Measures one store on a synthetic map.");
  std::string folder;
  varde::bench::MapSpec spec{.features = 1'000'000};
  int rounds = 0;
  app.add_option("folder", folder, "A folder to make for the data files")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--features", spec.features)
      ->check(CLI::Range(varde::bench::kFewestFeatures, varde::bench::kMostFeatures));
  app.add_flag("--heavy", spec.heavy, "Features of 6 KB");
  app.add_option("--updates", rounds, "How often to update every feature, with every version pinned");
  CLI11_PARSE(app, argc, argv);
  {
    varde::Benchmark benchmark(folder, spec);
    benchmark.load();
    benchmark.read();
    if (rounds > 0) benchmark.update(rounds);
    benchmark.split();
  }
  std::filesystem::remove(folder);
}
