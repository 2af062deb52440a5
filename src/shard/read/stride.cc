#include "shard/read/stride.h"

#include "map/feature/filter.h"
#include "store/index/hits.h"

namespace varde {
namespace {

constexpr size_t kSampled = 16, kLargestSifted = 4096, kLargestScreened = 16 << 10;

Duration effort_on_rows() { return effort.total - storage::effort_of_probes; }

}  // namespace

bool Stride::sifts(const Predicate& read) {
  constexpr Duration kCheap = 3us;
  return read.filter() != nullptr && !read.filter()->has_places() && read.filter()->cost() <= kCheap;
}

// Round keys make squares, and a scan skips what is outside those without looking at the rows.
KeyRange Stride::next(Key from, Key end) const {
  return {from, length_ >= end - from ? end : roundest_key(from + length_ / 2, from + length_)};
}

bool Stride::may_match(const Filter& filter, const Version& row) {
  const size_t size = row.feature.bytes().size();
  if (size > kLargestScreened || row.feature.is_stub()) return true;
  if (screen_->rules_out(row.feature, row.dictionary)) return false;
  if (size > kLargestSifted) return true;
  charge(filter.cost() + (size > kLargestSifted / 8 ? filter.cost_of_size(row.feature) : 0ns));
  return filter.accepts(row.feature, row.dictionary);
}

// Rows that are sifted are taken only at the end, so a stretch that turns out too long can be cut short.
bool Stride::pass(const Env& env, const Predicate& read, KeyRange& keys, Scan scan, Offer take) {
  const Key begin = keys.begin;
  const Duration began = effort_on_rows(), until = began + (sifts(read) ? 3 : 2) * env.slice();
  const Filter* filter = sifts(read) ? read.filter() : nullptr;
  if (filter != nullptr && !screen_) screen_.emplace(*filter);
  if (screen_) screen_->forget_dictionary();
  std::vector<Key> sample;
  std::vector<std::tuple<Version, size_t, Key>> sifted;
  Duration cut_at = filter != nullptr ? began + env.slice() * 3 / 4 : until;
  last_length_ = keys.end - begin;
  last_rows_ = 0;
  // A scan favours low keys, so it has met most of the rows below those of its sample.
  const auto cut_short = [&] {
    cut_at = effort_on_rows() + env.slice() / 2;
    std::erase_if(sample, [&](Key key) { return key >= keys.end; });
    std::ranges::sort(sample);
    if (sample.size() < kSampled) return;
    const Key low = sample[sample.size() * 5 / 8], high = sample[sample.size() * 7 / 8];
    if (low == high) return;
    keys.end = roundest_key(low, high);
    length_ = last_length_ = keys.end - sample.front();
  };
  scan(keys, [&](const Version& row, size_t tag) {
    if (effort_on_rows() > until) keys.end = 0;
    if (keys.end == 0) return;
    if (effort_on_rows() > cut_at) cut_short();
    const bool is_sampled = last_rows_++ % kSampled == 0;
    const bool is_wanted = filter == nullptr || may_match(*filter, row);
    if (!is_sampled && !is_wanted) return;
    const std::optional<Key> key = row.feature.first_key_in(read.area());
    if (!key || !keys.contains(*key)) {
      // A sample stands for the rows after it, whether or not it matches.
      passed_over += filter == nullptr ? 1 : is_sampled ? kSampled : 0;
      return;
    }
    if (is_sampled) sample.push_back(*key);
    if (filter == nullptr) return take(row, tag);
    if (!is_wanted) return;
    sifted.emplace_back(row, tag, *key);
    cut_at -= read.cost();
  });
  for (const auto& [row, tag, key] : sifted) {
    if (effort_on_rows() > until + env.slice()) keys.end = 0;
    if (keys.contains(key)) take(row, tag);
  }
  took_ = effort_on_rows() - began;
  met += last_rows_;
  if (keys.end != 0) return true;
  std::ranges::sort(sample);
  length_ = std::clamp<Key>(sample.empty() ? 0 : sample[sample.size() / 2] - begin, 1,
                            last_length_ - last_length_ / 2);
  ++failures_;
  return false;
}

// What a pass costs without rows is no reason to keep it short.
void Stride::succeed(const Env& env) {
  if (took_ > env.slice() && last_rows_ > 1) {
    length_ = last_length_ - last_length_ / 2;
  } else if (took_ < env.slice() / 4 || last_rows_ <= 1) {
    const Key growth = last_rows_ == 0 ? 8 : 2;
    length_ = std::min(length_, kEndKey / growth) * growth;
  }
  failures_ = 0;
}

}  // namespace varde
