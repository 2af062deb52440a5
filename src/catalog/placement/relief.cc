#include "catalog/placement/relief.h"

#include <spdlog/spdlog.h>

#include "base/finally.h"

namespace varde::catalog {
namespace {

constexpr int kTicksToBeSure = 2, kTicksBetweenRounds = 2;
constexpr double kStrained = 0.9, kPegged = 0.98, kComfortable = 0.75;
constexpr double kMostForAnHeir = 0.8, kLeastGain = 0.15;
constexpr double kSlowHost = 1.6;  // Its requests take so many times as long as they do on the others.
constexpr double kFirstShare = 0.33;
constexpr double kFading = 0.8;  // In each tick.

}  // namespace

Relief::Relief(Rpc& rpc, Replicas& replicas, CatalogClient& catalog, const LedShards& shards)
    : rpc_(rpc), replicas_(replicas), catalog_(catalog), shards_(shards) {
  scope_.spawn(watch());
}

// Its shards' loads are by its own slow processor, so they tell nothing of what an heir has room for.
void Relief::flee() {
  std::vector<std::pair<GroupId, HostId>> heirs;
  replicas_.for_each([&](const Group& group, Machine* /*machine*/) {
    if (group.leader() != rpc_.self()) return;
    std::pair best(kStrained, kNoHost);
    for (const HostId voter : group.members().voters) {
      const std::optional<double> load = replicas_.load_of_heir(group.id(), voter);
      if (load && *load < best.first) best = {*load, voter};
    }
    if (best.second != kNoHost) heirs.emplace_back(group.id(), best.second);
  });
  if (heirs.empty()) return;
  spdlog::warn("lane {} has become far slower than it was, and gives up {} shards", lane_of(rpc_.self()),
               heirs.size());
  for (const auto& [id, heir] : heirs) replicas_.find(id)->hand_over(heir);
  replicas_.vitals().note_shedding();
}

Task<> Relief::watch() {
  Slump& slump = replicas_.vitals().slump();
  slump.on_certainty = [this] { flee(); };
  const Finally forget([&] { slump.on_certainty = [] {}; });
  for (int strained = 0, round = 0;;) {
    co_await replicas_.vitals().next_tick();
    for (auto& [host, load] : given_) load *= kFading;
    if (replicas_.vitals().load() < kStrained) {
      strained = round = 0;
      given_.clear();
    } else if (++strained >= kTicksToBeSure && (strained - kTicksToBeSure) % kTicksBetweenRounds == 0) {
      round += shed(share_to_shed(round)) ? 1 : 0;
    }
  }
}

// A loop that never rests cannot tell how much more is asked of it, so it gives more in each round.
double Relief::share_to_shed(int round) const {
  const HostReport& host = catalog_.host_report();
  const double load = replicas_.vitals().load();
  if (host.busy > kSlowHost * catalog_.cluster_load().usual_scale * host.counted) return 1;
  return load < kPegged && round == 0 ? 1 - kComfortable / load : kFirstShare * (round + 1);
}

HostId Relief::heir_of(const Group& group, double load) const {
  HostId heir = kNoHost;
  double least = std::min(kMostForAnHeir, replicas_.vitals().load() - kLeastGain) - load;
  for (const HostId voter : group.members().voters) {
    const std::optional<double> told = replicas_.load_of_heir(group.id(), voter);
    if (!told) continue;
    const auto given = given_.find(voter);
    if (const double has = *told + (given == given_.end() ? 0 : given->second); has < least) {
      heir = voter;
      least = has;
    }
  }
  return heir;
}

bool Relief::shed(double share) {
  std::vector<std::pair<double, GroupId>> led;
  double total = 0, shed = 0;
  replicas_.for_each([&](const Group& group, Machine* /*machine*/) {
    if (group.leader() != rpc_.self() || heir_of(group, 0) == kNoHost) return;
    if (const std::optional<ShardReport> report = shards_.report(group.id()); report && report->load > 0) {
      led.emplace_back(report->load, group.id());
      total += report->load;
    }
  });
  std::ranges::sort(led, std::greater());
  size_t given = 0;
  for (const auto& [load, id] : led) {
    if (shed >= share * total) break;
    Group& group = *replicas_.find(id);
    const HostId heir = heir_of(group, load);
    if (heir == kNoHost || group.hand_over(heir).ready()) continue;
    given_[heir] += load;
    shed += load;
    ++given;
  }
  if (given == 0) return false;
  spdlog::info("lane {} is short of time, and hands over {} shards with a load of {:.2f}",
               lane_of(rpc_.self()), given, shed);
  replicas_.vitals().note_shedding();
  return true;
}

}  // namespace varde::catalog
