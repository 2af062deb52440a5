#include "check/refusal_checker.h"

#include <fmt/core.h>

#include <algorithm>

namespace varde::check {
namespace {

bool has_clashed(const Ref& ref, const Read& read, const Transaction& refused, const Timeline& timeline) {
  if (!read.query.concerns(ref)) return false;
  const std::span<const Version> versions = timeline.life(ref).since(read.snapshot.value_or(kNever));
  for (size_t index = 1; index < versions.size(); ++index) {
    if (refused.call.precedes(versions[index].call)) continue;
    if (read.query.with_all_ties().affected_by(versions[index - 1].image, versions[index].image)) return true;
  }
  return false;
}

void check_conflict(const Transaction& transaction, const Timeline& timeline, std::vector<Violation>& found) {
  const auto report = [&](const std::string& detail) {
    found.push_back({"conflicts", fmt::format("{} was refused, {}", describe(transaction.call), detail)});
  };
  for (const Ref& ref : transaction.conflicts) {
    const auto clashed = [&](const Read& read) { return has_clashed(ref, read, transaction, timeline); };
    if (std::ranges::none_of(transaction.reads, clashed)) report("needlessly, for " + describe(ref));
  }
  if (transaction.incomplete) {
    if (!transaction.reads_expired) report("and its recent reads were said to be too old");
    return;
  }
  if (transaction.conflicts.empty()) report("and no clash was listed");
  for (const Read& read : transaction.reads) {
    if (!read.complete || !read.snapshot) continue;
    timeline.visit(read.query, [&](const Ref& ref, const Life& life) {
      const auto clashes = [&](const Version& version) {
        return read.query.affected_by(life.at(*read.snapshot), version.image);
      };
      if (!transaction.conflicts.contains(ref) &&
          std::ranges::all_of(life.during(transaction.call, *read.snapshot), clashes)) {
        report(
            fmt::format("but the clash of {} with {} was not listed", describe(ref), describe(read.query)));
      }
    });
  }
}

bool can_fail(const Write& write, const Transaction& transaction, const Timeline& timeline) {
  if (std::ranges::count(transaction.writes, write.ref, &Write::ref) > 1 && !write.ref.id.empty())
    return true;
  const Life& life = timeline.life(write.ref);
  if (!write.if_match.empty() && life.since(kNever).size() > 2) return true;
  return std::ranges::any_of(life.during(transaction.call),
                             [&](const Version& version) { return !write.applies_to(version.image); });
}

}  // namespace

void check_refusal(const Transaction& transaction, const Timeline& timeline, std::vector<Violation>& found) {
  if (transaction.outcome == Transaction::Outcome::conflict) check_conflict(transaction, timeline, found);
  if (transaction.outcome == Transaction::Outcome::rejected &&
      std::ranges::none_of(transaction.writes,
                           [&](const Write& write) { return can_fail(write, transaction, timeline); })) {
    found.push_back({"conflicts", fmt::format("{} was rejected, though each of its writes applied",
                                              describe(transaction.call))});
  }
}

}  // namespace varde::check
