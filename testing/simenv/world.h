// A whole world of hosts in one thread, in virtual time. The seed decides everything.
//
//   sim::World world(seed);
//   sim::SimEnv& env = world.host(host_id(1, 0));
//   EXPECT_EQ(world.run(env, some_task(env)), 42);
//
// Declare the world before the programs that run in it.
#pragma once

#include "base/env/async.h"
#include "base/function_ref.h"
#include "simenv/objects.h"
#include "simenv/sim_env.h"

namespace varde::sim {

// Between nodes. The hosts of one node always reach each other, in order.
struct NetworkFaults {
  Duration latency = 100us, jitter = 100us;  // One way. Jitter alone keeps packets in order.
  double loss = 0, repeat = 0;
  double straggle = 0;  // The chance that a packet is held, and overtaken, for up to `straggle_time`.
  Duration straggle_time = 100ms;
};

class World {
 public:
  explicit World(uint64_t seed) : random_(seed) {}
  ~World();

  SimEnv& host(HostId id);  // Made, and running, on first use.
  Random& random() { return random_; }
  [[nodiscard]] Duration now() const { return agenda_.now(); }  // True time since the world began.

  [[nodiscard]] HostId running() const { return running_; }  // Whose turn it is, or was last.

  // Runs the callback outside every host, where it may crash any of them.
  void after(Duration delay, Env::Callback callback) { agenda_.add(delay, nullptr, std::move(callback)); }
  void run_for(Duration duration);
  // Asks after every event. False if `limit` passed first.
  bool run_until(FunctionRef<bool()> done, Duration limit = 1min);
  // The result of the future or task, or nothing if `limit` passed first.
  template <class T>
  std::optional<T> run(Future<T> future, Duration limit = 1min) {
    std::optional<T> result;
    Scope scope;
    scope.spawn(store(std::move(future), result));
    run_until([&] { return result.has_value(); }, limit);
    return result;
  }
  template <class T>
  std::optional<T> run(SimEnv& env, Task<T> task, Duration limit = 1min) {
    Scope scope;
    return run(start(env, scope, std::move(task)), limit);
  }

  NetworkFaults network;
  std::function<Duration(NodeId, NodeId)> distance;  // If set: what a packet takes beyond that latency.
  std::shared_ptr<SimObjects> objects = std::make_shared<SimObjects>();
  std::optional<Duration> slice;  // Instead of the real one, so that small requests take several too.
  // A host whose turn takes more effort than this (base/effort.h) stops the world: some path lacks a Meter.
  static constexpr Duration kMostEffort = 25ms;
  Duration most_effort = kMostEffort;
  // As on a host that is never idle: a job in spare time takes so many times its effort, and each slice of a
  // duty waits up to so long. A request that waits for such work without hurrying it then stands still.
  int64_t spare_slowness = 0;
  Duration routine_duties_wait{}, awaited_duties_wait{};
  std::optional<CpuCosts> costs;  // Without them, work takes no time.
  uint64_t thinning = 1;          // As in Env. Work on files costs as if they were whole.
  bool addresses_needed = false;  // Drop what is sent to a node whose address the sender has not learned.
  void cut(NodeId from, NodeId to) { cuts_.emplace(from, to); }  // One way.
  // Both ways, it loses each message that would fill a packet, as where the two ends disagree on the MTU.
  void narrow(NodeId one, NodeId other) { narrow_.insert(std::minmax(one, other)); }
  void isolate(NodeId node);
  // Isolates it behind a firewall that resets its connections, and refuses every new one, on both sides.
  void wall_off(NodeId node);
  void heal() {
    cuts_.clear();
    narrow_.clear();
    walled_off_.clear();
  }
  // Tells `to` that its connection to `from` has closed.
  void close_connection(HostId from, HostId to);
  // Tells all other nodes so at once, even across a cut, as a firewall would.
  void reset_connections(HostId from);
  // Sees every message that leaves a host. It must not act on the world except through after().
  std::function<void(HostId from, HostId to, BytesView message)> watch;
  std::optional<char> lost_kind;  // Every message that starts with this byte is lost.

  // Of every event's time and every message's bytes: equal for equal runs.
  [[nodiscard]] uint64_t trace_hash() const { return trace_hash_; }
  [[nodiscard]] uint64_t events() const { return events_; }

 private:
  friend class SimEnv;

  template <class T>
  static Task<> store(Future<T> future, std::optional<T>& result) {
    result.emplace(co_await future);
  }
  void transmit(HostId from, HostId to, SimEnv::Packet packet, Duration held);
  void arrive(HostId from, HostId to, std::shared_ptr<const SimEnv::Packet> packet);
  Duration delay_in_order(HostId from, HostId to, Duration held = {});
  [[nodiscard]] SimEnv* reachable(HostId from, HostId to) const;

  Random random_;
  Agenda agenda_;
  std::map<HostId, std::unique_ptr<SimEnv>> hosts_;
  std::set<std::pair<NodeId, NodeId>> cuts_, narrow_;
  std::set<NodeId> walled_off_;
  std::map<std::pair<HostId, HostId>, Duration> last_arrival_;
  HostId running_ = kNoHost;
  uint64_t trace_hash_ = 0, events_ = 0;
};

}  // namespace varde::sim
