#include "check/checker.h"

#include <fmt/core.h>

#include <algorithm>

#include "check/edit_checker.h"
#include "check/past_checker.h"
#include "check/refusal_checker.h"
#include "check/restore_checker.h"
#include "check/session_checker.h"

namespace varde::check {
namespace {

void replay(const Transaction& transaction, Timeline& timeline, std::vector<Violation>& found) {
  const auto report = [&](const std::string& detail) {
    found.push_back({"serializable", fmt::format("{} committed at {}: {}", describe(transaction.call),
                                                 describe(transaction.at), detail)});
  };
  for (const Read& read : transaction.reads) {
    const std::string wrong = discrepancy(read, timeline.answer(read.query, kLatest));
    if (!wrong.empty()) report(wrong);
  }
  std::map<Ref, Image> images;
  for (const Write& write : transaction.writes) {
    Image& image = images.try_emplace(write.ref, timeline.life(write.ref).at(kLatest)).first->second;
    if (!write.applies_to(image)) {
      report(fmt::format("it wrote {}, which was {}", describe(write.ref), describe(image)));
    }
    image = write.applied_to(image);
  }
  for (const auto& [ref, image] : images) timeline.write(ref, {transaction.at, image, transaction.call});
}

Timeline replay_commits(const History& history, std::vector<Violation>& found) {
  // Commits that share a timestamp must not depend on each other, so any order of them has to pass.
  std::multimap<Timestamp, std::variant<const Transaction*, const Edit*>> order;
  for (const Transaction& transaction : history.transactions) {
    if (transaction.outcome == Transaction::Outcome::committed) order.emplace(transaction.at, &transaction);
  }
  for (const Edit& edit : history.edits) order.emplace(edit.commit.value_or(kForever), &edit);

  Timeline timeline;
  for (const auto& [at, commit] : order) {
    if (const auto* transaction = std::get_if<const Transaction*>(&commit)) {
      replay(**transaction, timeline, found);
    } else {
      replay_edit(*std::get<const Edit*>(commit), timeline, found);
    }
  }
  return timeline;
}

void check_reads(const std::string& promise, std::span<const Read> reads, const Timeline& timeline,
                 std::vector<Violation>& found) {
  for (const Read& read : reads) {
    if (!read.snapshot) continue;
    const auto report = [&](const std::string& detail) {
      found.push_back({promise, fmt::format("at {}, {}", describe(*read.snapshot), detail)});
    };
    const std::string wrong = discrepancy(read, timeline.answer(read.query, *read.snapshot));
    if (!wrong.empty()) report(wrong);
    for (const auto& [id, told] : read.versions) {
      const Timestamp written = timeline.life({read.query.layer, id}).since(*read.snapshot).front().at;
      if (told == written) continue;
      report(fmt::format("{} saw {} with version {}, but it was written at {}", describe(read.call), id,
                         describe(told), describe(written)));
    }
  }
}

}  // namespace

std::vector<Violation> find_violations(const History& history) {
  std::vector<Violation> found = history.complaints;
  if (!history.settled) {
    found.push_back({"progress", "the history cannot be checked, because some outcomes were never learned"});
    return found;
  }
  const Timeline timeline = replay_commits(history, found);
  check_reads("snapshot", history.reads, timeline, found);
  for (const Restored& restored : history.restores) {
    check_reads("backup", restored.reads, timeline, found);
    check_workspaces(restored, history.edits, timeline, found);
  }
  check_past(history, timeline, found);
  check_sessions(history, timeline, found);
  for (const Transaction& transaction : history.transactions) check_refusal(transaction, timeline, found);
  return found;
}

}  // namespace varde::check
