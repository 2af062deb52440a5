#include "store/merge_policy.h"

namespace varde::storage {
namespace {

constexpr size_t kFewestToMerge = 3;
constexpr uint64_t kSmallBytes = 128 << 10;  // Below this, all files cost the same to write.
constexpr uint64_t kFullBytes = 256 << 20;   // Larger ones are not merged, which keeps every job short.
constexpr double kWorthFreeing = 1.0 / 3;

double share_to_free(const Part& part, const FileUsage& usage, const Sieve& sieve) {
  const RunSummary& run = part.run->summary();
  const double dead = usage.wasted_share(part);
  // History that the horizon is still passing through will soon free more, and most often all.
  const bool ripe = run.history ? run.bounds.last_end <= sieve.retention().horizon
                                : run.oldest_retry < sieve.retention().retries_horizon;
  if (!ripe) return dead;
  double judged = 0;
  double dropped = 0;
  for (const Outline& outline : part.run->outlines()) {
    if (part.dead.contains(outline.row)) continue;
    ++judged;
    if (!sieve.keeps(outline)) ++dropped;
  }
  return judged == 0 ? 1 : dead + (1 - dead) * dropped / judged;
}

std::vector<size_t> choose_among(const std::vector<Part>& parts,
                                 FunctionRef<bool(const RunSummary&)> is_candidate) {
  std::vector<std::pair<uint64_t, size_t>> by_size;
  for (size_t place = 0; place < parts.size(); ++place) {
    const Part& part = parts[place];
    if (part.run->on_disk() && part.bytes() < kFullBytes && is_candidate(part.run->summary())) {
      by_size.emplace_back(std::max(part.bytes(), kSmallBytes), place);
    }
  }
  std::ranges::sort(by_size);
  // As many of the smallest as can be had without one outweighing the rest.
  size_t count = 0;
  uint64_t smaller = 0;
  for (size_t i = 0; i < by_size.size() && smaller < 2 * kFullBytes; smaller += by_size[i++].first) {
    if (i + 1 >= kFewestToMerge && by_size[i].first <= smaller) count = i + 1;
  }
  std::vector<size_t> chosen(count);
  for (size_t i = 0; i < count; ++i) chosen[i] = by_size[i].second;
  std::ranges::sort(chosen);
  return chosen;
}

}  // namespace

std::vector<size_t> choose_merge(const std::vector<Part>& parts, Timestamp horizon) {
  std::vector<size_t> young =
      choose_among(parts, [&](const RunSummary& run) { return run.bounds.last_end > horizon; });
  if (!young.empty()) return young;
  return choose_among(parts, [&](const RunSummary& run) { return run.bounds.last_end <= horizon; });
}

std::vector<size_t> choose_clean_up(const std::vector<Part>& parts, const FileUsage& usage,
                                    const Sieve& sieve) {
  std::vector<size_t> chosen;
  double most = 0;
  for (size_t place = 0; place < parts.size(); ++place) {
    const double share = share_to_free(parts[place], usage, sieve);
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
