#include "catalog/placement/pace.h"

#include <algorithm>
#include <array>

#include "base/env/env.h"

namespace varde::catalog::placement {
namespace {

struct AtOnce {
  double shards, empty_shards, megabytes;
};
constexpr std::array<AtOnce, 4> kAtOnce{
    {{256, 256, 512}, {4, 32, 1024}, {2, 16, 128}, {1, 8, 128}}};  // By pace.
constexpr double kAmpleSpare = 0.25;                               // Of a core.

}  // namespace

Pace pace_of_repair(double load, int margin) {
  // A shard that can wait leaves half of what is spare alone.
  const double spare = (kSaturatedHost - load) / (margin > 0 ? 2 : 1);
  return spare > kAmpleSpare ? Pace::serving : spare > 0.1 ? Pace::busy : Pace::saturated;
}

double share_of_wide_repair(double load) {
  constexpr double kLeast = 1.0 / 3;
  return std::clamp((kSaturatedHost - load) / kAmpleSpare, kLeast, 1.0);
}

double work_of_a_copy(uint64_t shard_bytes) {
  constexpr double kBytesAsDearAsAMove = 2 << 20;
  return 1 + static_cast<double>(shard_bytes) / kBytesAsDearAsAMove;
}

double share_of_copies(int copies, uint64_t shard_bytes, Pace pace) {
  const AtOnce& at_once = kAtOnce.at(static_cast<size_t>(pace));
  return 1 / (shard_bytes > 0 ? at_once.shards : at_once.empty_shards) +
         copies * static_cast<double>(shard_bytes) / (at_once.megabytes * (1 << 20));
}

}  // namespace varde::catalog::placement
