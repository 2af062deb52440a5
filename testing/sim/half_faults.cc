#include "sim/half_faults.h"

#include <spdlog/spdlog.h>

#include "check/user.h"

namespace varde::sim {
namespace {

constexpr Duration kTimeToAdapt = 12s, kTimeToRecover = 3s, kTimeToBackOff = 2s;
constexpr double kSlowdown = 10;

class HalfFaults {
 public:
  explicit HalfFaults(Cluster& cluster)
      : cluster_(cluster), world_(cluster.world()), random_(world_.random().next()) {}

  Status play_one() {
    const NodeId victim = any_node();
    const Kind kind = strike(victim);
    world_.run_for(random_.between(0s, 4s));
    Status served = Done{};
    const Duration end = world_.now() + kTimeToAdapt;
    for (NodeId node = 1; node <= cluster_.nodes() && served; ++node) {
      if (kind != Kind::narrow_port || node != victim) served = demand_progress(node, end);
    }
    world_.heal();
    world_.costs.reset();
    cluster_.node(victim).for_each_env([](SimEnv& env) { env.processor.speed = 1; });
    world_.run_for(random_.between(0s, kTimeToRecover));
    return served;
  }

 private:
  enum class Kind : uint8_t { broken_pair, one_way, narrow_pair, narrow_port, slow_processor };
  static constexpr std::array kNames{"broken pair", "one-way cut", "narrow pair", "narrow port",
                                     "slow processor"};

  NodeId any_node() { return 1 + random_.below(cluster_.nodes()); }

  Kind strike(NodeId victim) {
    const auto kind = static_cast<Kind>(random_.below(kNames.size()));
    const NodeId other = 1 + (victim + random_.below(cluster_.nodes() - 1)) % cluster_.nodes();
    fault_ = fmt::format("a {} of node {} (and {})", kNames[fmt::underlying(kind)], victim, other);
    spdlog::info("fault: {}", fault_);
    if (kind == Kind::broken_pair || kind == Kind::one_way) world_.cut(victim, other);
    if (kind == Kind::broken_pair) world_.cut(other, victim);
    if (kind == Kind::narrow_pair) world_.narrow(victim, other);
    for (NodeId node = 1; kind == Kind::narrow_port && node <= cluster_.nodes(); ++node) {
      if (node != victim) world_.narrow(victim, node);
    }
    if (kind == Kind::slow_processor) {
      world_.costs.emplace();
      cluster_.node(victim).for_each_env([](SimEnv& env) { env.processor.speed = 1 / kSlowdown; });
    }
    return kind;
  }

  // A pin needs a leader with a majority in every shard, and a commit of the catalogue. The change of a
  // description is a large entry in the catalogue's log.
  Status demand_progress(NodeId node, Duration end) {
    for (const HttpRequest& request : {check::post("/snapshots", R"({"seconds":1})"), large_request()}) {
      std::string why = "nothing";
      const Duration first_asked = world_.now();
      for (;; world_.run_for(100ms)) {
        const Result<HttpResponse> reply = *cluster_.run(cluster_.send(node - 1, request, 10s));
        if (reply && reply->status < 300) break;
        if (reply) why = reply->body;
        // Nodes are asked in turn, so the first try may come after the end. Any try may meet a 429.
        if (reply && reply->status == 429 && world_.now() < first_asked + kTimeToBackOff) continue;
        if (world_.now() >= end)
          return fail(Errc::unavailable, "with {}, node {} says to {}: {}", fault_, node, request.target,
                      why);
      }
    }
    return Done{};
  }

  HttpRequest large_request() {
    HttpRequest request = check::post("/collections/" + check::collection_name("roads"),
                                      fmt::format(R"({{"description":"{:x>3000}"}})", random_.next()));
    request.method = "PATCH";
    return request;
  }

  Cluster& cluster_;
  World& world_;
  Random random_;
  std::string fault_;
};

}  // namespace

void lose_what_goes_round(World& world) {
  constexpr Verb kRelayed = 202;  // As in replication/links.cc.
  world.lost_kind = encode(kRelayed).front();
}

std::vector<check::Violation> play_half_faults(Cluster& cluster, int faults) {
  if (faults == 0) return {};
  HalfFaults play(cluster);
  for (; faults > 0; --faults) {
    if (const Status played = play.play_one(); !played) return {{"progress", played.error().detail}};
  }
  return {};
}

}  // namespace varde::sim
