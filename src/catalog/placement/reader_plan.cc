#include "catalog/placement/reader_plan.h"

#include <numeric>
#include <unordered_map>

#include "catalog/placement/borders.h"
#include "catalog/placement/grain.h"

namespace varde::catalog::placement {
namespace {

constexpr double kHostsOfAPlace = 0.25;  // Of all.
// A leader's readers stand in its own circle of hosts, so that few pairs have anything to say to each other.
constexpr size_t kCircle = 32;
constexpr size_t kNearby = 32;  // Shards along the curve, each way, that may be of the same place.

class Planner {
 public:
  explicit Planner(const ReaderCluster& cluster) : cluster_(cluster), held_(cluster.hosts.size()) {
    for (size_t seat = 0; seat < cluster.hosts.size(); ++seat) seats_[cluster.hosts[seat].id] = seat;
    for (const ReaderCluster::Shard& shard : cluster.shards) {
      std::vector<HostId>& readers = readers_.emplace_back(shard.info.readers);
      std::erase_if(readers, [&](HostId host) { return !may_keep(host, shard.info); });
      for (const HostId host : readers) ++held_[seats_.at(host)];
    }
  }

  std::vector<ShardInfo> plan() {
    const std::vector<size_t> wanted = wanted_numbers();
    std::vector<size_t> short_of_some;
    for (size_t index = 0; index < wanted.size(); ++index) {
      for (; readers_[index].size() > wanted[index]; readers_[index].pop_back())
        --held_[seats_.at(readers_[index].back())];
      if (readers_[index].size() < wanted[index]) short_of_some.push_back(index);
    }
    size_t allowance = cluster_.allowance;
    for (const size_t index : short_of_some) {
      while (allowance > 0 && readers_[index].size() < wanted[index] && add_a_reader(index)) --allowance;
    }
    std::vector<ShardInfo> changed;
    for (size_t index = 0; index < wanted.size(); ++index) {
      const ShardInfo& info = cluster_.shards[index].info;
      if (readers_[index] != info.readers || (info.readers_version == 0 && !info.readers.empty()))
        changed.emplace_back(info).readers = readers_[index];
    }
    return changed;
  }

 private:
  [[nodiscard]] bool may_keep(HostId host, const ShardInfo& shard) const {
    const auto seat = seats_.find(host);
    return seat != seats_.end() && cluster_.hosts[seat->second].keeps &&
           std::ranges::count(shard.replicas, host) == 0;
  }

  // A share is an estimate, so a shard keeps a reader that it nearly deserves.
  [[nodiscard]] size_t deserved(size_t index) const {
    if (!has_hosts_for_readers(cluster_.hosts.size())) return 0;
    const auto& [info, bytes, share] = cluster_.shards[index];
    if (!share) return info.readers.size();
    const double copies = *share * kHostsOfAPlace * static_cast<double>(cluster_.hosts.size());
    const auto beyond_the_voters = [&](double all) {
      return static_cast<size_t>(std::max(all - static_cast<double>(info.replicas.size()), 0.0));
    };
    return std::clamp(info.readers.size(), beyond_the_voters(copies), beyond_the_voters(1.3 * copies + 0.5));
  }

  // Together they may take the room of one more copy of the map, and the smallest shards come first.
  [[nodiscard]] std::vector<size_t> wanted_numbers() const {
    std::vector<size_t> order(readers_.size()), wanted(readers_.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, {}, [&](size_t index) {
      return std::pair(readers_[index].empty(), cluster_.shards[index].bytes);
    });
    uint64_t room = 0;
    for (const ReaderCluster::Shard& shard : cluster_.shards) room += shard.bytes;
    for (const size_t index : order) {
      const uint64_t bytes = std::max<uint64_t>(cluster_.shards[index].bytes, 1);
      const size_t afforded = std::min({deserved(index), room / bytes, size_t{cluster_.most}});
      room -= afforded * bytes;
      wanted[index] = std::max<size_t>(afforded, cluster_.fewest);
    }
    return wanted;
  }

  // How much of the shard's place each host has. But one that reads just an adjoining shard is the best of
  // all, since it can then answer a search of both by itself.
  std::unordered_map<HostId, int> crowding_around(size_t index) {
    constexpr int kForAVote = 4, kForAReader = 2, kForAdjoining = -3;
    if (borders_.empty()) {
      std::vector<Group> groups;
      groups.reserve(cluster_.shards.size());
      for (const ReaderCluster::Shard& shard : cluster_.shards) groups.push_back({.keys = shard.info.keys});
      borders_ = borders_of(groups);
    }
    std::set<size_t> near;
    for (size_t other = index - std::min(index, kNearby); other < std::min(index + kNearby, readers_.size());
         ++other)
      near.insert(other);
    for (const Border& border : borders_[index]) near.insert(border.with);
    std::unordered_map<HostId, int> crowding;
    std::set<HostId> adjoining;
    for (const size_t other : near) {
      for (const HostId host : cluster_.shards[other].info.replicas) crowding[host] += kForAVote;
      for (const HostId host : readers_[other]) crowding[host] += kForAReader;
    }
    for (const Border& border : borders_[index])
      adjoining.insert(readers_[border.with].begin(), readers_[border.with].end());
    for (const HostId host : adjoining) crowding[host] += kForAdjoining;
    return crowding;
  }

  bool add_a_reader(size_t index) {
    const ShardInfo& shard = cluster_.shards[index].info;
    const auto leader = seats_.find(shard.leader);
    if (leader == seats_.end()) return false;
    const size_t hosts = cluster_.hosts.size(), circles = std::max<size_t>(hosts / kCircle, 1);
    const size_t circle = leader->second * circles / hosts;
    const auto first_of = [&](size_t number) { return (number * hosts + circles - 1) / circles; };
    std::unordered_map<HostId, int> crowding = crowding_around(index);
    const auto cost = [&](size_t seat) {
      const HostId host = cluster_.hosts[seat].id;
      const auto shares_its_node = [&](HostId other) { return node_of(other) == node_of(host); };
      return std::tuple(std::ranges::any_of(shard.replicas, shares_its_node), crowding[host], held_[seat]);
    };
    std::optional<size_t> best;
    for (size_t seat = first_of(circle); seat < first_of(circle + 1); ++seat) {
      const ReaderCluster::Host& host = cluster_.hosts[seat];
      if (!host.takes || !may_keep(host.id, shard) || std::ranges::count(readers_[index], host.id) > 0)
        continue;
      if (!best || cost(seat) < cost(*best)) best = seat;
    }
    if (!best) return false;
    readers_[index].push_back(cluster_.hosts[*best].id);
    ++held_[*best];
    return true;
  }

  const ReaderCluster& cluster_;
  std::unordered_map<HostId, size_t> seats_;  // Never iterated.
  std::vector<size_t> held_;                  // By seat.
  std::vector<std::vector<HostId>> readers_;  // By shard.
  std::vector<Borders> borders_;              // Likewise, once they are needed.
};

}  // namespace

bool has_hosts_for_readers(size_t hosts) { return grain::keeps_teams_apart(hosts); }

std::vector<ShardInfo> plan_readers(const ReaderCluster& cluster) { return Planner(cluster).plan(); }

}  // namespace varde::catalog::placement
