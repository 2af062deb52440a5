#include "shard/read/stride.h"

#include "map/feature/filter.h"

namespace varde {
namespace {

constexpr size_t kSampled = 16, kLargestSifted = 4096;

}  // namespace

bool Stride::sifts(const Predicate& read) {
  constexpr Duration kCheap = 3us;
  return read.filter() != nullptr && !read.filter()->has_places() && read.filter()->cost() <= kCheap;
}

// Round keys make squares, and a scan skips what is outside those without looking at the rows.
KeyRange Stride::next(Key from, Key end) const {
  return {from, length_ >= end - from ? end : roundest_key(from + length_ / 2, from + length_)};
}

bool Stride::pass(const Env& env, const Predicate& read, KeyRange& keys, Scan scan, Offer take) {
  const KeyRange stretch = keys;
  const Duration began = effort.total, until = began + 2 * env.slice();
  const Filter* filter = sifts(read) ? read.filter() : nullptr;
  if (filter != nullptr && !screen_) screen_.emplace(*filter);
  const auto may_match = [&](const Version& row) {
    const size_t size = row.feature.bytes().size();
    if (filter == nullptr || size > kLargestSifted || row.feature.is_stub()) return true;
    charge(filter->cost() + (size > kLargestSifted / 8 ? filter->cost_of_size(row.feature) : 0ns));
    return !screen_->rules_out(row.feature, row.dictionary) && filter->accepts(row.feature, row.dictionary);
  };
  std::vector<Key> sample;
  size_t rows = 0;
  scan(keys, [&](const Version& row, size_t tag) {
    if (effort.total > until) keys.end = 0;
    if (keys.end == 0) return;
    const bool is_sampled = rows++ % kSampled == 0, is_wanted = may_match(row);
    if (!is_sampled && !is_wanted) return;
    const std::optional<Key> key = row.feature.first_key_in(read.area());
    if (!key || !keys.contains(*key)) {
      passed_over += is_wanted ? 1 : kSampled;
      return;
    }
    if (is_sampled) sample.push_back(*key);
    if (is_wanted) take(row, tag);
  });
  took_ = effort.total - began;
  last_rows_ = rows;
  met += rows;
  last_length_ = stretch.end - stretch.begin;
  if (keys.end != 0) return true;
  // A scan favours low keys, so about half of what it had time for lies below their median.
  std::ranges::sort(sample);
  length_ = std::clamp<Key>(sample.empty() ? 0 : sample[sample.size() / 2] - stretch.begin, 1,
                            (last_length_ + 1) / 2);
  ++failures_;
  return false;
}

// What a pass costs without rows is no reason to keep it short.
void Stride::succeed(const Env& env) {
  if (took_ > env.slice() && last_rows_ > 1) {
    length_ = (last_length_ + 1) / 2;
  } else if (took_ < env.slice() / 4 || last_rows_ <= 1) {
    const Key growth = last_rows_ == 0 ? 8 : 2;
    length_ = std::min(length_, kEndKey / growth) * growth;
  }
  failures_ = 0;
}

}  // namespace varde
