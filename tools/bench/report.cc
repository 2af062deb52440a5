#include "bench/report.h"

#include <fmt/format.h>

#include <array>
#include <span>

namespace varde::bench {
namespace {

constexpr size_t kWrongAnswersShown = 10;

std::string_view name_of(Operation operation) {
  constexpr std::array<std::string_view, 15> kNames{
      "search",    "large search", "fix",         "insert",    "edit step",
      "landing",   "collections",  "description", "schema",    "first page",
      "workspace", "street read",  "street edit", "conflicts", "street commit"};
  return kNames[static_cast<size_t>(operation)];
}

double milliseconds(const Histogram& microseconds, double share) {
  return static_cast<double>(microseconds.quantile(share)) / 1000;
}
double per(uint64_t count, double amount) { return amount > 0 ? static_cast<double>(count) / amount : 0; }

struct EditFigures {
  explicit EditFigures(const Record& record) {
    for (const EditOutcome& edit : record.edits) {
      most_rebases = std::max(most_rebases, edit.attempts.size() - 1);
      if (edit.attempts.back().refused) continue;
      writes += edit.writes;
      commit_microseconds.record(edit.commit_time / 1us);
    }
  }
  size_t most_rebases = 0;
  uint64_t writes = 0;
  Histogram commit_microseconds;
};

std::string edit_lines(const Record& record, const Verdict& verdict) {
  if (record.open_edits == 0) return {};
  const EditFigures edits(record);
  return fmt::format(
      "long edits: {} open; {} landed {} features, with commits of {:.0f} ms (median) to {:.0f} ms\n"
      "  {} had no clash, and {} of those were refused\n"
      "  {} clashed, and {} of those landed within three rebases (the most was {})\n",
      record.open_edits, edits.commit_microseconds.count, edits.writes,
      milliseconds(edits.commit_microseconds, 0.5), milliseconds(edits.commit_microseconds, 1),
      verdict.edits_without_clash, verdict.refused_needlessly, verdict.edits_with_clash,
      verdict.landed_within_three_rebases, edits.most_rebases);
}

std::string check_lines(const Record& record, const Verdict& verdict) {
  if (!verdict.unchecked.empty()) return fmt::format("NOT CHECKED: {}\n", verdict.unchecked);
  std::string text = fmt::format("checked {} answers and {} writes ({} of unknown outcome): {} wrong\n",
                                 record.samples.size(), record.changes.size(), verdict.writes_in_doubt,
                                 verdict.wrong.size());
  for (const std::string& fault :
       std::span(verdict.wrong).first(std::min(verdict.wrong.size(), kWrongAnswersShown))) {
    text += fmt::format("  WRONG: {}\n", fault);
  }
  return text;
}

std::string json_members(const Second& second) {
  std::string text = fmt::format(R"("operations":{},"failed":{})", operations_in(second), second.failed);
  for (const auto& [operation, times] : second.microseconds) {
    text += fmt::format(R"(,"{}":{{"count":{},"p50":{},"p99":{},"p99.9":{},"max":{}}})", name_of(operation),
                        times.count, milliseconds(times, 0.5), milliseconds(times, 0.99),
                        milliseconds(times, 0.999), milliseconds(times, 1));
  }
  return text;
}

uint64_t resends_in(const Record& record) {
  uint64_t sum = 0;
  for (const auto& [cause, count] : record.resends) sum += count;
  return sum;
}

std::vector<std::string> missed_gates(const Record& record, const Verdict& verdict) {
  std::vector<std::string> missed;
  for (const Gate& gate : gates_of(record, verdict)) {
    if (!gate.passed) missed.push_back(gate.demand);
  }
  return missed;
}

}  // namespace

std::string text_report(const Record& record, const Verdict& verdict) {
  if (record.seconds == 0) return "the run ended during its warm-up\n" + check_lines(record, verdict);
  const Second total = record.total();
  std::string text = fmt::format(
      "{:.0f} operations a second for {:.0f} s ({}), {} {} features, seed {}\n",
      per(record.completed, record.seconds), record.seconds,
      record.offered_rate > 0 ? fmt::format("{:.0f} offered", record.offered_rate) : "closed loop",
      record.map.features, record.map.weight(), record.seed);
  auto out = std::back_inserter(text);
  fmt::format_to(out, "{:<14}{:>10}{:>10}{:>10}{:>10}{:>10}\n", "milliseconds", "count", "p50", "p99",
                 "p99.9", "max");
  for (const auto& [operation, times] : total.microseconds) {
    fmt::format_to(out, "{:<14}{:>10}{:>10.2f}{:>10.2f}{:>10.2f}{:>10.2f}\n", name_of(operation), times.count,
                   milliseconds(times, 0.5), milliseconds(times, 0.99), milliseconds(times, 0.999),
                   milliseconds(times, 1));
  }
  if (const Histogram& sizes = record.result_sizes; sizes.count > 0) {
    fmt::format_to(out, "features per search: median {}, mean {:.0f}, p99 {}\n", sizes.quantile(0.5),
                   sizes.mean(), sizes.quantile(0.99));
  }
  if (const Histogram& stale = record.staleness_microseconds; stale.count > 0) {
    fmt::format_to(out, "the mean search's reply had {:.0f} bytes; staleness: p99 {:.1f} ms, most {:.1f}\n",
                   record.reply_bytes.mean(), milliseconds(stale, 0.99), milliseconds(stale, 1));
  }
  fmt::format_to(out, "{} operations failed; {} fix attempts met a conflict; {} requests were sent again\n",
                 total.failed, record.fix_conflicts, resends_in(record));
  for (const auto& [cause, count] : record.failures) fmt::format_to(out, "  {} x {}\n", count, cause);
  for (const auto& [cause, count] : record.resends) fmt::format_to(out, "  again: {} x {}\n", count, cause);
  text += edit_lines(record, verdict) + check_lines(record, verdict);
  const std::vector<std::string> missed = missed_gates(record, verdict);
  text +=
      missed.empty() ? "no gate was missed\n" : fmt::format("gates missed: {}\n", fmt::join(missed, "; "));
  if (const Histogram& late = record.lateness_microseconds; late.count > 0)
    fmt::format_to(out, "99% of operations were started within {:.2f} ms of their time\n",
                   milliseconds(late, 0.99));
  fmt::format_to(out, "the load generator used {:.2f} cores", record.own_cpu_seconds / record.seconds);
  if (record.server_cpu_seconds == 0) return text + "\n";
  return text + fmt::format(" and the servers {:.2f}\n{:.0f} ops per CPU-second\n",
                            record.server_cpu_seconds / record.seconds,
                            per(record.completed, record.server_cpu_seconds));
}

std::string json_report(const Record& record, const Verdict& verdict) {
  const Second total = record.total();
  const EditFigures edits(record);
  const std::vector<std::string> missed = missed_gates(record, verdict);
  std::vector<std::string> timeline;
  for (const auto& [time, second] : record.timeline)
    timeline.push_back(fmt::format(R"({{"time":{},{}}})", time, json_members(second)));
  return fmt::format(
      R"({{"offered":{},"rate":{},"seconds":{},"serverCpuSeconds":{},"perCpuSecond":{},"passed":{},"checked":{},"wrong":{},)"
      R"("fixConflicts":{},"resends":{},"meanResult":{},"meanReplyBytes":{},"mostStale":{},"lateP99":{},"missed":[{:?}],)"
      R"("edits":{{"landed":{},"writes":{},"withoutClash":{},"refusedNeedlessly":{},"withClash":{},)"
      R"("withinThreeRebases":{},"commitP50":{},"commitMax":{}}},{},"timeline":[{}]}})"
      "\n",
      record.offered_rate, per(record.completed, record.seconds), record.seconds, record.server_cpu_seconds,
      per(record.completed, record.server_cpu_seconds), missed.empty(),
      verdict.unchecked.empty() ? record.samples.size() : 0, verdict.wrong.size(), record.fix_conflicts,
      resends_in(record), record.result_sizes.mean(), record.reply_bytes.mean(),
      milliseconds(record.staleness_microseconds, 1), milliseconds(record.lateness_microseconds, 0.99),
      fmt::join(missed, ","), edits.commit_microseconds.count, edits.writes, verdict.edits_without_clash,
      verdict.refused_needlessly, verdict.edits_with_clash, verdict.landed_within_three_rebases,
      milliseconds(edits.commit_microseconds, 0.5), milliseconds(edits.commit_microseconds, 1),
      json_members(total), fmt::join(timeline, ","));
}

}  // namespace varde::bench
