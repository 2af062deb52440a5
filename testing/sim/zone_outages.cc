#include "sim/zone_outages.h"

#include <spdlog/spdlog.h>

#include "check/user.h"

namespace varde::sim {
namespace {

constexpr Duration kFailoverTime = 5s, kSpreadingTime = 2min;
constexpr Duration kNewsTime = 2s;  // At first, /cluster still shows a node's last life.

class ZoneOutages {
 public:
  explicit ZoneOutages(Cluster& cluster)
      : cluster_(cluster), world_(cluster.world()), random_(world_.random()) {}

  Status play_one() {
    TRY(await_spread());
    if (random_.chance(0.15)) cluster_.add_node();
    requests_.spawn(give_orders());
    await_changes_of_members(1 + random_.below(uint64_t{1} << random_.below(7)));
    const uint32_t zone = draining_ != 0 && random_.chance(0.6) ? zone_of(draining_) : zone_of(any_node());
    take_away(zone);
    Status served = demand_progress(zone);
    world_.run_for(random_.between(0s, Duration(random_.chance(0.3) ? 6s : 1s)));
    spdlog::info("zone {} returns", zone);
    world_.heal();
    for (NodeId id = 1; id <= cluster_.nodes(); ++id) {
      cluster_.node(id).pause(false);
      cluster_.node(id).start();
    }
    return served;
  }

 private:
  [[nodiscard]] uint32_t zone_of(NodeId node) const { return cluster_.options().zone_of(node); }
  NodeId any_node() { return 1 + random_.below(cluster_.nodes()); }

  [[nodiscard]] bool survives_any_zone(const auto& nodes) const {
    return std::ranges::all_of(nodes, [&](NodeId node) {
      return 2 * std::ranges::count(nodes, zone_of(node), [&](NodeId other) { return zone_of(other); }) <
             std::ssize(nodes);
    });
  }

  [[nodiscard]] bool is_spread(const Survey& survey) const {
    std::set<std::pair<GroupId, NodeId>> sound;
    for (NodeId id = 1; id <= cluster_.nodes(); ++id) {
      cluster_.node(id).for_each_group([&](const Group& group) {
        if (group.has_applied(1)) sound.emplace(group.id(), id);
      });
    }
    const auto is_safe = [&](GroupId group, const auto& nodes) {
      return survives_any_zone(nodes) &&
             std::ranges::all_of(nodes, [&](NodeId node) { return sound.contains({group, node}); });
    };
    return survey.from_the_catalogue && survey.up.size() == cluster_.nodes() &&
           is_safe(kCatalogGroup, survey.catalogue) &&
           std::ranges::all_of(survey.shards,
                               [&](const ShardState& shard) { return is_safe(shard.id, shard.replicas); });
  }

  // A long outage leaves replicas doubled up in the other zones, or on their way there.
  Status await_spread() {
    bool was_spread = false;
    for (const Duration end = world_.now() + kSpreadingTime; world_.now() < end;) {
      world_.run_for(kNewsTime);
      const std::optional<Survey> survey = *cluster_.run(cluster_.survey(any_node(), 1s));
      const bool spread = requests_.size() == 0 && survey && is_spread(*survey);
      if (std::exchange(was_spread, spread) && spread) return Done{};
    }
    return fail(Errc::unavailable, "the replicas have not spread over all zones");
  }

  Task<> give_orders() {
    const auto drain = [&](const char* method) {
      return order({method, fmt::format("/cluster/nodes/{}/drain", draining_)});
    };
    if (draining_ != 0) co_await drain("DELETE");
    draining_ = random_.chance(0.7) ? any_node() : 0;
    if (draining_ != 0) co_await drain("PUT");
    if (random_.chance(0.25)) {
      HttpRequest request =
          check::post("/cluster/settings", fmt::format(R"({{"replicas":{}}})", random_.chance(0.5) ? 3 : 5));
      request.method = "PATCH";
      co_await order(std::move(request));
    }
    if (random_.chance(0.6)) co_await order(draw_splits(random_));
  }

  // Until it is answered, so that two nodes are never draining at once.
  Task<> order(HttpRequest request) {
    request.headers.emplace_back("idempotency-key", fmt::format("{:x}", random_.next()));
    for (;;) {
      const Result<HttpResponse> reply = co_await cluster_.send(any_node() - 1, request, 2s);
      if (reply && reply->status < 500) co_return;
      co_await cluster_.sleep(100ms);
    }
  }

  void await_changes_of_members(uint64_t changes) {
    const auto versions = [&] {
      uint64_t sum = 0;
      for (NodeId id = 1; id <= cluster_.nodes(); ++id)
        cluster_.node(id).for_each_group([&](const Group& group) { sum += group.members().version; });
      return sum;
    };
    uint64_t seen = versions();
    world_.run_until(
        [&] {
          const uint64_t now = versions();
          return std::exchange(seen, now) != now && --changes == 0;
        },
        3s);
    if (random_.chance(0.5)) world_.run_for(random_.between(0ns, 4 * world_.network.latency + 2ms));
  }

  void take_away(uint32_t zone) {
    enum class Way : uint8_t { killed, frozen, cut_off };
    const auto way = static_cast<Way>(random_.below(3));
    spdlog::info("zone {} is {}", zone, std::array{"killed", "frozen", "cut off"}[fmt::underlying(way)]);
    for (NodeId id = 1; id <= cluster_.nodes(); ++id) {
      if (zone_of(id) != zone) continue;
      if (way == Way::killed) cluster_.node(id).crash(random_.chance(0.5) ? Crash::process : Crash::power);
      if (way == Way::frozen) cluster_.node(id).pause(true);
      for (NodeId other = 1; way == Way::cut_off && other <= cluster_.nodes(); ++other) {
        if (zone_of(other) == zone) continue;
        world_.cut(id, other);
        world_.cut(other, id);
      }
    }
  }

  // A pin needs a leader with a majority in every shard, and a commit of the catalogue.
  Status demand_progress(uint32_t lost_zone) {
    NodeId asked = any_node();
    while (zone_of(asked) == lost_zone) asked = any_node();
    std::string why;
    for (const Duration end = world_.now() + kFailoverTime; world_.now() < end; world_.run_for(100ms)) {
      const Result<HttpResponse> reply = *cluster_.run(
          cluster_.send(asked - 1, check::post("/snapshots", R"({"seconds":1})"), end - world_.now()));
      if (reply && reply->status == 201) return Done{};
      if (reply || why.empty()) why = reply ? reply->body : reply.error().detail;
    }
    return fail(Errc::unavailable, "without zone {}, node {} says: {}", lost_zone, asked, why);
  }

  Cluster& cluster_;
  World& world_;
  Random& random_;
  NodeId draining_ = 0;
  Scope requests_;
};

}  // namespace

std::vector<check::Violation> play_zone_outages(Cluster& cluster, int outages) {
  ZoneOutages play(cluster);
  for (; outages > 0; --outages) {
    if (const Status played = play.play_one(); !played) return {{"progress", played.error().detail}};
  }
  return {};
}

}  // namespace varde::sim
