#include "shard/reshape/demand.h"

#include <span>

namespace varde {
namespace {

constexpr size_t kSamples = 256;
constexpr Duration kGlimpse = 250ms, kShortMemory = 1s, kLongMemory = 8s;
constexpr Duration kBacklogTime = 4s;
// Searches cross the borders of a small shard so often that cutting it adds much of the work that it spreads.
constexpr uint64_t kSmallShard = 16'000;
constexpr double kHotLoadIfSmall = 0.4;
constexpr double kLeastSwampingEstimate = 0.01;

std::vector<Feature> residents(const std::vector<Feature>& rows, KeyRange keys) {
  std::vector<Feature> staying;
  std::ranges::copy_if(rows, std::back_inserter(staying), [&](Feature row) { return row.resides_in(keys); });
  return staying;
}

struct Cutter {
  bool by_rows = false;
  size_t fewest_samples = 0;
  std::vector<Key> cuts;

  void cut(KeyRange keys, std::span<const Key> marks, const std::vector<Feature>& rows, size_t pieces) {
    if (pieces < 2 || marks.empty() || rows.size() <= fewest_samples) return;
    // Where many marks coincide, widen the band around the median until it spans two different keys.
    for (const size_t percent : {40, 25, 10}) {
      const size_t skipped = (marks.size() - 1) * percent / 100;
      const Key low = marks[skipped];
      const Key high = marks[marks.size() - 1 - skipped];
      if (low == high) continue;
      const Key at = roundest_key(low, high);
      const std::vector<Feature> lower = residents(rows, {keys.begin, at});
      const std::vector<Feature> upper = residents(rows, {at, keys.end});
      const bool few_shared = 2 * (lower.size() + upper.size()) <= 3 * rows.size();
      if (!few_shared || (by_rows && std::max(lower.size(), upper.size()) == rows.size())) continue;
      const auto below = static_cast<size_t>(std::ranges::lower_bound(marks, at) - marks.begin());
      cut({at, keys.end}, marks.subspan(below), upper, pieces / 2);
      cuts.push_back(at);
      cut({keys.begin, at}, marks.first(below), lower, pieces / 2);
      return;
    }
  }
};

}  // namespace

double steadied(double average, double sample, Duration elapsed, Duration age) {
  const auto [low, high] = std::minmax(average, sample);
  const Duration memory = high > 3 * low ? kGlimpse : high > 1.5 * low ? kShortMemory : kLongMemory;
  // A new leader has no past to weigh, but a glimpse is not enough either.
  return average + (sample - average) * (elapsed * 1.0 / std::max(elapsed + std::min(age, memory), kGlimpse));
}

HostLoad LoadShares::follow(double busy, double counted, double estimate, Duration elapsed,
                            ClusterLoad cluster) {
  constexpr double kMostBlame = 1.5;
  const bool saturated = busy > kSaturatedHost;
  busy_ = saturated ? busy : steadied(std::min(busy_, kSaturatedHost), busy, elapsed);
  estimate_ = estimate;
  HostLoad host{.estimate = estimate};
  if (estimate > 0)
    host.scale = std::clamp(busy_ / estimate, 1.0, kMostBlame * std::max(1.0, cluster.usual_scale));
  other_ += (busy - counted * host.scale - other_) * (elapsed * 1.0 / (elapsed + kShortMemory));
  host.swamped = saturated && estimate * host.scale > kSaturatedHost && cluster.mean < kSaturatedHost * 3 / 4;
  return host;
}

void Demand::note(Key key, Duration work) {
  work_ += work;
  if (keys_.size() < kSamples) {
    keys_.push_back(key);
  } else {
    keys_[noted_++ % kSamples] = key;
  }
}

void Demand::note_commit(Key key, size_t writes) {
  const Duration work = 80us + Duration(5us) * std::min<size_t>(writes, 100);
  commit_work_ += work;
  note(key, work);
}

Duration Demand::tick(Instant now) {
  const Duration elapsed = now - counted_from_;
  if (elapsed <= 0ns) return {};
  load_ = steadied(load_, work_ * 1.0 / elapsed, elapsed, age_);
  commit_load_ = steadied(commit_load_, std::exchange(commit_work_, {}) * 1.0 / elapsed, elapsed, age_);
  age_ += elapsed;
  counted_from_ = now;
  return std::exchange(work_, {});
}

// Behind a saturated host there may be many cores' worth of demand, and halving would take long to find out.
// A shard that has just been cut or moved is more likely working off the backlog.
size_t Demand::pieces(uint64_t rows) const {
  if (host_.alone || keys_.size() < kSamples / 4) return 1;
  if (host_.swamped && age_ > kBacklogTime && load_ > std::max(host_.estimate / 3, kLeastSwampingEstimate)) {
    return load_ > host_.estimate * 2 / 3 ? 16 : 8;
  }
  const double hot = rows < kSmallShard ? kHotLoadIfSmall : kHotLoad;
  return load() > 2 * hot ? 4 : load() > hot ? 2 : 1;
}

std::vector<Key> choose_cuts(const Store& store, KeyRange keys, std::vector<Key> marks, size_t pieces,
                             uint64_t fewest_rows) {
  std::vector<Feature> rows;
  store.sample(kSamples, [&](Feature row) { rows.push_back(row); });
  Cutter cutter{.by_rows = marks.empty(),
                .fewest_samples = fewest_rows * rows.size() / std::max<uint64_t>(store.stats().rows, 1)};
  if (cutter.by_rows) {
    for (const Feature row : rows) {
      const Key home = row.id().home;
      const Key first = next_key_in(row.box(), keys.begin).value_or(kEndKey);
      marks.push_back((keys.contains(home) && keys.begin >= kOffMap) || !keys.contains(first) ? home : first);
    }
  }
  std::erase_if(marks, [&](Key key) { return !keys.contains(key); });
  std::ranges::sort(marks);
  cutter.cut(keys, marks, rows, pieces);
  return cutter.cuts;
}

}  // namespace varde
