#include "catalog/state/long_history.h"

#include <algorithm>

namespace varde {
namespace {

constexpr Duration kHeardWithin = 700ms;  // Hosts learn of a leap at about the same time.
constexpr Duration kEdgeOfEra = 2s;       // Commits that follow a leap may have times this far below its era.
constexpr Duration kSameMoment = 1s;

Error unwatched() {
  return {Errc::invalid, "time leapt around that date, while the catalogue was down: use a timestamp"};
}

// The times from there to the next era were leapt over, or nobody was watching.
Timestamp end_of(const Era& era, const Era& next) {
  return next.after != kNever ? next.after : next.from - std::max<Duration>(next.lead - era.lead, 0s);
}

// For a date that no era was seen to run through, as in a stop. Where the lead falls, either the cluster was
// stopped, or in format 3 a slow clock was put right: then the fall undoes a rise, and the era before that
// has the date.
Timestamp time_between(const std::vector<Era>& eras, Timestamp date) {
  std::optional<Timestamp> before_the_fall;
  Duration after_the_fall{}, fall{};
  for (size_t next = eras.size();; --next) {
    const Era era = next > 0 ? eras[next - 1] : Era{};
    const Timestamp at = date + era.lead;
    if (at >= era.from && (next == eras.size() || at < eras[next].from)) {
      if (!before_the_fall || after_the_fall - era.lead < fall) return at;
    } else if (at >= era.from && !before_the_fall) {
      before_the_fall = eras[next].from - 1ns;
      if (eras[next].after != kNever) return *before_the_fall;
      after_the_fall = eras[next].lead;
      fall = era.lead - after_the_fall;
    }
    if (next == 0) return before_the_fall.value_or(at);
  }
}

}  // namespace

Timestamp LongHistory::date_of(Timestamp at) const {
  const auto next = std::ranges::upper_bound(eras, at, {}, &Era::from);
  const Timestamp date = next == eras.begin() ? at : at - std::prev(next)->lead;
  if (next == eras.end() || at <= (next->after != kNever ? next->after : next->from - kEdgeOfEra))
    return date;
  return std::min(date, next->from + kHeardWithin - next->lead);
}

bool LongHistory::is_misdated(Timestamp date) const {
  const auto next = misdated.upper_bound(date);
  return next != misdated.begin() && date <= std::prev(next)->second;
}

void LongHistory::note_misdated(Timestamp first, Timestamp last) {
  std::erase_if(misdated, [&](const auto& span) {
    if (span.second < first || last < span.first) return false;
    first = std::min(first, span.first);
    last = std::max(last, span.second);
    return true;
  });
  misdated.emplace(first, last);
  if (misdated.size() > kMostEras) misdated.erase(misdated.begin());
}

Result<Timestamp> LongHistory::time_of(Timestamp date, Timestamp now) const {
  if (is_misdated(date))
    return Error{Errc::invalid, "around that date, some nodes ran apart with wrong clocks: use a timestamp"};
  std::optional<Timestamp> seen, nearly;
  Duration run_since{};  // Without what was leapt over.
  for (size_t next = 0; next <= eras.size(); ++next) {
    const Era era = next > 0 ? eras[next - 1] : Era{};
    const Timestamp at = date + era.lead;
    const Timestamp end = std::max(era.from, next < eras.size() ? end_of(era, eras[next]) : now);
    if (at < era.from || at >= end) {
      // Clocks are set back a moment before that is noticed.
      if (era.after == era.from && at < era.from && at + kEdgeOfEra >= era.from) nearly = era.from;
      run_since += Duration(raw(end) - raw(era.from));
    } else if (era.lead == (next > 1 ? eras[next - 2].lead : 0s) + 1ns) {
      return unwatched();  // As catalog/leader/controller.cc marks it in format 3.
    } else if (seen && at + run_since > era.from + kSameMoment) {
      return fail(Errc::invalid,
                  "the clocks were set back, and showed that date twice: use timestamp {:016x} or {:016x}",
                  raw(*seen), raw(at));
    } else {
      seen = at;
      run_since = Duration(raw(end) - raw(at));
    }
  }
  if (seen || nearly) return seen ? *seen : *nearly;
  const Timestamp at = time_between(eras, date);
  const auto next = std::ranges::upper_bound(eras, at, {}, &Era::from);
  if (next == eras.end() || next->after == kNever || date + next->lead <= at + kSameMoment) return at;
  return unwatched();
}

std::optional<Era> LongHistory::next_era(ClusterClock& clock, Timestamp watched) const {
  const std::optional<Duration> measured = clock.lead();
  if (!measured) return std::nullopt;
  const Era last = last_era();
  const Duration lead = last.fits(*measured) ? last.lead : std::max<Duration>(*measured, 0s);
  const ClusterClock::Leap leap = clock.last_leap();
  // If the lead has risen by more than this leap, there may have been others.
  const bool explains = leap.from + (lead - last.lead) <= leap.to + kSameMoment || leap.at_start;
  const Timestamp after = std::max({explains ? leap.from : kNever, watched, last.from});
  if (watched != kNever && leap.to > std::max(after, leap.from) + kEdgeOfEra)
    return Era{leap.to - kHeardWithin, lead, after};
  if (lead == last.lead) return std::nullopt;
  const Timestamp now = clock.now();
  return Era{now, lead, now};
}

void LongHistory::begin(Era era, Format format) {
  while (!eras.empty() && eras.back().from >= era.from) eras.pop_back();
  if (eras.size() == (format >= 3 ? kMostEras : kMostErasInFormat2)) eras.erase(eras.begin());
  eras.push_back(era);
}

bool LongHistory::insert(Era missed) {
  constexpr Duration kSkew = 1s, kDrift = 250ms;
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
