#include "simenv/world.h"

#include "base/hash.h"

namespace varde::sim {

World::~World() {
  for (auto& [id, env] : hosts_) {
    env->stick_disk(true);  // No job may run: its program is gone.
    env->crash(Crash::process);
  }
  agenda_.cancel_all(nullptr);
}

SimEnv& World::host(HostId id) {
  std::unique_ptr<SimEnv>& env = hosts_[id];
  if (!env) env = std::make_unique<SimEnv>(*this, id);
  return *env;
}

void World::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool World::run_until(FunctionRef<bool()> done, Duration limit) {
  const Duration end = now() + limit;
  while (!done()) {
    const std::optional<Agenda::Due> due = agenda_.advance(end);
    if (!due) return false;
    ++events_;
    trace_hash_ = Random(trace_hash_ + now().count()).next();
    due->owner != nullptr ? due->owner->handle(due->id) : agenda_.take(due->id)();
  }
  return true;
}

void World::isolate(NodeId node) {
  for (const auto& [id, env] : hosts_) {
    if (node_of(id) == node) continue;
    cut(node, node_of(id));
    cut(node_of(id), node);
  }
}

void World::wall_off(NodeId node) {
  isolate(node);
  walled_off_.insert(node);
  for (const auto& [id, env] : hosts_) {
    if (node_of(id) != node) continue;
    reset_connections(id);
    for (const HostId peer : std::set(env->heard_from_)) {
      if (node_of(peer) != node) env->hear_closed(peer);
    }
  }
}

SimEnv* World::reachable(HostId from, HostId to) const {
  const auto found = hosts_.find(to);
  return found == hosts_.end() || cuts_.contains({node_of(from), node_of(to)}) ? nullptr
                                                                               : found->second.get();
}

Duration World::delay_in_order(HostId from, HostId to, Duration held) {
  const Duration delay = node_of(from) == node_of(to)
                             ? random_.between(1us, 20us)
                             : random_.between(network.latency, network.latency + network.jitter) +
                                   (distance ? distance(node_of(from), node_of(to)) : 0ns);
  Duration& last = last_arrival_[{from, to}];
  last = std::max(last, now() + held + delay);
  return last - now();
}

void World::transmit(HostId from, HostId to, SimEnv::Packet packet, Duration held) {
  for (const Bytes& message : packet) {
    trace_hash_ = hash64(message, trace_hash_);
    if (watch) watch(from, to, message);
  }
  const bool remote = node_of(from) != node_of(to);
  if (remote && (walled_off_.contains(node_of(from)) || walled_off_.contains(node_of(to)))) {
    return after(delay_in_order(to, from), [&env = host(from), to] {
      if (env.up()) env.hear_closed(to);
    });
  }
  if (reachable(from, to) == nullptr || (remote && random_.chance(network.loss))) return;
  if (constexpr size_t kFullPacket = 1400; narrow_.contains(std::minmax({node_of(from), node_of(to)})))
    std::erase_if(packet, [](const Bytes& message) { return message.size() > kFullPacket; });
  if (lost_kind) std::erase_if(packet, [&](const Bytes& message) { return message.starts_with(*lost_kind); });
  const auto shared = std::make_shared<const SimEnv::Packet>(std::move(packet));
  const int copies = remote && random_.chance(network.repeat) ? 2 : 1;
  for (int copy = 0; copy < copies; ++copy) {
    Duration delay = delay_in_order(from, to, held);
    if (copy > 0 || (remote && random_.chance(network.straggle))) {
      delay += random_.between(0ns, network.straggle_time);
    }
    after(delay, [this, from, to, shared] { arrive(from, to, shared); });
  }
}

void World::arrive(HostId from, HostId to, std::shared_ptr<const SimEnv::Packet> packet) {
  SimEnv* env = reachable(from, to);
  if (env == nullptr) return;
  if (env->up()) return env->receive(from, std::move(packet));
  if (env->crashed_ == Crash::process) close_connection(to, from);
}

void World::reset_connections(HostId from) {
  for (const auto& [id, env] : hosts_) {
    if (node_of(id) != node_of(from) && env->up()) env->hear_closed(from);
  }
}

void World::close_connection(HostId from, HostId to) {
  after(delay_in_order(from, to), [this, from, to] {
    if (SimEnv* env = reachable(from, to); env != nullptr && env->up()) env->hear_closed(from);
  });
}

}  // namespace varde::sim
