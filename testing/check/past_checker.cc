#include "check/past_checker.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

namespace varde::check {
namespace {

// Oldest first, without the writes that found nothing and left nothing.
std::vector<std::pair<Timestamp, Image>> versions_of(const Life& life, Timestamp until) {
  std::vector<std::pair<Timestamp, Image>> versions;
  for (const Version& version : life.since(kNever)) {
    if (version.at <= until && (version.image || (!versions.empty() && versions.back().second)))
      versions.emplace_back(version.at, version.image);
  }
  return versions;
}

std::string fault_of(const Biography& told, const Life& life, Timestamp kept_from) {
  if (told.ref.layer == Layer::buildings || kept_from >= told.restored) kept_from = kForever;
  if (told.since > kept_from) return "it begins at " + describe(told.since);
  // What had surely been written when it was asked for.
  const Timestamp asked = told.restored != kLatest ? told.restored
                          : told.call.token        ? kNever
                                                   : life.during(told.call).front().at;
  auto truth = versions_of(life, told.restored);
  if (told.versions.empty()) {
    const auto missing = [&](const auto& version) {
      return version.first <= asked && version.first > kept_from;
    };
    const bool stood =
        told.restored != kLatest
            ? life.at(told.restored).has_value()
            : !told.call.token && std::ranges::all_of(life.since(asked), [](const Version& one) {
                return one.image.has_value();
              });
    return stood || std::ranges::any_of(truth, missing) ? "it is empty" : "";
  }

  const Timestamp newest = std::max(told.versions.front().first, asked);
  std::erase_if(truth, [&](const auto& version) { return version.first > newest; });
  for (const auto& [at, image] : told.versions) {
    if (truth.empty() || truth.back() != std::pair(at, image)) {
      return fmt::format("it has {} at {} in place of {} at {}", describe(image), describe(at),
                         describe(truth.empty() ? Image() : truth.back().second),
                         describe(truth.empty() ? kNever : truth.back().first));
    }
    truth.pop_back();
  }
  if (!told.complete || truth.empty()) return "";
  const Timestamp ended = truth.back().second ? told.versions.back().first : truth.back().first;
  return ended > told.since ? "it lacks the version of " + describe(truth.back().first) : "";
}

using Refs = std::set<Ref>;

// What each of the commits with this timestamp changed.
std::vector<Refs> commits_at(const Timeline& timeline, Timestamp at) {
  std::map<std::tuple<uint64_t, uint32_t, Duration>, Refs> by_call;
  for (const Layer layer : kLayers) {
    timeline.visit({.layer = layer}, [&](const Ref& ref, const Life& life) {
      const Version& version = life.since(at).front();
      if (version.at == at && (version.image || life.at(at - 1ns)))
        by_call[{version.call.recorder, version.call.client, version.call.sent}].insert(ref);
    });
  }
  const auto commits = std::views::values(by_call);
  return {commits.begin(), commits.end()};
}

std::string fault_of(const Undo& undo, const Refs& changed, const Timeline& timeline) {
  const Timestamp base = std::min(undo.base, undo.restored);
  size_t listed = 0;
  std::map<Ref, Clash> unwritten = undo.clashes;
  for (const Ref& ref : changed) {
    const Life& life = timeline.life(ref);
    const Image &before = life.at(undo.commit - 1ns), &after = life.at(undo.commit), &present = life.at(base);
    if (before == after || before == present) continue;
    const auto change = undo.changes.find(ref), clash = undo.clashes.find(ref);
    unwritten.erase(ref);
    ++listed;
    if (change == undo.changes.end() || change->second.mine != before || change->second.base != present)
      return fmt::format("it does not take {} from {} back to {}", describe(ref), describe(present),
                         describe(before));
    if (clash == undo.clashes.end() ? present != after
                                    : clash->second.base != after || clash->second.mine != before)
      return fmt::format("it has no clash, or a wrong one, for {}, which went from {} to {}", describe(ref),
                         describe(after), describe(present));
    const auto is_theirs = [&](const Version& version) { return version.image == clash->second.theirs; };
    if (clash != undo.clashes.end() && (std::ranges::none_of(life.since(base), is_theirs) ||
                                        (present == after && clash->second.theirs == after)))
      return "it needlessly lists a clash for " + describe(ref);
  }
  if (listed < undo.changes.size()) return "it changes features that the commit did not";
  return unwritten.empty() ? "" : "it lists a clash for a feature that it leaves alone";
}

std::string fault_of(const Undo& undo, const Timeline& timeline) {
  std::vector<Refs> commits = commits_at(timeline, undo.commit);
  if (undo.refused) return commits.empty() ? "" : "it was refused";
  if (undo.base < undo.commit) return "its base is below the commit";
  if (undo.example)
    std::erase_if(commits, [&](const Refs& changed) { return !changed.contains(*undo.example); });
  if (commits.empty()) commits.emplace_back();  // It only left a mark.
  std::string fault;
  for (const Refs& changed : commits) {
    fault = fault_of(undo, changed, timeline);
    if (fault.empty()) break;
  }
  return fault;
}

}  // namespace

void check_past(const History& history, const Timeline& timeline, std::vector<Violation>& found) {
  for (const Biography& told : history.biographies) {
    if (const std::string fault = fault_of(told, timeline.life(told.ref), history.kept_from); !fault.empty())
      found.push_back({"versions", fmt::format("{} read the history of {}, but {}", describe(told.call),
                                               describe(told.ref), fault)});
  }
  for (const Undo& undo : history.undos) {
    if (const std::string fault = fault_of(undo, timeline); !fault.empty())
      found.push_back(
          {"undo", fmt::format("{} reverted {}, but {}", describe(undo.call), describe(undo.commit), fault)});
  }
  // The other causes take a cluster of 0.2.0, a deleted layer, over 511 collections, or an override.
  for (const auto& [call, at] : history.ambiguities) {
    if (std::ranges::count(history.transactions, at, &Transaction::at) +
            std::ranges::count(history.edits, at, &Edit::commit) <
        2)
      found.push_back(
          {"undo", fmt::format("{} had to pick, but only one commit has {}", describe(call), describe(at))});
  }
}

}  // namespace varde::check
