#include "sim/disk_ledger.h"

#include <spdlog/spdlog.h>

namespace varde::sim {
namespace {

constexpr Duration kLookPeriod = 500ms;
constexpr Duration kNewsTime = 1200ms;  // At first, /cluster still shows a node's last life.

}  // namespace

DiskLedger::DiskLedger(Cluster& cluster, uint32_t most_tolerance)
    : cluster_(cluster), most_tolerance_(most_tolerance), tolerance_(cluster.options().nodes >= 3 ? 1 : 0) {
  watching_.spawn(watch());
}

uint32_t DiskLedger::tolerance_on(NodeId node) const {
  const auto found = bad_.find(node);
  return found == bad_.end() ? tolerance_ : found->second.loss.past_tolerance.value_or(tolerance_);
}

bool DiskLedger::hides_damage(NodeId node) const {
  const auto found = bad_.find(node);
  return found != bad_.end() && found->second.loss.hidden;
}

bool DiskLedger::admit(NodeId node, Loss loss) {
  std::map<NodeId, Entry> bad = bad_;
  bad[node] = {loss, cluster_.now()};
  uint32_t in_service = 0;
  for (const auto& [id, entry] : bad) {
    in_service += drained_.contains(id) ? 0 : 1;
    // The groups of that time had the drained nodes too.
    if (entry.loss.past_tolerance && bad.size() > std::max(*entry.loss.past_tolerance, 1U)) return false;
  }
  if (tolerance_ == 0 || in_service > tolerance_) return false;
  bad_ = std::move(bad);
  return true;
}

Task<> DiskLedger::watch() {
  for (size_t round = 0;; ++round) {
    co_await cluster_.sleep(kLookPeriod);
    for (NodeId id = 1; id <= cluster_.nodes(); ++id) {
      if (bad_.contains(id) ? !hides_damage(id) : id == 1 + round % cluster_.nodes())
        watching_.spawn(look_from(id));
    }
  }
}

Task<> DiskLedger::look_from(NodeId node) {
  const std::optional<Survey> survey = co_await cluster_.survey(node, kLookPeriod / 2);
  const bool in_touch = survey && survey->from_the_catalogue;
  if (in_touch) {
    if (survey->catalogue.size() >= 3) informed_.insert(node);
    // A group that moves has more voters for a while than it will keep.
    size_t fewest = std::min(survey->catalogue.size(), survey->staying);
    for (const ShardState& shard : survey->shards) {
      fewest = std::min(fewest, std::set(shard.replicas.begin(), shard.replicas.end()).size());
    }
    if (fewest > 0) tolerance_ = std::clamp<uint32_t>((fewest - 1) / 2, tolerance_, most_tolerance_);
    if (survey->moves == 0) drained_.insert(survey->drained.begin(), survey->drained.end());
  }
  const auto entry = bad_.find(node);
  if (entry == bad_.end() || entry->second.loss.hidden) co_return;
  if (!in_touch || !survey->up.contains(node) || survey->waiting > 0) {
    entry->second.doubted_at = cluster_.now();
  } else if (cluster_.now() - entry->second.doubted_at >= kNewsTime) {
    spdlog::info("the disk of node {} counts as repaired", node);
    bad_.erase(entry);
  }
}

}  // namespace varde::sim
