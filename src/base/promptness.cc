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
constexpr Duration kLeastHedge = 35ms;
constexpr double kClearlySlower = 1.5;

}  // namespace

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

// A share goes by the inverse square of the delay. A follower's fades in as the leader falls behind it, so
// that many callers who decide at once do not all leap.
size_t ReaderChoice::choose(std::span<const Duration> delays, Random& random) const {
  const Duration leader = delays.front();
  if (is_prompt(leader)) return 0;
  size_t chosen = 0;
  double total = 1;
  for (size_t i = 1; i < delays.size(); ++i) {
    const double lead = 1 - std::max(prompt() * 1.0, delays[i] * kClearlySlower) / leader;
    if (lead <= 0) continue;
    const double ratio = leader * 1.0 / std::max(delays[i], prompt()), share = lead * ratio * ratio;
    total += share;
    if (random.chance(share / total)) chosen = i;
  }
  return chosen;
}

Duration ReaderChoice::hedge_after(Duration delay) const {
  return kLeastHedge + 4 * std::max(delay, quickest_);
}

}  // namespace varde
