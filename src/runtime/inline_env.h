#pragma once

#include <deque>

#include "base/env/env.h"

namespace varde {

// A real disk under a loop that is turned by hand, so that work on the loop and off it can be timed apart.
// Its timers never fire, and it has no network.
class InlineEnv final : public Env {
 public:
  explicit InlineEnv(std::unique_ptr<Disk> disk) : disk_(std::move(disk)) {}

  void turn() {
    for (; !posted_.empty(); posted_.pop_front()) posted_.front()();
  }
  void skip(Duration time) { now_ += time; }

  Instant now() override { return now_; }
  Timestamp wall_clock() override { return kNever; }
  Random& random() override { return random_; }
  void post(Callback callback) override { posted_.push_back(std::move(callback)); }
  void at_turn_end(Callback callback) override { post(std::move(callback)); }
  TimerId start_timer(Duration /*delay*/, Callback /*callback*/) override { return {}; }
  void cancel_timer(TimerId /*timer*/) override {}
  void offload(Work /*kind*/, Callback job, Callback done) override {
    post(std::move(job));
    post(std::move(done));
  }
  Disk& disk() override { return *disk_; }
  Network& network() override { std::abort(); }

 private:
  std::unique_ptr<Disk> disk_;
  Instant now_;
  Random random_{1};
  std::deque<Callback> posted_;
};

}  // namespace varde
