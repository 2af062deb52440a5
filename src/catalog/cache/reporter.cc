#include "catalog/cache/reporter.h"

#include <cmath>

#include "base/hash.h"
#include "catalog/state/resumption.h"

namespace varde::catalog {
namespace {

// Figures that change with every fix are sent for only so many shards in a round of all nodes' heartbeats.
constexpr size_t kFiguresPerRound = 2000, kFewestFigures = 4;

// Equal for reports whose loads differ by less than about a step, which is smaller for smaller loads. But the
// first is twice as wide, or most shards of a busy map would cross it again and again.
uint64_t digest_of(LedShard led, double steps) {
  led.report.load = std::max(1.0, std::floor(std::sqrt(led.report.load) * steps));
  return hash64(encode(led));
}

}  // namespace

Reporter::Reporter(Rpc& rpc, Router& router, Replicas& replicas, LedShards shards, Regrouping regrouping)
    : rpc_(rpc),
      router_(router),
      replicas_(replicas),
      shards_(std::move(shards)),
      regrouping_(std::move(regrouping)) {}

void Reporter::start_over() {
  starts_over_ = true;
  reported_.clear();
}

std::optional<LedShard> Reporter::describe(GroupId id) const {
  std::optional<ShardReport> report = shards_.report(id);
  const Group* group = report ? replicas_.find(id) : nullptr;
  if (group == nullptr) return std::nullopt;
  report->info.replicas = group->members().listed_by(rpc_.self());
  report->overrides = group->overrides();
  return LedShard{*std::move(report), group->members().changing() || regrouping_(id),
                  group->members().standbys};
}

std::vector<LedShard> Reporter::take_news(size_t nodes) {
  std::vector<GroupId> due = shards_.take_stirred(std::exchange(starts_over_, false));
  std::ranges::copy(std::exchange(unfinished_, {}), std::back_inserter(due));
  std::ranges::sort(due);
  due.erase(std::ranges::unique(due).begin(), due.end());
  size_t room = std::max(kFewestFigures, kFiguresPerRound / std::max<size_t>(nodes, 1));
  if (due.size() > room)
    std::ranges::rotate(due, due.begin() + static_cast<ptrdiff_t>(rpc_.env().random().below(due.size())));

  std::vector<LedShard> news;
  for (const GroupId id : due) {
    std::optional<LedShard> led = describe(id);
    if (!led) {
      reported_.erase(id);
      continue;
    }
    const ShardReport& report = led->report;
    const Digest digest{
        .urgent = digest_of(
            {{.info = report.info, .load = report.load, .overrides = report.overrides}, led->has_learners},
            25),
        .whole = digest_of(*led, 100)};
    const auto [sent, is_first] = reported_.try_emplace(id);
    const bool can_wait = !is_first && sent->second.urgent == digest.urgent;
    const bool is_known = can_wait && sent->second.whole == digest.whole, waits = can_wait && room == 0;
    if (led->has_learners || (waits && !is_known)) unfinished_.push_back(id);
    if (is_known || waits) continue;
    if (can_wait) --room;
    sent->second = digest;
    router_.learn(report.info);
    news.push_back(*std::move(led));
  }
  return news;
}

}  // namespace varde::catalog
