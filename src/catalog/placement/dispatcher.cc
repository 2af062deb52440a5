#include "catalog/placement/dispatcher.h"

#include <algorithm>

#include "catalog/leader/departures.h"
#include "catalog/placement/move_log.h"

namespace varde::catalog {
namespace {

constexpr Duration kIdlePlanningPeriod = 5s, kLongestPlanningPeriod = 1min;
constexpr Duration kResendPeriod = 1s;
constexpr Duration kHandoverTime = 5s, kLeastCopyTime = 30s;
constexpr Duration kLongestStandby = 1h;  // Logs are kept for it meanwhile, as far as memory allows.
constexpr size_t kMostGroupsInATurn = 300;
constexpr uint64_t kSlowestCopyBytesPerSecond = 1 << 20;

bool is_done(const Move& move, const placement::Group& group) {
  return group.replicas == move.replicas && !group.has_learners && group.leader == move.leader &&
         std::ranges::includes(move.standbys, group.standbys);
}

}  // namespace

Task<> Dispatcher::run(bool changed) {
  const Instant now = rpc_.env().now();
  if (changed || !under_way_.empty() || now < returns_end_) changed_at_ = now;
  // A plan that found nothing to do will do so again, once the last changes have settled.
  const Duration idle_period =
      std::clamp(4 * (planned_at_ - changed_at_), kIdlePlanningPeriod, kLongestPlanningPeriod);
  if (!changed && now - planned_at_ < (under_way_.empty() ? idle_period : kResendPeriod)) co_return;
  // A new leader waits for a round of heartbeats, or it would load the first hosts that it hears.
  const Duration round = census_.longest_rest() + census_.heartbeat_period();
  if (now - started_at_ < (census_.all_up() ? 2 * kShortestHeartbeatPeriod : round)) co_return;
  allowance_.refill(now - std::exchange(planned_at_, now), census_.hosts().size());

  const auto cluster = std::make_shared<placement::Cluster>(
      placement::Cluster{survey_hosts(), survey_groups(), replicas_to_place(state_, census_), allowance_});
  note_returns(cluster->hosts);
  cluster->hosts_are_returning = now < returns_end_;
  std::map<GroupId, UnderWay> going_on;
  MoveLog log;
  for (placement::Group& group : cluster->groups) {
    auto entry = under_way_.extract(group.id);
    if (!entry || is_done(entry.mapped().move, group)) continue;
    if (const std::string_view objection = objection_to(entry.mapped(), group); !objection.empty()) {
      log.given_up(group, objection);
      continue;
    }
    send(entry.mapped(), group.leader);
    group.moving = going_on.insert(std::move(entry)).position->second.move;
  }
  under_way_ = std::move(going_on);

  // Weighing a shard takes a microsecond or two, which for many is too long for the loop.
  const auto plan = [cluster] { return placement::plan(*cluster); };
  placement::Plan planned;
  if (cluster->groups.size() <= kMostGroupsInATurn) {
    planned = plan();
  } else {
    planned = co_await offload(rpc_.env(), Work::costly, plan);
  }
  allowance_ = planned.left;
  for (auto& [index, move, reason] : planned.moves) {
    const placement::Group& group = cluster->groups[index];
    if (adds_a_leaver(state_, move, group.replicas)) continue;  // Drained while the plan was made.
    log.begun(group, move, reason);
    const Duration time =
        move.replicas == group.replicas
            ? kHandoverTime
            : kLeastCopyTime + static_cast<int64_t>(group.bytes / kSlowestCopyBytesPerSecond) * 1s;
    send(under_way_[group.id] = {std::move(move), now + time}, group.leader);
  }
}

std::vector<HostId> Dispatcher::catalog_target() const {
  const auto found = under_way_.find(kCatalogGroup);
  return found == under_way_.end() ? std::vector<HostId>() : found->second.move.replicas;
}

std::vector<placement::Host> Dispatcher::survey_hosts() const {
  std::vector<placement::Host> hosts;
  for (const auto& [id, record] : census_.hosts()) {
    const auto node = state_.nodes.find(node_of(id));
    if (node == state_.nodes.end()) continue;
    const bool dead = !record.up && record.silence >= state_.view.settings.repair_after;
    const bool draining = node->second.state == NodeInfo::State::draining;
    const bool awaited =
        dead && !draining && record.silence - state_.view.settings.repair_after < kLongestStandby;
    hosts.push_back({.id = id,
                     .zone = node->second.zone,
                     .up = is_up(id),
                     .fit = record.trouble.empty(),
                     .leaving = dead || draining,
                     .awaited = awaited,
                     .slow = rpc_.env().now() < record.probation.ends,
                     .free_bytes = record.free_bytes});
    if (record.report.busy > 0) hosts.back().other_load = record.report.other;
    hosts.back().overhead = record.report.overhead;
    hosts.back().sated = record.report.sated;
  }
  const std::string& wanted = state_.view.settings.leader_zone;
  const auto can_lead = [&](const placement::Host& host) {
    return host.zone == wanted && host.up && !host.leaving;
  };
  if (!wanted.empty() && std::ranges::any_of(hosts, can_lead)) {
    for (placement::Host& host : hosts) host.far = host.zone != wanted;
  }
  return hosts;
}

std::vector<placement::Group> Dispatcher::survey_groups() const {
  const Instant now = rpc_.env().now();
  std::vector<placement::Group> groups;
  groups.reserve(state_.shards.cells().size() + 1);
  groups.push_back({.id = kCatalogGroup,
                    .replicas = catalog_.members().listed_by(rpc_.self()),
                    .leader = rpc_.self(),
                    .has_learners = catalog_.members().changing(),
                    .standbys = catalog_.members().standbys});
  for (const auto& [end, cell] : state_.shards.cells()) {
    const ShardInfo& shard = cell.shard;
    if (!cell.whole() || shard.epoch == 0) continue;
    placement::Group& group =
        groups.emplace_back(placement::Group{.id = shard.id, .replicas = shard.replicas, .keys = shard.keys});
    const Census::ShardRecord* record = census_.shard(shard.id);
    if (!record) continue;
    // The census is a log round ahead of the map.
    const ShardReport& report = record->last.report;
    if (std::tie(report.info.members_version, report.info.term) < std::tie(shard.members_version, shard.term))
      continue;
    // A superseded shard finds the keys that were lost with its successor by the team that they shared.
    if (report.info.epoch < shard.epoch) continue;
    group.replicas = report.info.replicas;
    group.leader = report.info.leader;
    group.has_learners = record->last.has_learners;
    group.standbys = record->last.standbys;
    group.bytes = report.bytes + report.history_bytes;
    group.dead_bytes = report.dead_bytes;
    group.load = record->load(now);
    group.settling = now < record->settled_at;
  }
  for (placement::Group& group : groups) {
    std::ranges::sort(group.replicas);
    std::ranges::sort(group.standbys);
  }
  return groups;
}

void Dispatcher::note_returns(const std::vector<placement::Host>& hosts) {
  const std::set<HostId> before = std::exchange(awaited_, {});
  for (const placement::Host& host : hosts) {
    if (host.awaited) awaited_.insert(host.id);
    if (host.up && before.contains(host.id))
      returns_end_ = rpc_.env().now() + state_.view.settings.repair_after;
  }
}

bool Dispatcher::is_up(HostId host) const {
  const auto found = census_.hosts().find(host);
  return found != census_.hosts().end() && found->second.up && !found->second.deposed;
}

std::string_view Dispatcher::objection_to(const UnderWay& under_way, const placement::Group& group) const {
  const Move& move = under_way.move;
  const auto is_missed = [&](HostId host) {
    return !is_up(host) && (host == move.leader || !std::ranges::binary_search(group.replicas, host));
  };
  if (std::ranges::any_of(move.replicas, is_missed)) return "a node that it was going to is down";
  if (rpc_.env().now() >= under_way.give_up_at) return "it has taken too long";
  // The catalogue's own move is seen through, since nothing else would show that it has begun.
  if (move.group == kCatalogGroup) return "";
  if (adds_a_leaver(state_, move, group.replicas)) return "a node that it was going to is being drained";
  return std::ranges::any_of(move.standbys, [&](HostId host) { return is_up(host); }) ? "a node is back" : "";
}

void Dispatcher::send(UnderWay& under_way, HostId leader) {
  const Instant now = rpc_.env().now();
  if (leader == kNoHost || (leader == under_way.sent_to && now - under_way.sent_at < kResendPeriod)) return;
  under_way.sent_to = leader;
  under_way.sent_at = now;
  rpc_.send(leader, under_way.move);
}

}  // namespace varde::catalog
