#include "catalog/long_history.h"

#include <algorithm>

namespace varde {
namespace {

constexpr Duration kSkew = 1s;            // Two hosts' wall clocks that agree this well are taken for one.
constexpr Duration kDrift = 250ms;        // An era ends when its lead is wrong by more.
constexpr Duration kHeardWithin = 700ms;  // Hosts learn of a leap at about the same time.
constexpr Duration kOldestLeap = 1min;

constexpr Duration kEdgeOfEra = 2s;  // Commits that follow a leap may have times this far below its era.

bool is_alike(Duration a, Duration b, Duration within) { return std::chrono::abs(a - b) <= within; }

Duration length_of(const ClusterClock::Leap& leap) { return Duration(raw(leap.to) - raw(leap.from)); }

// Nothing has a time within a leap, but other hosts have gone on from both its ends for a moment.
Timestamp start_of_era(const ClusterClock::Leap& leap) {
  return leap.to - std::min(length_of(leap) / 2, kHeardWithin);
}

// Of the first leap that took the lead beyond the last era's.
std::optional<Era> era_of_a_leap(const LongHistory::Clocks& clocks, Era last, Duration lead) {
  for (const ClusterClock::Leap& leap : clocks.leaps) lead -= length_of(leap);
  for (const ClusterClock::Leap& leap : clocks.leaps) {
    if (lead > last.lead + kSkew) break;
    lead += length_of(leap);
    const Timestamp from = start_of_era(leap);
    if (lead > last.lead + kDrift && from > last.from && clocks.at - leap.at < kOldestLeap)
      return Era{from, lead};
  }
  return std::nullopt;
}

}  // namespace

bool Era::fits(Timestamp now, Timestamp wall) const {
  return is_alike(Duration(raw(now) - raw(wall)), lead, 2 * kDrift);
}

Timestamp LongHistory::date_of(Timestamp at) const {
  const auto next = std::ranges::upper_bound(eras, at, {}, &Era::from);
  const Timestamp date = next == eras.begin() ? at : at - std::prev(next)->lead;
  if (next == eras.end() || at + kEdgeOfEra < next->from) return date;
  return std::min(date, next->from + kHeardWithin - next->lead);
}

// Where the lead falls, no era has the dates in between. Either the cluster was stopped, or a slow clock was
// put right: then the fall undoes a rise, and the era before that has the date.
Timestamp LongHistory::time_of(Timestamp date) const {
  std::optional<Timestamp> before_the_fall;
  Duration after_the_fall{}, fall{};
  for (size_t next = eras.size();; --next) {
    const Era era = next > 0 ? eras[next - 1] : Era{};
    const Timestamp at = date + era.lead;
    if (at >= era.from && (next == eras.size() || at < eras[next].from)) {
      if (!before_the_fall || after_the_fall - era.lead < fall) return at;
    } else if (at >= era.from && !before_the_fall) {
      before_the_fall = eras[next].from - 1ns;
      after_the_fall = eras[next].lead;
      fall = era.lead - after_the_fall;
    }
    if (next == 0) return before_the_fall.value_or(at);
  }
}

std::optional<Era> LongHistory::next_era(const Clocks& clocks) const {
  const Era last = last_era();
  const Duration lead(raw(clocks.now) - raw(clocks.wall));
  if (is_alike(lead, last.lead, kDrift)) return std::nullopt;
  if (const std::optional<Era> leapt = era_of_a_leap(clocks, last, lead)) return leapt;
  // Cluster time has run evenly through these eras, and the wall clock is back in step: it was wrong
  // meanwhile.
  for (size_t i = eras.size(); i > 0 && eras[i - 1].from > clocks.leaps.back().to; --i) {
    const Duration before = i > 1 ? eras[i - 2].lead : 0s;
    if (is_alike(lead, before, kDrift)) return Era{eras[i - 1].from, before};
  }
  // After a step of the wall clock, its edge would have commits whose dates are true. A smaller rise may be a
  // leap that this host has followed in steps too short to be listed.
  if (lead > last.lead + 1min) return Era{clocks.now + kEdgeOfEra, lead};
  return Era{clocks.now, lead <= kDrift ? 0s : lead};
}

void LongHistory::begin(Era era, Format format) {
  while (!eras.empty() && eras.back().from >= era.from) eras.pop_back();
  if (eras.size() == (format >= 3 ? kMostEras : kMostErasInFormat2)) eras.erase(eras.begin());
  eras.push_back(era);
}

std::optional<Era> LongHistory::missed_era(std::span<const ClusterClock::Leap> leaps) const {
  for (auto leap = leaps.begin(); leap != leaps.end(); ++leap) {
    const auto next = std::ranges::upper_bound(eras, leap->from, {}, &Era::from);
    const Duration length = length_of(*leap);
    if (next == eras.end() || next->from <= start_of_era(*leap) + kSkew || length <= kDrift) continue;
    const Era before = next == eras.begin() ? Era{} : *std::prev(next);
    // A clock that was behind leaps too, when it catches up. Its leaps then add up to more than the eras have
    // gained.
    Duration gained{};
    for (const ClusterClock::Leap& later : std::span(leap, leaps.end())) gained += length_of(later);
    // So do steps that were too short to be listed, as when it wakes to a queue of old messages.
    gained =
        std::max(gained, Duration(raw(leaps.back().to) - raw(leap->from)) - (leaps.back().at - leap->at));
    if (is_alike(before.lead + gained, last_era().lead, std::min(kSkew, length / 2)) &&
        before.lead + length <= next->lead + kSkew)
      return Era{start_of_era(*leap), before.lead + length};
  }
  return std::nullopt;
}

bool LongHistory::insert(Era missed) {
  const auto next = std::ranges::lower_bound(eras, missed.from, {}, &Era::from);
  const Duration lead_before = next == eras.begin() ? 0s : std::prev(next)->lead;
  if (next == eras.end() || next->from <= missed.from + kSkew || missed.lead <= lead_before + kDrift ||
      missed.lead > next->lead + kSkew)
    return false;
  eras.insert(next, missed);
  if (eras.size() > kMostEras) eras.erase(eras.begin());
  return true;
}

}  // namespace varde
