#include "simenv/sim_env.h"

#include <algorithm>

#include "base/env/own_effort.h"
#include "simenv/world.h"

namespace varde::sim {
namespace {

constexpr Timestamp kWorldBegins{1'800'000'000'000'000'000};
constexpr Duration kLongestTimer = 50 * 365 * 24h;

Duration scaled(Duration duration, double factor) {
  return factor == 1 ? duration : std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

SimEnv::SimEnv(World& world, HostId id)
    : world_(world),
      id_(id),
      random_(world.random().next()),
      timing_(world.random().next()),
      disk_(world.random().next()),
      clock_base_(timing_.between(1h, 1000h)) {}

Duration SimEnv::local_time() const {
  return in_turn_ ? std::max(world_.now(), processor.free_at()) : world_.now();
}

Instant SimEnv::clock_at(Duration time) const {
  return clock_base_ + scaled(time - clock_based_at_, clock_rate_);
}

Instant SimEnv::now() { return clock_at(local_time()); }

Instant SimEnv::turn_began() { return clock_at(world_.now()); }

uint64_t SimEnv::thinning() const { return world_.thinning; }

void SimEnv::charge(Duration CpuCosts::* price, uint64_t count) {
  if (world_.costs) processor.spend(world_.now(), *world_.costs.*price * count);
}

Timestamp SimEnv::wall_clock() { return kWorldBegins + local_time() + wall_clock_error; }

std::optional<Duration> SimEnv::spare_time() {
  if (!spare_share) return std::nullopt;
  return std::chrono::duration_cast<Duration>(world_.now() * *spare_share);
}

Duration SimEnv::busy_time() {
  const Duration passed = world_.now() - std::exchange(busy_asked_at_, world_.now());
  busy_time_ += looks_busy ? passed : 0ns;
  return busy_time_ + processor.loop_time(local_time());
}

void SimEnv::set_clock_rate(double rate) {
  clock_base_ = now();
  clock_based_at_ = world_.now();
  clock_rate_ = rate;
}

void SimEnv::post(Callback callback) {
  if (crashed_) return;
  posted_.push_back(std::move(callback));
  want_turn();
}

void SimEnv::at_turn_end(Callback callback) {
  if (crashed_) return;
  turn_end_.push_back(std::move(callback));
  want_turn();
}

Env::TimerId SimEnv::start_timer(Duration delay, Callback callback) {
  const Duration wait =
      local_time() - world_.now() + scaled(std::clamp(delay, 0ns, kLongestTimer), 1 / clock_rate_);
  const TimerId timer = world_.agenda_.add(wait + timing_.between(1us, 50us), this, std::move(callback));
  if (crashed_) cancel_timer(timer);
  return timer;
}

void SimEnv::cancel_timer(TimerId timer) { world_.agenda_.take(timer); }

std::shared_ptr<ObjectStore> SimEnv::objects_at(const Destination& /*destination*/) { return world_.objects; }

void SimEnv::when_due(Duty kind, Callback slice) {
  const Duration longest = kind == Duty::routine ? world_.routine_duties_wait : world_.awaited_duties_wait;
  start_timer(longest > 0ns ? timing_.between(0ns, longest) : 0ns, std::move(slice));
}

void SimEnv::offload(Work kind, Callback job, Callback done) {
  if (crashed_) return;
  worker(kind).jobs.push_back({std::move(job), std::move(done)});
  start_job(kind);
}

void SimEnv::start_job(Work kind) {
  if (worker(kind).busy || worker(kind).jobs.empty() || is_stuck(kind)) return;
  worker(kind).busy = true;
  const Duration longest = kind == Work::background || kind == Work::spare ? 10 * job_time : job_time;
  world_.agenda_.add(local_time() - world_.now() + timing_.between(longest / 10, longest), this,
                     [this, kind] { finish_job(kind); });
}

// A job takes effect at the end of its time, so that nothing it syncs is durable early.
void SimEnv::finish_job(Work kind) {
  std::deque<Job>& jobs = worker(kind).jobs;
  worker(kind).busy = false;
  if (is_stuck(kind)) return;
  // Jobs that share a pool of threads may overtake each other.
  if (kind != Work::log) std::swap(jobs.front(), jobs[timing_.below(std::min<size_t>(jobs.size(), 2))]);
  Job job = std::move(jobs.front());
  jobs.pop_front();
  const Effort of_the_loop = effort;
  const uint64_t moved_before = disk_.bytes_moved(world_.thinning);
  disk_.on_the_loop = false;
  job.run();
  disk_.on_the_loop = in_turn_;
  const Duration took = std::exchange(effort, of_the_loop).total - of_the_loop.total;
  if (kind == Work::spare && world_.spare_slowness > 0) {
    worker(kind).busy = true;
    worker(kind).unpaid = std::move(job.done);
    world_.agenda_.add(took * world_.spare_slowness, this, [this, kind] { work_off(kind, 0ns); });
    return;
  }
  if (world_.costs && (kind == Work::background || kind == Work::spare)) {
    const uint64_t bytes = disk_.bytes_moved(world_.thinning) - moved_before;
    worker(kind).busy = true;
    worker(kind).unpaid = std::move(job.done);
    return work_off(kind, world_.costs->file_byte * bytes);
  }
  if (kind == Work::log) charge(&CpuCosts::sync);
  job.done();
  start_job(kind);
}

// The shares are what Linux gives the real threads beside a loop that never rests.
void SimEnv::work_off(Work kind, Duration cost) {
  if (cost <= 0ns) {
    worker(kind).busy = false;
    std::exchange(worker(kind).unpaid, nullptr)();
    return start_job(kind);
  }
  world_.after(std::clamp<Duration>(cost, 100us, 1ms), [=, this, life = lives_,
                                                        since = processor.mark(world_.now())] {
    if (life != lives_) return;
    const Duration left = processor.work_off(cost, since, world_.now(), kind == Work::spare ? 0.035 : 0.25);
    left > 0ns ? work_off(kind, left) : post([=, this] { work_off(kind, 0ns); });
  });
}

void SimEnv::stick_disk(bool stuck) {
  stuck_ = stuck;
  for (const Work kind : {Work::log, Work::background, Work::spare, Work::read, Work::costly})
    start_job(kind);
}

Duration SimEnv::slice() const { return world_.slice.value_or(Env::slice()); }

void SimEnv::send(HostId to, Bytes message) {
  if (crashed_) return;
  if (world_.addresses_needed && node_of(to) != node_of(id_) && !known_.contains(node_of(to))) return;
  auto packet = std::ranges::find(outbox_, to, &std::pair<HostId, Packet>::first);
  if (packet == outbox_.end()) packet = outbox_.insert(packet, {to, {}});
  if (auto held = held_.extract(to)) std::ranges::move(held.mapped(), std::back_inserter(packet->second));
  packet->second.push_back(std::move(message));
  want_turn();
}

void SimEnv::send_within(Duration patience, HostId to, Bytes message) {
  if (crashed_ || patience <= 0ns) return send(to, std::move(message));
  held_[to].push_back(message);
  start_timer(patience, [this, to, message = std::move(message)] {
    if (std::erase(held_[to], message) > 0) send(to, message);
  });
}

void SimEnv::receive(HostId from, std::shared_ptr<const Packet> packet) {
  if (heard_from_.insert(from).second) known_.insert(node_of(from));
  handle(world_.agenda_.add(0ns, this, [this, from, packet = std::move(packet)] {
    if (node_of(from) != node_of(id_)) charge(&CpuCosts::packet);
    for (const Bytes& message : *packet) {
      charge(&CpuCosts::message);
      charge(&CpuCosts::network_byte, message.size());
      if (receiver_ != nullptr) receiver_->receive(from, message);
    }
  }));
}

void SimEnv::hear_closed(HostId peer) {
  handle(world_.agenda_.add(0ns, this, [this, peer] {
    if (receiver_ != nullptr) receiver_->closed(peer);
  }));
}

void SimEnv::handle(Agenda::EventId event) {
  inbox_.push_back(event);
  if (paused_ || awaits_processor_) return;
  if (processor.free_at() <= world_.now()) return run_turn();
  awaits_processor_ = true;
  world_.after(processor.free_at() - world_.now(), [this] {
    awaits_processor_ = false;
    if (!crashed_) handle(world_.agenda_.add(0ns, this, [] {}));
  });
}

void SimEnv::want_turn() {
  if (in_turn_ || std::exchange(turn_wanted_, true)) return;
  world_.agenda_.add(0ns, this, [] {});
}

void SimEnv::run_turn() {
  in_turn_ = disk_.on_the_loop = true;
  world_.running_ = id_;
  turn_wanted_ = false;
  charge(&CpuCosts::turn);
  const Duration effort_before = effort.total;
  effort_of_other_hosts = effort_before - effort_;
  for (const Agenda::EventId event : inbox_) {
    if (const Callback callback = world_.agenda_.take(event)) callback();
  }
  const auto events = std::max<int64_t>(std::ssize(inbox_), 1);  // Several, if it was paused or busy.
  inbox_.clear();
  while (!posted_.empty() || !turn_end_.empty()) {
    std::deque<Callback>& queue = posted_.empty() ? turn_end_ : posted_;
    const Callback callback = std::move(queue.front());
    queue.pop_front();
    callback();
  }
  VARDE_CHECK(effort.total - effort_before <= events * world_.most_effort);
  effort_ = own_effort();
  for (auto& [to, packet] : outbox_) {
    const bool remote = node_of(to) != node_of(id_);
    if (remote) charge(&CpuCosts::packet);
    for (const Bytes& message : packet) charge(&CpuCosts::network_byte, message.size());
    world_.transmit(id_, to, std::move(packet), local_time() - world_.now() + (remote ? send_delay : 0ns));
  }
  outbox_.clear();
  in_turn_ = disk_.on_the_loop = false;
  if (after_turn) after_turn();
}

void SimEnv::pause(bool paused) {
  paused_ = paused;
  if (!paused && !crashed_) world_.agenda_.add(0ns, this, [] {});
}

void SimEnv::crash(Crash how) {
  VARDE_CHECK(!in_turn_);
  const bool was_up = !std::exchange(crashed_, how);
  for (Worker& worker : workers_) {
    if (worker.busy && !worker.unpaid && !stuck_ && timing_.chance(0.7)) {
      disk_.die_after(timing_.below(6));
      worker.jobs.front().run();
    }
    worker = {};
  }
  disk_.die_after(std::nullopt);
  if (how == Crash::power) {
    disk_.lose_power();
    forget_note();
  }

  ++lives_;
  world_.agenda_.cancel_all(this);
  inbox_.clear();
  posted_.clear();
  turn_end_.clear();
  outbox_.clear();
  held_.clear();
  paused_ = turn_wanted_ = false;
  receiver_ = nullptr;
  known_.clear();
  for (const HostId peer : std::exchange(heard_from_, {})) {
    if (was_up && how == Crash::process) world_.close_connection(id_, peer);
  }
}

void SimEnv::restart() {
  if (std::exchange(crashed_, std::nullopt) != Crash::power) return;
  clock_base_ = Instant(timing_.between(10s, 1min));
  clock_based_at_ = world_.now();
}

}  // namespace varde::sim
