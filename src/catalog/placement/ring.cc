#include "catalog/placement/ring.h"

#include <algorithm>
#include <numeric>

namespace varde::catalog::placement {
namespace {

// Scatters the nodes of a zone, so that those that join together do not stand together.
uint64_t scatter(NodeId node) { return Random(node).next(); }

// For each size of team, the fewest pairs that must share a zone.
std::vector<int> fewest_pairs(const std::vector<int>& nodes_in_zone, uint32_t largest) {
  std::vector<int> added;  // A zone's k-th member adds k pairs.
  for (const int nodes : nodes_in_zone) {
    for (int member = 0; member < std::min(nodes, static_cast<int>(largest)); ++member)
      added.push_back(member);
  }
  std::ranges::sort(added);
  added.resize(largest, static_cast<int>(largest));
  std::vector<int> pairs{0};
  std::partial_sum(added.begin(), added.end(), std::back_inserter(pairs));
  return pairs;
}

bool has_many_nodes(const Cluster& cluster) {
  return std::ranges::count(cluster.hosts, 0, [](const Host& host) { return lane_of(host.id); }) >= 18;
}

}  // namespace

// Up to nine hosts are all within reach of each other. A few more share their rounds with as few peers as
// they can. Many have peers enough that none inherits a fifth of another's shards (journal/heirs.md).
Ring::Ring(const Cluster& cluster)
    : scatters_(has_many_nodes(cluster)),
      reach_(std::max(scatters_                   ? 7U
                      : cluster.hosts.size() < 10 ? 4U
                                                  : 3U,
                      cluster.replicas)) {
  struct Node {
    std::vector<Seat*> lanes;
    bool open = false, silent = false;
  };
  std::map<std::string_view, std::map<uint64_t, Node>> zones;
  for (const Host& host : cluster.hosts) {
    Seat& added = seat(host.id);
    added.up = host.up;
    added.leaving = host.leaving;
    added.awaited = host.awaited || !(host.up || host.leaving);
    added.slow = host.slow;
    added.sated = host.sated;
    added.far = host.far;
    added.free_bytes = host.free_bytes;
    added.open = host.up && host.fit && !host.leaving;
    if (host.leaving) continue;
    Node& node = zones[host.zone][scatter(node_of(host.id))];
    node.lanes.push_back(&added);
    node.open |= added.open;
    node.silent |= !added.up;
  }

  // Each zone is stretched round the whole ring, once for each lane.
  std::vector<std::pair<double, Seat*>> angles;
  std::vector<int> open_nodes, open_soon;
  for (const auto& [name, nodes] : zones) {
    open_nodes.push_back(0);
    open_soon.push_back(0);
    double rank = 0;
    for (const auto& [order, node] : nodes) {
      open_nodes.back() += node.open ? 1 : 0;
      open_soon.back() += node.open || node.silent ? 1 : 0;
      double turns = (rank++ + 0.5) / static_cast<double>(nodes.size());
      for (Seat* lane : node.lanes) {
        lane->zone = static_cast<uint32_t>(open_nodes.size());
        angles.emplace_back(turns++ / static_cast<double>(node.lanes.size()), lane);
      }
    }
  }
  std::ranges::sort(angles, {},
                    [](const auto& at) { return std::tuple(at.first, at.second->zone, at.second->id); });
  for (const auto& [angle, placed] : angles) {
    placed->place = static_cast<uint32_t>(ring_.size());
    ring_.push_back(placed);
  }
  least_zone_pairs_ = fewest_pairs(open_nodes, cluster.replicas);
  least_zone_pairs_soon_ = fewest_pairs(open_soon, cluster.replicas);
}

double Ring::mean(Measure measure) const {
  double total = 0;
  for (const Seat* placed : ring_) total += placed->*measure;
  return total / static_cast<double>(std::max<size_t>(ring_.size(), 1));
}

double Ring::mean_at_work(Measure measure) const {
  double total = 0, hosts = 0;
  for (const Seat* placed : ring_) {
    if (!placed->up) continue;
    total += placed->*measure;
    ++hosts;
  }
  return total / std::max(hosts, 1.0);
}

double Ring::least(Measure measure) const {
  double least = mean(measure);
  for (const Seat* placed : ring_) least = placed->open ? std::min(least, placed->*measure) : least;
  return least;
}

int Ring::zone_pairs(const Team& team) {
  int pairs = 0;
  for (size_t i = 0; i < team.size(); ++i) {
    for (size_t j = 0; j < i; ++j) pairs += team[i]->zone == team[j]->zone ? 1 : 0;
  }
  return pairs;
}

Ring::Misfit Ring::misfit(const Seat& seat, const Team& team) const {
  Misfit misfit;
  for (const Seat* member : team) {
    const size_t apart = std::max(seat.place, member->place) - std::min(seat.place, member->place);
    misfit.same_node += node_of(member->id) == node_of(seat.id) ? 1 : 0;
    misfit.same_zone += member->zone == seat.zone ? 1 : 0;
    misfit.strangers += std::min(apart, ring_.size() - apart) > reach_ ? 1 : 0;
  }
  return misfit;
}

Seat* Ring::best_among(size_t first, size_t count, size_t step, const Team& team, Price price,
                       bool minds_strangers) const {
  Seat* best = nullptr;
  std::tuple<int, bool, int, bool> best_fit;
  double best_price = 0;
  for (size_t i = 0; i < count; ++i) {
    Seat* candidate = ring_[(first + i * step) % ring_.size()];
    if (!candidate->open) continue;
    const auto [same_node, same_zone, strangers] = misfit(*candidate, team);
    const std::tuple fit(same_zone, candidate->slow, minds_strangers ? strangers : 0,
                         !candidate->can_receive());
    if (same_node > 0 || (best && best_fit < fit)) continue;
    const double asked = price(*candidate);
    if (best && best_fit == fit && best_price <= asked) continue;
    best = candidate;
    best_fit = fit;
    best_price = asked;
  }
  return best;
}

Seat* Ring::further_than(Seat& near, const Team& team, Price price, double gain) const {
  const size_t count = std::min<size_t>(16 * reach_ + 1, ring_.size());
  Seat* far = best_among(team.front()->place + ring_.size() - count / 2, count, 1, team, price,
                         /*minds_strangers=*/false);
  const bool pays = far && far->slow <= near.slow &&
                    misfit(*far, team).same_zone <= misfit(near, team).same_zone &&
                    price(*far) + gain < price(near);
  return pays ? far : &near;
}

Seat* Ring::recruit(const Team& team, Price price, uint64_t salt) const {
  if (team.empty()) {
    constexpr size_t kSample = 40;
    constexpr size_t kStep = 1'000'003;  // A prime, so that a small ring is visited whole.
    Seat* best = best_among(salt >> 32, std::min(kSample, ring_.size()), kStep, team, price);
    return best ? best : best_among(0, ring_.size(), 1, team, price);
  }
  for (size_t reach = reach_;; reach *= 4) {
    const size_t count = std::min(2 * reach + 1, ring_.size());
    Seat* best = best_among(team.front()->place + ring_.size() - count / 2, count, 1, team, price);
    const int unavoidable = least_zone_pairs_[team.size() + 1] - least_zone_pairs_[team.size()];
    if ((best && misfit(*best, team).same_zone <= unavoidable) || count == ring_.size()) return best;
  }
}

}  // namespace varde::catalog::placement
