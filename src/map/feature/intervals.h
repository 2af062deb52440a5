#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace varde {

// Finds which of many closed intervals meet another. They are sorted by their low ends, and the middle one of
// each stretch knows the highest end in it.
template <class End>
class Intervals {
 public:
  void add(End low, End high, uint32_t owner) {
    entries_.push_back({std::move(low), std::move(high), owner});
  }
  void seal() {  // After the last add().
    std::ranges::stable_sort(entries_, {}, &Entry::low);
    if (!entries_.empty()) mark(0, entries_.size());
  }

  template <class Visit>
  void for_each(const Visit& visit) const {
    for (const Entry& entry : entries_) visit(entry.owner);
  }
  template <class Visit>
  void meeting(const End& low, const End& high, const Visit& visit) const {
    search(0, entries_.size(), low, high, visit);
  }

 private:
  struct Entry {
    End low, high;
    uint32_t owner = 0;
    uint32_t highest = 0;  // An index.
  };

  uint32_t mark(size_t first, size_t end) {
    const auto middle = static_cast<uint32_t>((first + end) / 2);
    const auto lower = [&](uint32_t a, uint32_t b) { return entries_[a].high < entries_[b].high; };
    const uint32_t left = first < middle ? mark(first, middle) : middle;
    const uint32_t right = middle + 1 < end ? mark(middle + 1, end) : middle;
    return entries_[middle].highest = std::max({left, middle, right}, lower);
  }

  template <class Visit>
  void search(size_t first, size_t end, const End& low, const End& high, const Visit& visit) const {
    if (first == end) return;
    const size_t middle = (first + end) / 2;
    const Entry& entry = entries_[middle];
    if (entries_[entry.highest].high < low) return;
    search(first, middle, low, high, visit);
    if (high < entry.low) return;
    if (!(entry.high < low)) visit(entry.owner);
    search(middle + 1, end, low, high, visit);
  }

  std::vector<Entry> entries_;
};

}  // namespace varde
