#include "base/promptness.h"

#include <algorithm>

namespace varde {
namespace {

constexpr Duration kHalfForgotten = 500ms;
// A busy machine stalls for a few milliseconds now and then. That is over before anybody can act on it, and
// followers have cold caches, so only slowness that lasts may count (journal/follower-reads.md).
constexpr Duration kHiccup = 10ms, kLasting = 40ms;
// A loop whose replies take twice this on average has a slowest hundredth of about 10 ms.
constexpr Duration kHarmlessDelay = 1ms;
constexpr Duration kLeastHedge = 35ms, kLeastHedgeWhenSwamped = 750ms;
constexpr double kClearlySlower = 1.5;

constexpr Duration kLoadLifetime = 3s;
constexpr int kHarmlessLoad = 60, kClearlyBusier = 8;
// Of a leader's searches, for each point of load. With more, loads that are heard late would swing.
constexpr double kSharePerPoint = 0.02;
constexpr double kLargestShare = 0.9;  // The rest bring news of the leader.
// Each copy in use costs its leader a stream of grants. So a leader under this load has two that help, and
// one more for each few points beyond.
constexpr int kPressedLoad = 70;
constexpr double kPointsForAHelper = 2;
// Beside a swamped leader, copies take most of a popular shard's searches however busy they are, and though
// they wait for its grants.
constexpr double kLeastRoom = 1.2;
constexpr int kTimesAsSlow = 8;
constexpr size_t kUsualVoters = 3;

}  // namespace

void Promptness::note_load(StatedLoad load, Instant now) {
  load_ = load;
  stated_at_ = now;
}

StatedLoad Promptness::load(Instant now) const { return now < stated_at_ + kLoadLifetime ? load_ : 0; }

void Promptness::ask(Instant now) {
  if (unanswered_++ == 0) owes_since_ = now;
}

void Promptness::end(Instant sent, Instant now, bool replied) {
  --unanswered_;
  if (replied) owes_since_ = now;
  const Duration before = remembered(now), took = replied ? now - sent : std::max(now - sent, before);
  // The replies that follow one stall come together, and so count as one.
  const double weight = took < before ? 0.5 : std::min(0.125, (now - sampled_at_) * 1.0 / kLasting);
  usual_ = before + std::chrono::duration_cast<Duration>((took - before) * weight);
  sampled_at_ = now;
}

Duration Promptness::remembered(Instant now) const {
  return std::chrono::duration_cast<Duration>(
      usual_ * (kHalfForgotten * 1.0 / (kHalfForgotten + (now - sampled_at_))));
}

Duration Promptness::delay(Instant now) const {
  return std::max(remembered(now), unanswered_ > 0 ? now - owes_since_ - kHiccup : Duration{});
}

void ReaderChoice::note_reply(Duration took, Instant now) {
  // It creeps up by a millisecond a second, in case the client has moved away.
  quickest_ = quickest_ == Duration{} ? took : std::min(took, quickest_ + (now - noted_at_) / 1000);
  noted_at_ = now;
}

Duration ReaderChoice::prompt() const { return std::max(2 * quickest_, kHarmlessDelay); }

bool ReaderChoice::has_room(StatedLoad load) { return load <= kHarmlessLoad; }

size_t ReaderChoice::choose(std::span<const Replica> replicas, bool popular, Random& random) const {
  const size_t chosen = choose_by_load(replicas, popular, random);
  return chosen == 0 && popular ? choose_by_delay(replicas, random) : chosen;
}

size_t ReaderChoice::choose_by_load(std::span<const Replica> replicas, bool popular, Random& random) const {
  const Replica& leader = replicas.front();
  if (has_room(leader.load)) return 0;
  const int most_excess = leader.load - kHarmlessLoad;
  // Without standing readers, the copies may be leaders that are just as busy. While this one keeps up, they
  // would only swap searches with it, and answer them from colder caches.
  const bool needs_relief = replicas.size() > kUsualVoters || leader.delay > kHiccup;
  const bool swamped = popular && leader.load >= kSwampedLoad && needs_relief;
  const Duration late = kHiccup + (swamped ? kTimesAsSlow : 1) * std::max(leader.delay, prompt());
  const double least = swamped ? kLeastRoom / std::max(static_cast<double>(replicas.size() - 1), 2.0) : 0;
  const auto room_of = [&](const Replica& other) {  // Up to one.
    const int excess = leader.load - std::max(other.load + kClearlyBusier, kHarmlessLoad);
    const bool helps = other.answers && other.delay <= late;
    return helps ? std::max(static_cast<double>(excess) / most_excess, least) : 0.0;
  };
  const double wanted = 2 + std::max(leader.load - kPressedLoad, 0) / kPointsForAHelper;
  double room = 0;
  size_t end = 1;
  for (; end < replicas.size() && room < wanted; ++end) room += room_of(replicas[end]);
  if (room == 0) return 0;
  const double for_a_helper =
      std::min(2 * kSharePerPoint * most_excess / std::max(room, 2.0), kLargestShare / room);
  const double largest =
      std::max(kLargestShare / 2, kLargestShare / static_cast<double>(replicas.size() - 1));
  double drawn = random.unit();
  for (size_t i = 1; i < end; ++i) {
    drawn -= std::min(for_a_helper * room_of(replicas[i]), largest);
    if (drawn < 0) return i;
  }
  return 0;
}

// A share goes by the inverse square of the delay. A follower's fades in as the leader falls behind it, so
// that many callers who decide at once do not all leap.
size_t ReaderChoice::choose_by_delay(std::span<const Replica> replicas, Random& random) const {
  const Duration leader = replicas.front().delay;
  if (is_prompt(leader)) return 0;
  size_t chosen = 0;
  double total = 1;
  for (size_t i = 1; i < replicas.size(); ++i) {
    const double lead = 1 - std::max(prompt() * 1.0, replicas[i].delay * kClearlySlower) / leader;
    if (lead <= 0 || !replicas[i].answers) continue;
    const double ratio = leader * 1.0 / std::max(replicas[i].delay, prompt()), share = lead * ratio * ratio;
    total += share;
    if (random.chance(share / total)) chosen = i;
  }
  return chosen;
}

Duration ReaderChoice::hedge_after(Duration delay, StatedLoad load) const {
  return (load < kSwampedLoad ? kLeastHedge : kLeastHedgeWhenSwamped) + 4 * std::max(delay, quickest_);
}

}  // namespace varde
