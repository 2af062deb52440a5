#pragma once

#include "runtime/disk/boot_note.h"
#include "runtime/net/peer_network.h"
#include "runtime/processors.h"

namespace varde {

// The real Env of one host: its loop, folder, links and log thread.
class Lane final : public Env {
 public:
  // `background` is shared by the node's lanes, and must stop before they are destroyed.
  Lane(std::unique_ptr<Disk> disk, Workers& background, const PeerContext& context, uint8_t lane,
       uint64_t memory_bytes = UINT64_MAX);

  Loop& loop() { return loop_; }
  Metrics& metrics() { return metrics_; }

  [[nodiscard]] Instant now() override { return Loop::now(); }
  [[nodiscard]] Timestamp wall_clock() override;
  Random& random() override { return random_; }
  [[nodiscard]] Duration busy_time() override { return loop_.busy_time(); }
  [[nodiscard]] std::optional<Duration> spare_time() override { return idle_time_of_own_processors(); }
  [[nodiscard]] Instant turn_began() override { return loop_.turn_began(); }
  void post(Callback callback) override { loop_.post(std::move(callback)); }
  void at_turn_end(Callback callback) override { loop_.at_turn_end(std::move(callback)); }
  TimerId start_timer(Duration delay, Callback callback) override {
    return loop_.start_timer(delay, std::move(callback));
  }
  void cancel_timer(TimerId timer) override { loop_.cancel_timer(timer); }
  void when_idle(Callback slice) override { loop_.when_idle(std::move(slice)); }
  void when_due(Duty kind, Callback slice) override { loop_.when_due(kind, std::move(slice)); }
  void offload(Work kind, Callback job, Callback done) override;
  Disk& disk() override { return *disk_; }
  std::span<char> note() override { return note_.bytes(); }
  PeerNetwork& network() override { return network_; }
  std::shared_ptr<ObjectStore> objects_at(const Destination& destination) override;

 private:
  Metrics metrics_;
  std::unique_ptr<Disk> disk_;
  BootNote note_;
  Loop loop_;
  bool logging_ = false;
  Random random_;
  PeerNetwork network_;
  Workers& background_;
  Workers spare_{"spare", 2, Priority::spare};
  Workers costly_{"costly", 2, Priority::background};
  Workers log_{"log", 1, Priority::first};
  Workers readers_;
  Workers remote_{"remote", 16, Priority::usual, ThreadCache::none};
};

// From the operating system, and fit for secrets.
Bytes random_bytes(size_t size);

}  // namespace varde
