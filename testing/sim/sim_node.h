// One simulated machine: the shipped hosts of a node, and the HTTP server in front of them.
#pragma once

#include "base/env/admission.h"
#include "base/env/intake.h"
#include "check/history.h"
#include "host/host.h"
#include "simenv/world.h"

namespace varde::sim {

// Shorter than between nodes, so that a client can outrun the news of its own commit.
inline constexpr Duration kClientLatency = 50us;

// What a node is told of the others when it starts.
struct Briefing {
  std::vector<NodeAddress> seeds;
  bool awaits_peers = false;
  bool has_grown = false;  // By a mark outside its data folder.
  std::vector<std::string> awaited_urls;
};

class SimNode {
 public:
  struct Image {
    std::vector<SimDisk::Image> disks;  // By lane. With none, it is from before the first start.
    std::vector<Bytes> notes;           // Only of a machine that was left running when its node moved away.
    Briefing briefing;
  };

  // Starts it. `config` is that of lane 0, and its founding is used for this first start only.
  SimNode(World& world, HostConfig config, std::vector<check::Violation>& complaints);
  ~SimNode() { crash(Crash::process); }

  [[nodiscard]] NodeId id() const { return node_of(config_.id); }
  [[nodiscard]] const Release& installed() const { return config_.release; }
  [[nodiscard]] bool up() const { return up_; }
  // Each does nothing where it does not apply.
  void start();
  void restart();  // Also cuts a planned stop short.
  void crash(Crash how);
  void retire();  // A planned stop, which takes a while.
  void pause(bool paused);
  [[nodiscard]] Image image() const;
  [[nodiscard]] uint64_t replicas() const;
  [[nodiscard]] uint64_t silences() const;      // How often it has taken a peer for dead.
  [[nodiscard]] uint64_t copies_taken() const;  // Since it started.
  [[nodiscard]] uint64_t checkpoints() const;   // Likewise.
  [[nodiscard]] bool diverged();                // It has marked a disk as one that went on alone.

  // Its machine has rebooted, and some replica has yet to be proved current since.
  [[nodiscard]] bool doubts_its_disk() const;

  // These are for while it is down.
  Image move_to_another_machine();  // With a copy of its disks. Returns the machine that it leaves.
  void restore(const Image& image);
  void replace_disks();  // With empty ones, as --replace tells it.
  void brief(Briefing briefing);

  void install(Release release) { config_.release = std::move(release); }  // For its next start.

  bool shunned = false;  // Clients do not reach it.

  void for_each_group(FunctionRef<void(const Group&)> visit) const;
  void for_each_catalogue(FunctionRef<void(const catalog::Editions&)> visit) const;
  void for_each_env(FunctionRef<void(SimEnv&)> visit);

  // Sets the reply as a client would see it, unless the machine is silent.
  void serve(HttpRequest request, Future<Result<HttpResponse>> reply);

 private:
  struct Lane {
    SimEnv& env;
    std::unique_ptr<Host> host;
    std::unique_ptr<Intake<Env>> intake;
    std::unique_ptr<Scope> tasks;
    Duration cache_fitted_at{};
  };

  Task<> answer(Lane& lane, HttpRequest request, uint64_t number);
  Task<HttpResponse> admit_and_handle(Lane& lane, HttpRequest request);
  Task<> retire(Lane& lane);
  void check_memory(Lane& lane);
  void complain(std::string promise, const std::string& detail);

  World& world_;
  HostConfig config_;
  std::vector<check::Violation>& complaints_;
  std::vector<Lane> lanes_;
  bool up_ = false, has_rebooted_ = false;
  std::optional<size_t> lanes_retiring_;
  size_t lanes_serving_ = 0;  // Of those, the ones that are not yet ready for the seal.
  uint64_t interruptions_ = 0, requests_ = 0;
  std::map<uint64_t, Future<Result<HttpResponse>>> unanswered_;
};

}  // namespace varde::sim
