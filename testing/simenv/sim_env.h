// One simulated host's event loop, clocks, worker threads and disk. It outlives the programs that run on it:
//
//   env.crash(Crash::power);  program.reset();  ...  env.restart();  program.emplace(env);
#pragma once

#include <deque>
#include <set>

#include "base/env/note.h"
#include "simenv/agenda.h"
#include "simenv/disk.h"
#include "simenv/processor.h"

namespace varde::sim {

class World;

enum class Crash : uint8_t {
  process,  // Peers see their connections close. Unsynced writes stay in the page cache.
  power,    // Peers hear nothing. Unsynced writes are lost or torn.
};

class SimEnv final : public Env, Network {
 public:
  SimEnv(World& world, HostId id);

  Instant now() override;
  Timestamp wall_clock() override;
  Duration busy_time() override;
  std::optional<Duration> spare_time() override;
  Instant turn_began() override;
  [[nodiscard]] uint64_t thinning() const override;
  Random& random() override { return random_; }
  void post(Callback callback) override;
  void at_turn_end(Callback callback) override;
  TimerId start_timer(Duration delay, Callback callback) override;
  void cancel_timer(TimerId timer) override;
  void when_due(Duty kind, Callback slice) override;
  void offload(Work kind, Callback job, Callback done) override;
  SimDisk& disk() override { return disk_; }
  std::span<char> note() override { return note_; }
  Network& network() override { return *this; }
  std::shared_ptr<ObjectStore> objects_at(const Destination& destination) override;

  [[nodiscard]] HostId id() const { return id_; }
  [[nodiscard]] bool up() const { return !crashed_; }
  // Drops every callback, and all that are registered until restart(). A job may be left half done. Call it
  // from outside this host's turns, and before destroying the program.
  void crash(Crash how);
  void restart();
  void forget_note() { note_ = {}; }  // As a reboot does, or a move to another machine.
  // Input and timers pile up, while the clocks run on.
  void pause(bool paused);
  // Offloaded jobs do not finish.
  void stick_disk(bool stuck);
  // How fast the monotonic clock runs; 1 is true. Timers that are already set keep their time.
  void set_clock_rate(double rate);
  void set_clock(Instant to) { clock_base_ += to - now(); }  // Likewise. Only a hypervisor can do that.
  // The program gets it at once, as if from itself. It is lost if none is running.
  void inject(BytesView message) {
    if (receiver_ != nullptr && !crashed_) receiver_->receive(id_, message);
  }

  // Where the world has costs, the rest of this turn happens that much later.
  void charge(Duration CpuCosts::* price, uint64_t count = 1);
  [[nodiscard]] Duration local_time() const;  // The world's, plus what this turn has taken so far.

  [[nodiscard]] bool has_a_prompt_disk() const { return !stuck_ && job_time <= 1ms; }

  Callback after_turn;  // It only looks.
  Processor processor;
  Duration send_delay{};  // Added to whatever leaves the machine.
  Duration wall_clock_error{};
  bool looks_busy = false;            // To busy_time() only.
  std::optional<double> spare_share;  // Of the time since the world began, to spare_time() only.
  Duration job_time = 1ms;  // An offloaded job takes up to this long; background work, ten times as long.

 private:
  friend class World;
  using Packet = std::vector<Bytes>;
  struct Job {
    Callback run, done;
  };
  struct Worker {
    std::deque<Job> jobs;
    bool busy = false;
    Callback unpaid;  // The end of a job that has run, while its cost is worked off.
  };

  void listen(Receiver* receiver) override { receiver_ = receiver; }
  [[nodiscard]] Duration slice() const override;
  void set_address(NodeId node, const std::string& /*address*/) override { known_.insert(node); }
  void send(HostId to, Bytes message) override;
  void send_within(Duration patience, HostId to, Bytes message) override;

  void handle(Agenda::EventId event);
  void receive(HostId from, std::shared_ptr<const Packet> packet);
  void hear_closed(HostId peer);
  void want_turn();
  void run_turn();
  [[nodiscard]] bool is_stuck(Work kind) const {
    return stuck_ && kind != Work::costly && kind != Work::remote;
  }  // That needs no disk.
  void start_job(Work kind);
  void finish_job(Work kind);
  void work_off(Work kind, Duration cost);
  [[nodiscard]] Instant clock_at(Duration time) const;
  Worker& worker(Work kind) { return workers_[static_cast<size_t>(kind)]; }

  World& world_;
  HostId id_;
  Random random_, timing_;
  SimDisk disk_;
  std::array<char, note::kBytes> note_{};

  Instant clock_base_;
  Duration clock_based_at_{};
  double clock_rate_ = 1;
  Duration busy_time_{}, busy_asked_at_{}, effort_{};
  uint64_t lives_ = 0;

  std::optional<Crash> crashed_;
  bool paused_ = false, stuck_ = false, in_turn_ = false, turn_wanted_ = false, awaits_processor_ = false;
  std::vector<Agenda::EventId> inbox_;
  std::deque<Callback> posted_, turn_end_;
  std::array<Worker, 6> workers_;

  Receiver* receiver_ = nullptr;
  std::set<NodeId> known_;
  std::set<HostId> heard_from_;
  std::vector<std::pair<HostId, Packet>> outbox_;
  std::map<HostId, Packet> held_;  // By send_within().
};

}  // namespace varde::sim
