// The revival by itself, which plays far more of its rounds in a second than the seeds do.
// REVIVAL_SEEDS plays more.
#include "sim/revival.h"

#include "sim/narrow.h"
#include "sim/nemesis.h"

namespace varde::sim {
namespace {

std::vector<check::Violation> play_revival(uint64_t seed) {
  World world(seed);
  Random random(seed);
  const Duration latency = random.between(100us, 5ms);
  world.network = {latency, latency};
  const Settings settings{.shard_features = 20, .recent_window = 2s};
  Cluster cluster(world, {.nodes = static_cast<uint32_t>(3 + random.below(3)),
                          .lanes = static_cast<uint8_t>(1 + random.below(2)),
                          .settings = settings});
  FaultPlan plan;
  for (size_t fault = 0; fault < kFaultNames.size(); ++fault) {
    if (random.chance(0.15)) plan.faults.push_back(static_cast<Fault>(fault));
  }
  const auto show = make_revival(cluster, {.seed = seed, .recent_window = settings.recent_window});
  Nemesis nemesis(cluster, seed);
  world.run_for(1s);
  show->start();
  nemesis.rage(plan, 30s);
  nemesis.heal();
  std::vector<check::Violation> violations = cluster.run(show->finish()).value();
  std::ranges::copy(cluster.complaints(), std::back_inserter(violations));
  return violations;
}

using NarrowRevival = Narrow;

TEST_F(NarrowRevival, NoSearchFindsAPartOrWhatWasDeleted) {
  const char* wanted = std::getenv("REVIVAL_SEEDS");
  for (uint64_t seed = 1; seed <= (wanted != nullptr ? std::stoull(wanted) : 15); ++seed) {
    for (const auto& [promise, detail] : play_revival(seed))
      history_.complaints.push_back({promise, fmt::format("seed {}: {}", seed, detail)});
  }
}

}  // namespace
}  // namespace varde::sim
