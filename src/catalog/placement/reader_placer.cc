#include "catalog/placement/reader_placer.h"

#include <spdlog/spdlog.h>

#include "base/env/meter.h"

namespace varde::catalog {
namespace {

constexpr Duration kShortestPeriod = 500ms, kPeriodForAShard = 300us;
constexpr double kReadersForAHostSecond = 1, kWhileBusy = 0.2;
constexpr double kBusyCluster = 0.2;  // The mean host's share of a core.
constexpr size_t kShardsPerCommand = 1024;

}  // namespace

ReaderPlacer::ReaderPlacer(Env& env, const CatalogState& state, const Census& census, const Cutter& cutter,
                           Propose propose)
    : env_(env), state_(state), census_(census), cutter_(cutter), propose_(std::move(propose)) {
  scope_.spawn(run());
}

Task<> ReaderPlacer::run() {
  for (bool may_have_some = true;;) {
    const Duration period = std::max(kShortestPeriod, kPeriodForAShard * std::ssize(state_.shards.cells()));
    co_await sleep(env_, period);
    const Settings settings = state_.view.settings;
    const bool wanted =
        settings.fewest_readers > 0 ||
        (settings.most_readers > 0 && placement::has_hosts_for_readers(census_.hosts().size()));
    if (state_.view.format < kReadersFormat || state_.view.restoring() || !(wanted || may_have_some))
      continue;
    const auto cluster = std::make_shared<placement::ReaderCluster>(
        placement::ReaderCluster{.fewest = settings.fewest_readers, .most = settings.most_readers});
    cluster->shards = co_await survey_shards();
    cluster->hosts = survey_hosts();
    may_have_some = wanted || std::ranges::any_of(cluster->shards, [](const auto& shard) {
                      return !shard.info.readers.empty();
                    });
    if (!may_have_some) continue;
    const double pace = census_.load().mean > kBusyCluster ? kWhileBusy : kReadersForAHostSecond;
    cluster->allowance =
        1 + static_cast<size_t>(pace * static_cast<double>(cluster->hosts.size()) * (period / 1.0s));
    auto plan = [cluster] { return placement::plan_readers(*cluster); };
    co_await record(co_await offload(env_, Work::costly, std::move(plan)));
  }
}

std::vector<placement::ReaderCluster::Host> ReaderPlacer::survey_hosts() const {
  std::vector<placement::ReaderCluster::Host> hosts;
  for (const auto& [id, node] : state_.nodes) {
    for (uint8_t lane = 0; lane < node.lanes; ++lane) {
      auto& host = hosts.emplace_back(host_id(id, lane), node.state == NodeInfo::State::active, false);
      const auto heard = census_.hosts().find(host.id);
      if (heard == census_.hosts().end()) continue;
      const Census::HostRecord& record = heard->second;
      host.keeps &= record.up ? record.trouble.empty() : record.silence < state_.view.settings.repair_after;
      host.takes = record.up && !record.deposed && env_.now() >= record.probation.ends;
    }
  }
  return hosts;
}

Task<std::vector<placement::ReaderCluster::Shard>> ReaderPlacer::survey_shards() {
  std::vector<placement::ReaderCluster::Shard> shards;
  Meter meter(env_);
  for (Key key = 0; key < kOffMap;) {
    charge(1us);
    co_await meter.pace();
    const ShardMap::Cell& cell = state_.shards.at(key);
    const bool is_next = cell.whole() && cell.keys.begin == key && cell.shard.epoch != 0;
    key = cell.keys.end;
    if (!is_next) continue;
    const Census::ShardRecord* record = census_.shard(cell.shard.id);
    shards.push_back({cell.shard, record != nullptr ? record->last.report.bytes : 0,
                      record != nullptr ? cutter_.share_of(cell.keys) : std::nullopt});
  }
  co_return shards;
}

Task<> ReaderPlacer::record(std::vector<ShardInfo> shards) {
  if (!shards.empty()) spdlog::debug("changing the standing readers of {} shards", shards.size());
  while (!shards.empty()) {
    command::Observe observe;
    for (; !shards.empty() && observe.shards.size() < kShardsPerCommand; shards.pop_back()) {
      ShardInfo& shard = observe.shards.emplace_back(std::move(shards.back()));
      shard.readers_version = std::max(shard.readers_version + 1, state_.view.edition);
    }
    if (!co_await propose_(std::move(observe))) break;
  }
}

}  // namespace varde::catalog
