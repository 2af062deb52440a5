#include "bench/verdict.h"

#include <set>

#include "bench/oracle.h"
#include "bulk/loader.h"

namespace varde::bench {
namespace {

void verify_edit(const EditOutcome& edit, const Oracle& oracle, Verdict& verdict) {
  const EditOutcome::Attempt &first = edit.attempts.front(), &last = edit.attempts.back();
  if (!last.refused && oracle.clashed(edit, last) == Touch::yes) {
    verdict.wrong.push_back(fmt::format(
        "a long edit on base {:016x} committed at {:016x}, though roads that it read in {},{},{},{} had "
        "changed",
        raw(last.base), raw(last.until), edit.area.min_x, edit.area.min_y, edit.area.max_x, edit.area.max_y));
  }
  if (first.refused && (edit.met_a_tied_fix || oracle.clashed(edit, first) != Touch::no)) {
    ++verdict.edits_with_clash;
    if (!last.refused && edit.attempts.size() <= 4) ++verdict.landed_within_three_rebases;
  } else {
    ++verdict.edits_without_clash;
    if (first.refused) ++verdict.refused_needlessly;
  }
}

}  // namespace

Verdict verify(const Record& record, std::vector<Change> others, unsigned threads) {
  const Map map(record.map);
  others.insert(others.end(), record.changes.begin(), record.changes.end());
  const Oracle oracle(map, std::move(others));
  Verdict verdict{.wrong = oracle.check_writes()};
  verdict.writes_in_doubt = std::ranges::count(record.changes, kForever, &Change::commit);
  if (record.stale_answers > 0) {
    verdict.wrong.push_back(fmt::format("{} answers were older than their session", record.stale_answers));
  }
  verdict.wrong.insert(verdict.wrong.end(), record.wrong.begin(), record.wrong.end());
  for (const Sample& page : record.first_pages) {
    if (std::optional<std::string> fault = oracle.check_each_feature(page))
      verdict.wrong.push_back(*std::move(fault));
  }
  for (const EditOutcome& edit : record.edits) verify_edit(edit, oracle, verdict);

  std::vector<std::optional<std::string>> faults(record.samples.size());
  (void)run_in_threads(threads, [&](unsigned thread) {
    for (size_t index = thread; index < faults.size(); index += threads)
      faults[index] = oracle.check(record.samples[index]);
    return Done{};
  });
  for (std::optional<std::string>& fault : faults) {
    if (fault) verdict.wrong.push_back(*std::move(fault));
  }
  return verdict;
}

Verdict verify_in_folder(const Record& record, const std::vector<uint64_t>& merged, const std::string& folder,
                         unsigned threads) {
  std::set<uint64_t> loaded(merged.begin(), merged.end());
  std::vector<Change> changes;
  // A run that ended later may have read the writes of runs that this one never saw.
  for (std::vector<uint64_t> wanted = record.writers; !wanted.empty();) {
    const uint64_t run = wanted.back();
    wanted.pop_back();
    if (!loaded.insert(run).second) continue;
    const Result<Record> other = load_record(record_path(folder, run));
    if (!other)
      return {.unchecked =
                  "another run has edited the map, and its record is needed: " + other.error().detail};
    changes.insert(changes.end(), other->changes.begin(), other->changes.end());
    wanted.insert(wanted.end(), other->writers.begin(), other->writers.end());
  }
  return verify(record, std::move(changes), threads);
}

std::vector<Gate> gates_of(const Record& record, const Verdict& verdict) {
  Second total = record.total();
  const auto p99_ms = [&](Operation operation) {
    return static_cast<double>(total.microseconds[operation].quantile(0.99)) / 1000;
  };
  const bool office_is_quick = std::ranges::all_of(total.microseconds, [&](const auto& times) {
    return !of_the_office(times.first) || p99_ms(times.first) < 250;
  });
  return {
      {"search p99 at most 10 ms", p99_ms(Operation::search) <= 10},
      {"fix p99 at most 25 ms", std::max(p99_ms(Operation::fix), p99_ms(Operation::insert)) <= 25},
      {"each request of the office succeeds, with a p99 under 250 ms",
       office_is_quick && record.office_failures == 0},
      {"at most 0.1% of operations fail", total.failed * 1000 <= operations_in(total) + total.failed},
      {"no answer is wrong", verdict.wrong.empty()},
      {"no answer is more than 250 ms stale", record.staleness_microseconds.quantile(1) <= 250'000},
      {"long edits without a clash commit first time", verdict.refused_needlessly == 0},
      {"95% of the others land within three rebases",
       verdict.landed_within_three_rebases * 100 >= verdict.edits_with_clash * 95},
  };
}

uint64_t operations_in(const Second& second) {
  uint64_t count = 0;
  for (const auto& [operation, histogram] : second.microseconds) {
    if (of_a_tablet(operation)) count += histogram.count;
  }
  return count;
}

}  // namespace varde::bench
