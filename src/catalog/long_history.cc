#include "catalog/long_history.h"

#include <algorithm>
#include <ranges>

namespace varde {
namespace {

constexpr Duration kSkew = 1s;  // Clocks that agree this well are taken for one.
constexpr Duration kNoticedWithin = 3s;

}  // namespace

Timestamp LongHistory::date_of(Timestamp at) const {
  const auto next = std::ranges::upper_bound(eras, at, {}, &Era::from);
  return next == eras.begin() ? at : at - std::prev(next)->lead;
}

Timestamp LongHistory::time_of(Timestamp date) const {
  Timestamp last = kLatest;
  for (const Era& era : std::views::reverse(eras)) {
    if (date + era.lead >= era.from) return std::min(date + era.lead, last);
    last = era.from - 1ns;
  }
  return std::min(date, last);
}

std::optional<Era> LongHistory::next_era(Timestamp now, Timestamp wall) const {
  const Duration lead(raw(now) - raw(wall)), rise = lead - (eras.empty() ? 0s : eras.back().lead);
  if (std::chrono::abs(rise) <= kSkew) return std::nullopt;
  // Commits have come since a leap, and nothing has a time within it.
  return Era{now - std::clamp(rise, Duration(0s), kNoticedWithin), lead <= kSkew ? 0s : lead};
}

void LongHistory::begin(Era era) {
  while (!eras.empty() && eras.back().from >= era.from) eras.pop_back();
  if (eras.size() == kMostEras) eras.erase(eras.begin());
  eras.push_back(era);
}

}  // namespace varde
