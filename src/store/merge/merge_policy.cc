#include "store/merge/merge_policy.h"

#include "store/merge/retry_runs.h"

namespace varde::storage {
namespace {

constexpr size_t kFewestToMerge = 3;
constexpr uint64_t kSmallBytes = 128 << 10;  // Below this, all files cost the same to write.
constexpr uint64_t kFullBytes = 256 << 20;   // Larger ones are not merged, which keeps every job short.
constexpr double kWorthFreeing = 1.0 / 3;
// A row takes as long to rewrite as this many nodes take to visit. Any job costs as much as some rows more,
// for its syncs and the checkpoint after it.
constexpr uint64_t kVisitsPerRow = 2, kRowsPerJob = 5000;
constexpr uint64_t kWorthPacking = 10'000;  // Rows in memory, searched or not.
constexpr uint64_t kBytesPerRow = 1024;     // These take as long to write as a row.

bool has_paid_for(uint64_t rows, uint64_t visits) { return visits >= (rows + kRowsPerJob) * kVisitsPerRow; }

double share_to_free(const Part& part, const FileUsage& usage, const Sieve& sieve,
                     const RetryPeriods& periods) {
  const RunSummary& run = part.run->summary();
  const double dead = usage.wasted_share(part);
  if (part.run->has_only_retries() && periods.is_brief(run)) return dead;
  // History that the horizon is still passing through will soon free more, and most often all.
  const bool ripe = run.history ? run.bounds.last_end <= sieve.retention().horizon
                                : run.oldest_retry < sieve.retention().retries_horizon;
  if (!ripe || sieve.keeps_all(part)) return dead;
  double judged = 0;
  double dropped = 0;
  for (const auto& [layer, outline] : part.run->outlines()) {
    if (part.dead.contains(outline.row)) continue;
    ++judged;
    if (!sieve.keeps(layer, outline)) ++dropped;
  }
  return judged == 0 ? 1 : dead + (1 - dead) * dropped / judged;
}

using Sizes = std::vector<std::pair<uint64_t, size_t>>;  // With the place of each.

Sizes smallest_first(const std::vector<Part>& parts, uint64_t least,
                     FunctionRef<bool(const Run&)> is_candidate) {
  Sizes by_size;
  for (size_t place = 0; place < parts.size(); ++place) {
    const Part& part = parts[place];
    if (part.run->on_disk() && part.bytes() < kFullBytes && is_candidate(*part.run)) {
      by_size.emplace_back(std::max(part.bytes(), least), place);
    }
  }
  std::ranges::sort(by_size);
  return by_size;
}

std::vector<size_t> places_of_first(const Sizes& by_size, size_t count) {
  std::vector<size_t> chosen(count);
  for (size_t i = 0; i < count; ++i) chosen[i] = by_size[i].second;
  std::ranges::sort(chosen);
  return chosen;
}

std::vector<size_t> choose_among(const std::vector<Part>& parts, FunctionRef<bool(const Run&)> is_candidate) {
  const Sizes by_size = smallest_first(parts, kSmallBytes, is_candidate);
  // As many of the smallest as can be had without one outweighing the rest.
  size_t count = 0;
  uint64_t smaller = 0;
  for (size_t i = 0; i < by_size.size() && smaller < 2 * kFullBytes; smaller += by_size[i++].first) {
    if (i + 1 >= kFewestToMerge && by_size[i].first <= smaller) count = i + 1;
  }
  return places_of_first(by_size, count);
}

}  // namespace

std::vector<size_t> choose_merge(const std::vector<Part>& parts, Timestamp horizon) {
  for (const bool young : {true, false}) {
    std::vector<size_t> chosen = choose_among(parts, [&](const Run& run) {
      return !run.has_only_retries() && (run.summary().bounds.last_end > horizon) == young;
    });
    if (!chosen.empty()) return chosen;
  }
  return {};
}

std::vector<size_t> choose_merge_of_retries(const std::vector<Part>& parts, const Retention& retention) {
  const RetryPeriods periods(parts, retention);
  for (const Part& part : parts) {
    if (!part.run->has_only_retries()) continue;
    const uint64_t period = periods.of(part.run->summary());
    const auto is_alike = [&](const Run& run) {
      return run.has_only_retries() && periods.of(run.summary()) == period;
    };
    if (period == periods.latest()) {
      if (std::vector<size_t> chosen = choose_among(parts, is_alike); !chosen.empty()) return chosen;
      continue;
    }
    const Sizes by_size = smallest_first(parts, 0, is_alike);
    size_t count = 0;
    for (uint64_t bytes = 0; count < by_size.size() && bytes < kFullBytes;) bytes += by_size[count++].first;
    if (count > 1) return places_of_first(by_size, count);
  }
  return {};
}

// A merge saves the visits to all its files but the most visited, and the coding of old rows for each reply.
std::vector<size_t> choose_merge_for_searches(const std::vector<Part>& parts) {
  if (std::ranges::none_of(
          parts, [](const Part& part) { return has_paid_for(0, part.run->visits + part.run->uncoded); }))
    return {};
  const Sizes by_size = smallest_first(parts, 0, [](const Run& run) { return !run.has_only_retries(); });
  size_t count = 0;
  uint64_t bytes = 0, rows = 0, visits = 0, most_visits = 0;
  for (size_t i = 0; i < by_size.size() && bytes < kFullBytes; bytes += by_size[i++].first) {
    const Part& part = parts[by_size[i].second];
    rows += part.rows() + part.bytes() / kBytesPerRow;
    visits += part.run->visits + part.run->uncoded;
    most_visits = std::max(most_visits, part.run->visits);
    if (has_paid_for(rows, visits - most_visits)) count = i + 1;
  }
  return places_of_first(by_size, count);
}

bool is_worth_flushing(uint64_t rows, uint64_t visits) {
  return rows >= kWorthPacking || (rows > 0 && has_paid_for(rows, visits));
}

std::vector<size_t> choose_clean_up(const std::vector<Part>& parts, const FileUsage& usage,
                                    const Sieve& sieve) {
  std::vector<size_t> chosen;
  double most = 0;
  const RetryPeriods periods(parts, sieve.retention());
  for (size_t place = 0; place < parts.size(); ++place) {
    const double share = share_to_free(parts[place], usage, sieve, periods);
    const double freed = share * static_cast<double>(parts[place].run->summary().bytes);
    if (share >= kWorthFreeing && freed > most) {
      most = freed;
      chosen = {place};
    }
  }
  return chosen;
}

bool may_need_clean_up(const Part& part, const FileUsage& usage) {
  const RunSummary& run = part.run->summary();
  return run.history || run.oldest_retry != kForever || usage.wasted_share(part) >= kWorthFreeing;
}

}  // namespace varde::storage
