#include "runtime/http/lane_loads.h"

namespace varde {
namespace {

constexpr Duration kPeriod = 250ms;
constexpr double kBusy = 0.5, kClearlyMore = 0.15;

}  // namespace

LaneLoads::LaneLoads(std::span<const Metrics* const> lanes, const Metrics& own, Instant now)
    : own_{&own}, updated_(now) {
  for (const Metrics* lane : lanes) {
    if (lane != &own) with_room_ |= uint64_t{1} << lanes_.size();
    lanes_.push_back({lane});
  }
}

double LaneLoads::Watched::share_of(Duration passed) {
  const int64_t before = std::exchange(nanoseconds, metrics->turns.nanoseconds.get());
  return static_cast<double>(nanoseconds - before) / static_cast<double>(passed.count());
}

void LaneLoads::update(Instant now) {
  if (now < updated_ + kPeriod) return;
  const Duration passed = now - std::exchange(updated_, now);
  const double own = own_.share_of(passed), most = std::max(kBusy, own + kClearlyMore);
  is_busy_ = own > kBusy;
  with_room_ = 0;
  for (size_t index = 0; index < lanes_.size(); ++index) {
    Watched& lane = lanes_[index];
    if (lane.share_of(passed) <= most && lane.metrics != own_.metrics) with_room_ |= uint64_t{1} << index;
  }
}

}  // namespace varde
