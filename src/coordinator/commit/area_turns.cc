#include "coordinator/commit/area_turns.h"

namespace varde {
namespace {

constexpr double kManyConflicts = 0.15, kFixesRemembered = 64;
constexpr Duration kWantedFor = 2s, kPatienceForATurn = 2s;
// A turn's commit may go to another host, or never come.
constexpr Duration kShortestLapse = 20ms, kLongestLapse = 400ms;
constexpr size_t kMostTurns = 1024;

// Most features that a small search finds reach beyond it.
GridBox with_a_margin(const GridBox& area) {
  const uint32_t x = (area.max_x - area.min_x) / 2, y = (area.max_y - area.min_y) / 2;
  return {area.min_x - std::min(x, area.min_x), area.min_y - std::min(y, area.min_y),
          area.max_x + std::min(x, UINT32_MAX - area.max_x),
          area.max_y + std::min(y, UINT32_MAX - area.max_y)};
}

}  // namespace

Task<std::shared_ptr<AreaTurns::Turn>> AreaTurns::take(GridBox area) {
  area = with_a_margin(area);
  for (const Instant give_up = env_.now() + kPatienceForATurn; env_.now() < give_up;) {
    std::erase_if(turns_, [&](const auto& turn) { return turn->lapses <= env_.now(); });
    const auto found =
        std::ranges::find_if(turns_, [&](const auto& turn) { return turn->area.touches(area); });
    if (found == turns_.end()) break;
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is erased during the wait.
    const std::shared_ptr<Turn> before = *found;
    // Turns that work leave no conflicts to show that they are needed.
    if (co_await before->ended.wait_until(std::min(before->lapses, give_up)))
      wanted_until_ = env_.now() + kWantedFor;
  }
  const Instant now = env_.now();
  const auto turn = std::make_shared<Turn>(
      Turn{area, now, now + std::clamp<Duration>(2 * usual_, kShortestLapse, kLongestLapse), Signal(env_)});
  if (turns_.size() < kMostTurns) turns_.push_back(turn);
  co_return turn;
}

void AreaTurns::end(Timestamp seen, bool conflicted) {
  const Instant now = env_.now();
  conflicts_ += ((conflicted ? 1 : 0) - conflicts_) / kFixesRemembered;
  if (conflicted && conflicts_ > kManyConflicts) wanted_until_ = now + kWantedFor;
  const auto found = std::ranges::find(turns_, seen, &Turn::seen);
  if (found == turns_.end()) return;
  const std::shared_ptr<Turn> turn = std::move(*found);
  turns_.erase(found);
  usual_ += (now - turn->began - usual_) / 8;
  turn->ended.notify();
}

}  // namespace varde
