#include "catalog/leader/census.h"

#include <algorithm>

#include "replication/raft/types.h"

namespace varde::catalog {
namespace {

constexpr Duration kSettlingTime = 2s;
constexpr Duration kSilenceOfTheDeposed = 800ms;
constexpr size_t kRelayFanOut = 16;
constexpr int kMissedHeartbeats = 2;
constexpr Duration kFirstProbation = 10s, kLongestProbation = 5min;
constexpr int kHostsToASlowOne = 30;
constexpr double kLargestScale = 40;  // More than that is other work, such as a bulk load.

// Weighing a shard takes about a hundredth of this, so figures that only drift cost that share of a core.
constexpr Duration kRestForAShard = 1ms, kLongestRestOfPlacement = 20s;
constexpr double kLeapOfAShard = 0.02, kLeapOfAHost = 0.1;  // In cores.

bool is_placed_alike(const LedShard& a, const LedShard& b) {
  const auto place = [](const LedShard& led) {
    const ShardInfo& info = led.report.info;
    return std::tie(info.epoch, info.members_version, info.term, info.leader, led.has_learners, led.standbys);
  };
  return place(a) == place(b);
}

// Whether the load is far from that of its last leap.
bool leaps(double& noted, double load, double leap) {
  if (std::abs(load - noted) < leap) return false;
  noted = load;
  return true;
}

void add_reach(std::map<NodeId, NodeStatus>& nodes, NodeId teller, const Reach& reach) {
  NodeStatus& node = nodes.at(teller);
  node.cut_off += reach.cut_off;
  for (const BrokenLink& link : reach.broken) {
    const auto place = std::ranges::lower_bound(node.broken_links, link.to, {}, &BrokenLink::to);
    if (place == node.broken_links.end() || place->to != link.to) node.broken_links.insert(place, link);
  }
  for (const auto& [id, arrear] : reach.behind) {
    const auto laggard = nodes.find(id);
    if (laggard == nodes.end() || !laggard->second.up) continue;
    laggard->second.behind.replicas += arrear.replicas;
    laggard->second.behind.bytes += arrear.bytes;
  }
}

}  // namespace

void Census::Probation::extend(Instant now) {
  if (now >= ends)
    length = now < ends + kLongestProbation ? std::clamp(2 * length, kFirstProbation, kLongestProbation)
                                            : kFirstProbation;
  ends = now + length;
}

bool Census::lags(const HostReport& host) const {
  return host.lag > std::max(kNoticeableLag, 4 * usual_lag_);
}

// If many seem slow, the cluster is short of capacity, and doing without them would make that worse.
bool Census::has_room_on_probation(Instant now) const {
  const auto on =
      std::ranges::count_if(hosts_, [&](const auto& each) { return now < each.second.probation.ends; });
  return on <= std::ssize(hosts_) / kHostsToASlowOne + 1;
}

bool Census::in_distress(HostId host) const {
  const HostReport& report = hosts_.at(host).report;
  return report.busy > kSaturatedHost || lags(report);
}

// The scale is fitted by least squares, so that hosts with few requests have little say.
void Census::sum_up() {
  std::vector<Duration> lags;
  double busy = 0, products = 0, squares = 0;
  for (const auto& [host, record] : hosts_) {
    if (!record.up) continue;
    lags.push_back(record.report.lag);
    busy += record.report.busy;
    products += record.report.busy * record.report.counted;
    squares += record.report.counted * record.report.counted;
  }
  if (lags.empty()) return;
  std::ranges::sort(lags);
  usual_lag_ = lags[lags.size() / 2];
  load_.mean = busy / static_cast<double>(lags.size());
  if (squares > 0) load_.usual_scale = std::clamp(products / squares, 1.0, kLargestScale);
}

bool Census::hear(HostId host, const Heartbeat& heartbeat, Instant now) {
  HostRecord& record = hosts_[host];
  bool changed = !record.up || record.trouble != heartbeat.trouble;
  record = {.up = true,
            .trouble = heartbeat.trouble,
            .warning = heartbeat.warning,
            .resting = heartbeat.shards.empty(),
            .free_bytes = heartbeat.free_bytes,
            .blank = heartbeat.edition == 0,
            .report = heartbeat.host,
            .reach = heartbeat.reach,
            .probation = record.probation,
            .noted_load = record.noted_load};
  changed |= leaps(record.noted_load, record.report.busy, kLeapOfAHost) && !heartbeat.shards.empty();
  if (lags(record.report) && (now < record.probation.ends || has_room_on_probation(now)))
    record.probation.extend(now);
  // Not a learner, whose promotion may be known here before its next heartbeat.
  std::ranges::copy_if(heartbeat.waiting, std::back_inserter(record.waiting), [&](GroupId id) {
    const ShardRecord* known = shard(id);
    return known == nullptr || std::ranges::count(known->last.report.info.replicas, host) > 0;
  });
  for (const LedShard& led : heartbeat.shards) {
    const auto [entry, is_new] = shards_.try_emplace(led.report.info.id);
    ShardRecord& shard = entry->second;
    const ShardInfo &known = shard.last.report.info, &heard = led.report.info;
    if (std::tie(heard.epoch, heard.members_version, heard.term) <
        std::tie(known.epoch, known.members_version, known.term)) {
      continue;
    }
    if (!is_new && heard.leader != known.leader) {
      shard.inherited_load = shard.load(now);
      shard.settled_at = now + kSettlingTime;
      if (const auto last = hosts_.find(known.leader); last != hosts_.end())
        last->second.deposed |= last->second.silence >= kSilenceOfTheDeposed;
    }
    changed |= leaps(shard.noted_load, led.report.load, kLeapOfAShard) || !is_placed_alike(shard.last, led);
    shard.last = led;
    if (!led.has_learners) shard.settled_in = heartbeat.edition;
  }
  changed |= in_distress(host) || (!heartbeat.shards.empty() && now >= figures_due_);
  if (changed) figures_due_ = now + std::min(kRestForAShard * std::ssize(shards_), kLongestRestOfPlacement);
  return changed;
}

Duration Census::patience_for(const HostRecord& host) const {
  return (host.resting ? longest_rest() : heartbeat_period()) + kMissedHeartbeats * heartbeat_period() +
         500ms;
}

bool Census::is_down(NodeId node) const {
  const auto found = hosts_.find(host_id(node, 0));
  return found != hosts_.end() &&
         (found->second.hung_up || found->second.silence > patience_for(found->second));
}

bool Census::pass_time(const CatalogState& state, Duration elapsed, HostId leader) {
  for (const auto& [id, node] : state.nodes) {
    for (uint8_t lane = 0; lane < node.lanes; ++lane) hosts_.try_emplace(host_id(id, lane));
  }
  std::erase_if(hosts_, [&](const auto& host) {
    return !host.second.up && !state.nodes.contains(node_of(host.first));
  });
  const Duration grace = state.view.settings.repair_after;
  bool changed = false;
  relays_.clear();
  for (auto& [host, record] : hosts_) {
    const Duration before = std::exchange(record.silence, record.silence + elapsed);
    const bool was_up = std::exchange(record.up, record.up && record.silence <= patience_for(record));
    changed |= was_up != record.up || (before < grace && record.silence >= grace);
    if (record.up && lane_of(host) == 0 && host != leader) relays_.push_back(host);
  }
  sum_up();
  return changed;
}

void Census::lose(HostId host) {
  const auto found = hosts_.find(host);
  if (found == hosts_.end()) return;
  found->second.up = false;
  found->second.hung_up = true;
}

std::vector<HostId> Census::to_rouse() {
  std::vector<HostId> hosts;
  if (longest_rest() <= heartbeat_period()) return hosts;
  for (auto& [host, record] : hosts_) {
    if (record.resting && !std::exchange(record.roused, true)) hosts.push_back(host);
  }
  return hosts;
}

const Census::ShardRecord* Census::shard(GroupId id) const {
  const auto found = shards_.find(id);
  return found == shards_.end() ? nullptr : &found->second;
}

bool Census::waits(HostId host, GroupId id) const {
  const auto found = hosts_.find(host);
  if (found == hosts_.end() || !found->second.up) return false;
  return found->second.blank || std::ranges::binary_search(found->second.waiting, id);
}

void Census::prune(const ShardMap& map) {
  if (shards_.size() <= map.cells().size() * 5 / 4) return;
  std::erase_if(shards_, [&](const auto& entry) {
    const ShardInfo& heard = entry.second.last.report.info;
    const ShardInfo& owner = map.at(heard.keys.begin).shard;
    return owner.epoch > heard.epoch && owner.id != heard.id;
  });
}

Duration Census::heartbeat_period() const {
  return std::clamp<Duration>(static_cast<int64_t>(hosts_.size()) * 10ms, kShortestHeartbeatPeriod, 4s);
}

Duration Census::longest_rest() const {
  return std::clamp<Duration>(static_cast<int64_t>(hosts_.size()) * 40ms, kShortestHeartbeatPeriod, 10s);
}

bool Census::all_up() const {
  return std::ranges::all_of(hosts_, [](const auto& host) { return host.second.up; });
}

HostId Census::relay_for(HostId host) const {
  if (hosts_.size() <= kRelayFanOut) return kNoHost;
  if (lane_of(host) != 0) return host_id(node_of(host), 0);
  const auto rank = static_cast<size_t>(std::ranges::lower_bound(relays_, host) - relays_.begin());
  return rank < kRelayFanOut ? kNoHost : relays_[rank / kRelayFanOut - 1];
}

ClusterStatus describe_cluster(const CatalogState& state, const ShardMap& map, const Census& census) {
  ClusterStatus status{.catalog_replicas = state.catalog_replicas,
                       .replicas_due = replica_count(state),
                       .format = state.view.format,
                       .mending = !state.view.history.unmended().empty()};
  std::map<NodeId, NodeStatus> nodes;
  for (const auto& [id, info] : state.nodes) {
    NodeStatus& node = nodes[id] = {.info = info, .up = true};
    for (uint8_t lane = 0; lane < info.lanes; ++lane) {
      const auto host = census.hosts().find(host_id(id, lane));
      node.up = node.up && host != census.hosts().end() && host->second.up;
      if (!node.up && !census.is_down(id)) node.trouble = kYetToBeHeard;
      if (!node.up) break;
      node.free_bytes = host->second.free_bytes;
      if (node.trouble.empty()) node.trouble = host->second.trouble;
      const std::string& warning = host->second.warning;
      if (node.warning.find(warning) == std::string::npos)
        node.warning += (node.warning.empty() ? "" : "; ") + warning;
    }
  }
  for (const auto& [host, record] : census.hosts()) {
    if (record.up && nodes.contains(node_of(host))) add_reach(nodes, node_of(host), record.reach);
  }
  for (ShardInfo& info : map.shards()) {
    const Census::ShardRecord* record = census.shard(info.id);
    ShardReport& shard = status.shards.emplace_back(record ? record->last.report : ShardReport{});
    shard.info = std::move(info);
    for (const uint64_t name : shard.overrides)
      status.mending |= !state.view.history.overrides.contains(name);
    // Only leaders report, so the map keeps the last one when no other can be elected.
    const auto waits = [&](HostId host) { return census.waits(host, shard.info.id); };
    const auto is_out = [&](HostId host) { return waits(host) || census.is_down(node_of(host)); };
    const std::vector<HostId>& voters = shard.info.replicas;
    const bool has_a_majority = voters.empty() || Membership{.voters = voters}.is_majority([&](HostId host) {
      return !census.is_down(node_of(host));
    });
    if (!has_a_majority || waits(shard.info.leader) ||
        (std::ranges::any_of(voters, waits) &&
         2 * std::ranges::count_if(voters, is_out) > std::ssize(voters)))
      shard.info.leader = kNoHost;
    for (const HostId host : shard.info.replicas) {
      const auto node = nodes.find(node_of(host));
      if (node == nodes.end()) continue;
      ++node->second.replicas;
      node->second.waiting += waits(host) ? 1 : 0;
      if (host != shard.info.leader) continue;
      ++node->second.leaders;
      node->second.load += shard.load;
    }
  }
  for (const HostId host : state.catalog_replicas) {
    if (const auto node = nodes.find(node_of(host)); node != nodes.end() && census.waits(host, kCatalogGroup))
      ++node->second.waiting;
  }
  // A shard whose leader died just after the split that made it has never been reported.
  if (!std::ranges::all_of(map.cells(), [](const auto& cell) { return cell.second.whole(); })) {
    std::set<GroupId> listed{kCatalogGroup};
    for (const ShardReport& shard : status.shards) listed.insert(shard.info.id);
    for (const auto& [host, record] : census.hosts()) {
      if (const auto node = nodes.find(node_of(host)); node != nodes.end() && record.up)
        node->second.waiting +=
            std::ranges::count_if(record.waiting, [&](GroupId id) { return !listed.contains(id); });
    }
  }
  for (auto& [id, node] : nodes) status.nodes.push_back(std::move(node));
  return status;
}

}  // namespace varde::catalog
