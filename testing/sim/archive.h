// The archive of a simulated cluster, and restores from it by the routes that `varde restore` uses.
#pragma once

#include "coordinator/archive/restore_plan.h"
#include "sim/nemesis.h"

namespace varde::sim {

struct ArchivePlan {
  Duration after{};  // When it is started.
  Duration step = 1s, retention = 24h, hold = 24h;
  double failures = 0;  // As in SimObjects.
};

// Notes when each link reaches the destination, without disturbing the world.
class LinkWatch {
 public:
  explicit LinkWatch(World& world) : world_(world) { look(world, arrivals_); }

  // A gap needs a cause at its own time: a wait for longer than the hold, or one of Nemesis::emergencies().
  [[nodiscard]] std::vector<check::Violation> needless_gaps(const std::vector<TimeSpan>& restorable,
                                                            const ArchivePlan& plan,
                                                            const std::vector<Period>& emergencies) const;

 private:
  struct Arrival {
    Timestamp since{};
    Duration seen{};
  };
  using Arrivals = std::map<Timestamp, Arrival>;  // By the link's end.

  static void look(World& world, const std::weak_ptr<Arrivals>& wanted);

  World& world_;
  std::shared_ptr<Arrivals> arrivals_ = std::make_shared<Arrivals>();
};

Task<Status> start_archive(Cluster& cluster, ArchivePlan plan);
// Mends the destination, and waits until the archive has all that has been committed. Nothing if it never
// does.
std::vector<TimeSpan> await_archive(Cluster& cluster, const check::History& history);
// Often that of a commit or of a change to a workspace, or just before.
Timestamp draw_moment(Random& random, const std::vector<TimeSpan>& restorable, const check::History& history);

// To a new cluster in a world of its own, under those faults. It adds what clients find there to the history.
void restore_and_inspect(const SimObjects& archive, Timestamp at, uint64_t seed,
                         const ClusterOptions& options, check::History& history,
                         const std::vector<Fault>& faults = {});

}  // namespace varde::sim
