#include "sim/nemesis.h"

#include <spdlog/spdlog.h>

#include "check/user.h"
#include "sim/leaps.h"

namespace varde::sim {
namespace {

constexpr size_t kMostNewNodes = 3;

}  // namespace

bool FaultPlan::loses_data() const {
  return std::ranges::any_of(
      faults, [](Fault fault) { return fault >= Fault::corrupt_disk && fault <= Fault::old_disk; });
}

Nemesis::Nemesis(Cluster& cluster, uint64_t seed)
    : cluster_(cluster), world_(cluster.world()), random_(seed) {
  world_.watch = [this](HostId from, HostId to, BytesView message) {
    last_of_kind_[message.front()] = {node_of(from), node_of(to)};
  };
}

// Most moments are idle ones. This waits for some kind of message, a rare one as gladly as a common one, and
// mostly returns a node that it concerns.
SimNode& Nemesis::lie_in_wait() {
  if (last_of_kind_.empty() || random_.chance(0.2)) return any_node();
  auto& [from, to] =
      std::next(last_of_kind_.begin(), static_cast<ptrdiff_t>(random_.below(last_of_kind_.size())))->second;
  from = 0;
  if (!world_.run_until([&] { return from != 0; }, 300ms) || random_.chance(0.2)) return any_node();
  SimNode& node = cluster_.node(random_.chance(0.5) ? from : to);
  if (random_.chance(0.5)) world_.run_for(random_.between(0ns, 4 * world_.network.latency + 1ms));
  return node;
}

Duration Nemesis::draw_span(Duration shortest, Duration longest) {
  const int doublings = std::bit_width(static_cast<uint64_t>(longest / shortest));
  return random_.between(shortest, std::max(shortest, longest / (1L << random_.below(doublings))));
}

void Nemesis::rage(const FaultPlan& plan, Duration duration) {
  const auto& [faults, mean_gap, longest] = plan;
  const Duration end = end_ = world_.now() + duration;
  plan_ = plan;
  const bool keeps_five = cluster_.options().settings.replicas == 5 && !plan.has(Fault::replicas);
  if (plan.loses_data()) ledger_.emplace(cluster_, keeps_five ? 2 : 1);
  Duration next_strike = world_.now() + random_.between(0ns, mean_gap);
  if (plan.has(Fault::old_disk)) keep_images();
  while (world_.now() < end) {
    const Duration next_undo = undos_.empty() ? end : undos_.begin()->first;
    world_.run_for(std::max(std::min({end, next_strike, next_undo}) - world_.now(), 0ns));
    if (!undos_.empty() && world_.now() >= next_undo) undos_.extract(undos_.begin()).mapped()();
    if (world_.now() < next_strike) continue;
    // Faults come in bursts too, to catch a recovery in the middle.
    next_strike += random_.chance(0.25) ? draw_span(100us, 500ms) : random_.between(0ns, 2 * mean_gap);
    if (faults.empty()) continue;
    if (plan.has(Fault::old_disk)) keep_images();
    SimNode& node = lie_in_wait();
    next_strike = std::max(next_strike, world_.now());
    if (Undo undo = strike(faults[random_.below(faults.size())], node)) {
      undos_.emplace(world_.now() + draw_span(100ms, longest), std::move(undo));
    }
  }
  ledger_.reset();
}

void Nemesis::heal() {
  spdlog::info("healing");
  if (!ledger_) healed_at_ = world_.now();
  for (auto& [when, undo] : std::exchange(undos_, {})) undo();
  for (NodeId id = 1; id <= cluster_.nodes(); ++id) cluster_.node(id).start();
}

void Nemesis::destroy_a_node() {
  world_.run_for(draw_span(100us, 2s));
  SimNode& node = lie_in_wait();
  spdlog::info("node {} is destroyed", node.id());
  node.crash(any_crash());
  requests_.spawn(trust_the_survivors());
}

// A node whose machine has just rebooted needs every other replica, or an operator
// (docs/internals/replication.md). No disk has lost anything, so trusting it must do no harm. Any other node
// must do without.
Task<> Nemesis::trust_the_survivors() {
  for (int round = 0; round < 3; ++round) {
    co_await cluster_.sleep(2s);
    for (NodeId id = 1; id <= cluster_.nodes(); ++id) {
      if (!cluster_.node(id).doubts_its_disk()) continue;
      emergencies_.push_back({world_.now(), world_.now() + 5s});
      const HttpRequest trust =
          check::post(fmt::format("/cluster/nodes/{}/trust-disk", id), R"({"acceptLoss":true})");
      std::ignore = co_await cluster_.send(id - 1, trust, 5s);
    }
  }
}

Nemesis::Undo Nemesis::strike(Fault fault, SimNode& node) {
  spdlog::info("fault: {} near node {}", kFaultNames[static_cast<size_t>(fault)], node.id());
  if (fault <= Fault::pause) return strike_process(fault, node);
  if (fault <= Fault::closed_connection) return strike_network(fault, node);
  if (fault <= Fault::clock_drift) return strike_clock(fault, node);
  if (fault <= Fault::failing_sync) return strike_disk(fault, node);
  if (fault <= Fault::old_disk) return lose_data(fault, node);
  reshape(fault, node);
  return {};
}

Nemesis::Undo Nemesis::strike_clock(Fault fault, SimNode& node) {
  if (fault == Fault::racing_clock) {
    const auto going = std::make_shared<Done>();
    race_clock(node, draw_span(5ms, 500ms), going);
    return [going] {};
  }
  const Duration jump = draw_span(1ms, random_.chance(0.7) ? 2s : 24h * 30) * (random_.chance(0.5) ? 1 : -1);
  const bool drags = random_.chance(0.5);
  const double rate = 0.95 + 0.1 * random_.unit();
  node.for_each_env([&](SimEnv& env) {
    if (fault == Fault::clock_jump) env.wall_clock_error = jump;
    if (fault == Fault::clock_jump && drags) set_both_clocks(env, jump);
    if (fault == Fault::clock_drift) env.set_clock_rate(rate);
  });
  return {};
}

void Nemesis::race_clock(SimNode& node, Duration gain, std::weak_ptr<Done> going) {
  if (going.expired()) return;
  node.for_each_env([&](SimEnv& env) { set_both_clocks(env, env.wall_clock_error + gain); });
  world_.after(5ms, [this, &node, gain, going] { race_clock(node, gain, going); });
}

void Nemesis::send_away(SimNode& node) {
  if (absent_ != 0) return;
  absent_ = node.id();
  node.crash(any_crash());
  undos_.emplace(random_.between(world_.now(), end_ + std::max(end_ - world_.now(), 0ns) / 2 + 1s),
                 [this, &node] {
                   absent_ = 0;
                   node.start();
                 });
}

void Nemesis::bring_back(SimNode& node) {
  if (node.id() != absent_) node.restart();
}

Nemesis::Undo Nemesis::strike_process(Fault fault, SimNode& node) {
  if (fault == Fault::absence) {
    send_away(node);
    return {};
  }
  if (fault == Fault::saturation) {
    node.for_each_env([](SimEnv& env) {
      env.looks_busy = true;
      env.spare_share = 0;
    });
    return [&node] { node.for_each_env([](SimEnv& env) { env.looks_busy = false; }); };
  }
  if (fault == Fault::pause) {
    node.pause(true);
    return [&node] { node.pause(false); };
  }
  if (fault == Fault::blackout || fault == Fault::brownout) {
    std::vector<SimNode*> dark;
    for (NodeId id = 1; id <= cluster_.nodes(); ++id) {
      if (fault == Fault::blackout || id == node.id() || random_.chance(0.3))
        dark.push_back(&cluster_.node(id));
    }
    for (SimNode* each : dark) each->crash(Crash::power);
    return [this, dark] {
      for (SimNode* each : dark) world_.after(draw_span(1ms, 1s), [this, each] { bring_back(*each); });
    };
  }
  if (fault == Fault::reboot && random_.chance(0.5)) {
    node.retire();
    return [this, &node] {
      if (!node.up()) reboot(node);
      bring_back(node);
    };
  }
  if (fault == Fault::planned_stop) node.retire();
  if (fault == Fault::kill) node.crash(Crash::process);
  if (fault == Fault::power_loss) node.crash(Crash::power);
  if (fault == Fault::reboot) reboot(node);
  return [this, &node] { bring_back(node); };
}

Nemesis::Undo Nemesis::strike_network(Fault fault, SimNode& node) {
  if (fault == Fault::closed_connection) {
    const SimNode& peer = any_node();
    if (&peer != &node)
      node.for_each_env([&](SimEnv& env) { world_.close_connection(env.id(), host_id(peer.id(), 0)); });
    return {};
  }
  if (fault == Fault::bad_network) {
    world_.network.loss = random_.chance(0.7) ? 0.2 * random_.unit() : 0;
    world_.network.repeat = 0.2 * random_.unit();
    world_.network.straggle = 0.3 * random_.unit();
    world_.network.straggle_time = draw_span(1ms, 5s);
    return [this] { world_.network = {world_.network.latency, world_.network.jitter}; };
  }
  if (fault != Fault::partition) world_.isolate(node.id());
  if (fault == Fault::refusals) world_.wall_off(node.id());
  if (fault == Fault::firewall) node.for_each_env([&](SimEnv& env) { world_.reset_connections(env.id()); });
  for (uint64_t cuts = fault == Fault::partition ? 1 + random_.below(2 * cluster_.nodes()) : 0; cuts > 0;
       --cuts) {
    const NodeId from = any_node().id(), to = any_node().id();
    spdlog::info("cutting {} to {}", from, to);
    if (from != to) world_.cut(from, to);
  }
  return [this] {
    spdlog::info("the network heals");
    world_.heal();
  };
}

Nemesis::Undo Nemesis::strike_disk(Fault fault, SimNode& node) {
  node.for_each_env([&](SimEnv& env) {
    if (fault == Fault::slow_disk) env.job_time = draw_span(10ms, 1s);
    if (fault == Fault::stuck_disk) env.stick_disk(true);
    if (fault == Fault::full_disk)
      env.disk().faults.capacity = env.disk().used_bytes() + random_.below(20'000);
    if (fault == Fault::failing_sync) env.disk().faults.sync_failure = random_.unit();
  });
  const size_t emergency = emergencies_.size();
  if (fault == Fault::full_disk) emergencies_.push_back({world_.now()});
  return [this, &node, fault, emergency] {
    spdlog::info("the disk of node {} heals", node.id());
    if (fault == Fault::full_disk) emergencies_[emergency].to = world_.now();
    node.for_each_env([](SimEnv& env) {
      env.job_time = 1ms;
      env.stick_disk(false);
      env.disk().faults = {};
    });
  };
}

void Nemesis::reshape(Fault fault, SimNode& node) {
  if (fault == Fault::split) requests_.spawn(administer(draw_splits(random_)));
  if (fault == Fault::replicas) {
    HttpRequest request =
        check::post("/cluster/settings", fmt::format(R"({{"replicas":{}}})", random_.chance(0.5) ? 3 : 5));
    request.method = "PATCH";
    requests_.spawn(administer(std::move(request)));
  }
  if (fault == Fault::join) add_nodes(1);
  if (fault == Fault::growth) add_nodes(2 + random_.below(2));
  if (fault == Fault::drain && cluster_.nodes() > 3) requests_.spawn(drain(node.id()));
  if (fault == Fault::turnover) {
    size_t leaving = add_nodes(random_.chance(0.7) ? kMostNewNodes : 1);
    for (NodeId id = 1; leaving > 0; ++id) {
      if (drained_.contains(id)) continue;
      // Often that is why they are drained.
      if (plan_.has(Fault::absence) && random_.chance(0.3)) send_away(cluster_.node(id));
      requests_.spawn(drain(id));
      --leaving;
    }
  }
}

size_t Nemesis::add_nodes(size_t wanted) {
  // A founder that is back in its days alone cannot tell them from its own first newcomers.
  if (founder_trusts_strangers_ && ledger_ && ledger_->tolerance_on(1) == 0) return 0;
  const size_t count = std::min(wanted, cluster_.options().nodes + kMostNewNodes - cluster_.nodes());
  for (size_t added = 0; added < count; ++added) cluster_.add_node();
  return count;
}

// It is refused for as long as too few nodes would be left.
Task<> Nemesis::drain(NodeId node) {
  const HttpRequest request{"PUT", fmt::format("/cluster/nodes/{}/drain", node)};
  for (int tries = 0; tries < 10 && world_.now() < end_ && !drained_.contains(node); ++tries) {
    const Result<HttpResponse> reply = co_await cluster_.send(any_node().id() - 1, request, 1s);
    if (reply && reply->status < 300) drained_.insert(node);
    co_await cluster_.sleep(300ms);
  }
}

Task<> Nemesis::administer(HttpRequest request) {
  std::ignore = co_await cluster_.send(any_node().id() - 1, std::move(request), 10s);
}

}  // namespace varde::sim
