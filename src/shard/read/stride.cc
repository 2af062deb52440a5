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
  const Duration longest = 2 * env.slice();
  const Filter* filter = sifts(read) ? read.filter() : nullptr;
  const auto may_match = [&](const Version& row) {
    const size_t size = row.feature.bytes().size();
    if (filter == nullptr || size > kLargestSifted || row.feature.is_stub()) return true;
    charge(filter->cost() + (size > kLargestSifted / 8 ? filter->cost_of_size(row.feature) : 0ns));
    return filter->accepts(row.feature, row.dictionary);
  };
  std::vector<Key> sample;
  size_t rows = 0;
  const auto examine = [&](const Version& row, size_t tag) {
    const bool is_sampled = rows++ % kSampled == 0, is_wanted = may_match(row);
    if (!is_sampled && !is_wanted) return;
    const std::optional<Key> key = row.feature.first_key_in(read.area());
    if (!key || !keys.contains(*key)) {
      passed_over += is_wanted ? 1 : kSampled;
      return;
    }
    if (is_sampled) sample.push_back(*key);
    if (is_wanted) take(row, tag);
  };
  // Only the rows count, since a shorter stretch would not make the rest cheaper.
  took_ = 0ns;
  scan(keys, [&](const Version& row, size_t tag) {
    if (took_ > longest) keys.end = 0;
    if (keys.end == 0) return;
    const Duration before = effort.total;
    examine(row, tag);
    took_ += kVisit + effort.total - before;
  });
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

void Stride::succeed(const Env& env) {
  if (took_ > env.slice()) {
    length_ = (last_length_ + 1) / 2;
  } else if (took_ < env.slice() / 4) {
    const Key growth = took_ < env.slice() / 32 ? 8 : 2;
    length_ = std::min(length_, kEndKey / growth) * growth;
  }
  failures_ = 0;
}

}  // namespace varde
