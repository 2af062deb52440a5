#pragma once

#include <algorithm>

#include "base/env/meter.h"

namespace varde {

// A merge sort that stops whenever the meter is spent.
template <class T>
Task<> sort_in_slices(Meter& meter, std::vector<T>& items) {
  constexpr size_t kRun = 512;
  constexpr Duration kSorted = 40ns, kMerged = 8ns;
  const size_t count = items.size();
  for (size_t first = 0; first < count; first += kRun) {
    if (first > 0) co_await meter.pace();
    const auto run = std::span(items).subspan(first, std::min(kRun, count - first));
    charge(kSorted * run.size());
    std::ranges::sort(run);
  }
  if (count <= kRun) co_return;
  std::vector<T> merged;
  merged.reserve(count);
  for (size_t width = kRun; width < count; width *= 2, items.swap(merged), merged.clear()) {
    for (size_t first = 0; first < count; first += 2 * width) {
      const size_t middle = std::min(count, first + width), end = std::min(count, middle + width);
      for (size_t left = first, right = middle; merged.size() < end;) {
        co_await meter.pace();
        charge(kMerged * kRun);
        for (const size_t stop = std::min(end, merged.size() + kRun); merged.size() < stop;) {
          const bool from_right = left == middle || (right < end && items[right] < items[left]);
          merged.push_back(std::move(items[from_right ? right++ : left++]));
        }
      }
    }
  }
}

}  // namespace varde
