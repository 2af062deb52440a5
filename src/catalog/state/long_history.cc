#include "catalog/state/long_history.h"

#include <algorithm>

#include "catalog/state/known_dates.h"

namespace varde {
namespace {

constexpr Duration kHeardWithin = 700ms;  // Hosts learn of a leap at about the same time.
constexpr Duration kEdgeOfEra = 2s;       // Commits that follow a leap may have times this far below its era.
constexpr Duration kSameMoment = 1s;
constexpr Format kUndoingFormat = 5;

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

// As catalog/leader/controller.cc marks it in format 3.
bool is_unwatched(const std::vector<Era>& eras, size_t index) {
  return eras[index].lead == (index > 0 ? eras[index - 1].lead : 0s) + 1ns;
}

bool is_alike(Duration a, Duration b, Duration within) { return std::chrono::abs(a - b) <= within; }

// Wall clocks that were set back, and have returned to where they had been for longer, were slow meanwhile.
// The era that they began is then replaced by one with the lead from before.
std::optional<Era> take_back(const std::vector<Era>& eras, ClusterClock& clock, Duration measured) {
  constexpr Duration kSameLead = 250ms;
  constexpr Duration kLongestSpell = 1min;  // Bounds what is misdated if the clocks were rather fast twice.
  if (eras.empty()) return std::nullopt;
  const Era last = eras.back(), before = eras.size() > 1 ? eras[eras.size() - 2] : Era{};
  const Duration step = last.lead - before.lead;
  if (step <= kSameMoment || (last.after != last.from && last.after != kNever)) return std::nullopt;
  // In format 3 cluster time runs on evenly. Later it keeps its lead, and so leaps with the wall clocks.
  Timestamp returned_at = clock.now();
  if (clock.last_leap().to >= last.from) {
    const std::vector<ClusterClock::Rise> rises = clock.rises();
    if (last.after == kNever || rises.empty() || rises.back().from < last.from || !last.fits(measured))
      return std::nullopt;
    returned_at = rises.back().from;
    measured = rises.back().lead_before;
  }
  if (!is_alike(measured, before.lead, kSameLead) || returned_at < last.from ||
      returned_at > last.from + kLongestSpell ||
      raw(returned_at) - raw(last.from) > raw(last.from) - raw(before.from))
    return std::nullopt;
  // If the step back undid a step forward, the clocks were rather fast twice.
  if (eras.size() > 1) {
    const Era earlier = eras.size() > 2 ? eras[eras.size() - 3] : Era{};
    const Duration skipped(raw(before.from - before.lead) - raw(end_of(earlier, before) - earlier.lead));
    if (is_alike(skipped, step, kEdgeOfEra)) return std::nullopt;
  }
  return Era{last.from, before.lead, last.after};
}

// Clocks that are set back again by what they seemed to have mended were rather fast twice. Commits under
// right clocks must keep their dates, so the era that take_back() replaced gets its lead again.
void undo_take_back(std::vector<Era>& eras, const Era& next) {
  if (eras.empty() || next.after == kNever) return;
  const Duration lead = eras.back().lead, step = next.lead - lead;
  if (step <= kSameMoment) return;
  size_t index = eras.size() - 1;
  while (index > 0 && is_alike(eras[index].lead, lead, kSameMoment)) --index;
  Era& spell = eras[index];
  const bool was_taken_back =
      spell.after == spell.from && spell.lead == (index > 0 ? eras[index - 1].lead : 0s);
  if (was_taken_back && index + 1 < eras.size() && is_alike(lead - spell.lead, step, kSameMoment))
    spell.lead = eras[index + 1].lead;
}

// The first leap since the last era began that took the lead further from it than a failover does.
std::optional<ClusterClock::Rise> first_rise(const ClusterClock& clock, const Era& last, Timestamp watched) {
  constexpr Duration kLeastRise = ClusterClock::kLargestDebt + 100ms;
  for (const ClusterClock::Rise& rise : clock.rises()) {
    if (rise.from < watched && watched <= rise.to) break;  // Others ran through what this host leapt over.
    if (rise.from >= last.from && last.fits(rise.lead_before) && rise.lead_after > last.lead + kLeastRise)
      return rise;
  }
  return std::nullopt;
}

}  // namespace

std::optional<Timestamp> known_date_of(const LongHistory& history, Timestamp at) {
  const std::vector<Era>& eras = history.eras;
  const Timestamp date = history.date_of(at);
  const auto next = std::ranges::upper_bound(eras, at, {}, &Era::from);
  if (next != eras.begin() && is_unwatched(eras, next - eras.begin() - 1)) return std::nullopt;
  if (next == eras.end()) return history.is_misdated(date) ? std::nullopt : std::optional(date);
  // If the catalogue was among fast nodes, their dates lie beyond the span, and an era began as they
  // returned.
  if (history.is_misdated(std::min(date, next->from - next->lead))) return std::nullopt;
  // The lead rose at some moment of a span that nobody watched. Only the edge of a leap has a known date.
  const Duration rise = next->lead - (next == eras.begin() ? 0s : std::prev(next)->lead);
  if (next->after == kNever || at <= next->after || rise <= kSameMoment) return date;
  const bool has_leapt = next->after + rise <= next->from + kSameMoment;
  return has_leapt && at + kEdgeOfEra >= next->from ? std::optional(date) : std::nullopt;
}

// Between the edges of eras, dates run evenly.
std::optional<Timestamp> dates_part_after(const LongHistory& ours, const LongHistory& theirs,
                                          Timestamp until) {
  std::set<Timestamp> edges{until};
  for (const LongHistory* history : {&ours, &theirs}) {
    for (Era before; const Era& era : history->eras) {
      const Timestamp end = end_of(std::exchange(before, era), era);
      edges.insert({end, end + 1ns, era.from - 1ns, era.from});
    }
  }
  edges.erase(edges.upper_bound(until), edges.end());
  Timestamp agreed = kNever, first_misdated = kForever;
  for (const auto& [first, last] : theirs.misdated) {
    if (!ours.is_misdated(first)) first_misdated = std::min(first_misdated, first);  // No lead is negative.
  }
  for (const Timestamp at : edges) {
    const std::optional<Timestamp> told = known_date_of(ours, at), known = known_date_of(theirs, at);
    if (told && (!known || *told > *known + kSameMoment || *known > *told + kSameMoment))
      return std::min(agreed, first_misdated);
    if (told) agreed = at;
  }
  return first_misdated < until ? std::optional(first_misdated) : std::nullopt;
}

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
    } else if (next > 0 && is_unwatched(eras, next - 1)) {
      return unwatched();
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
  if (const std::optional<Era> mended = take_back(eras, clock, *measured)) return mended;
  const Era last = last_era();
  const Duration lead = last.fits(*measured) ? last.lead : std::max<Duration>(*measured, 0s);
  const ClusterClock::Leap leap = clock.last_leap();
  // If the lead has risen by more than this leap, there may have been others.
  const bool explains = leap.from + (lead - last.lead) <= leap.to + kSameMoment || leap.at_start;
  const Timestamp after = std::max({explains ? leap.from : kNever, watched, last.from});
  const bool has_leapt = watched != kNever && leap.to > std::max(after, leap.from) + kEdgeOfEra;
  if (const auto rise = first_rise(clock, last, watched); rise && !(has_leapt && rise->to >= leap.from)) {
    const Duration length(raw(rise->to) - raw(rise->from));
    return Era{rise->to - std::min(length / 2, kHeardWithin), rise->lead_after, rise->from};
  }
  if (has_leapt) return Era{leap.to - kHeardWithin, lead, after};
  if (lead == last.lead) return std::nullopt;
  const Timestamp now = clock.now();
  return Era{now, lead, now};
}

void LongHistory::begin(Era era, Format format) {
  while (!eras.empty() && eras.back().from >= era.from) eras.pop_back();
  if (format >= kUndoingFormat) undo_take_back(eras, era);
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
