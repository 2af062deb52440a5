// Which replica of a shard to ask. Both a client and a node that forwards use it.
//
// The leader gets every search while it has room and is prompt: its answer is the newest, needs no grant, and
// keeps one cache warm instead of three. The load that hosts state moves searches before a queue has formed,
// and one reply is enough to tell it. How promptly they answer also shows a long wire or a dead host, but
// only to a caller that asks often (journal/spreading.md).
#pragma once

#include <algorithm>
#include <span>

#include "base/random.h"
#include "base/types.h"

namespace varde {

// In percent of a processor. A host states none below kRoomyLoad.
using StatedLoad = uint8_t;
inline constexpr StatedLoad kRoomyLoad = 50;
// Commits and grants need what is left of such a leader, and all its copies depend on those. So nobody turns
// to it for being slow at a copy (journal/villages.md).
inline constexpr StatedLoad kSwampedLoad = 88;
constexpr StatedLoad to_state(double load) {
  const auto percent = static_cast<StatedLoad>(std::clamp(100 * load, 0.0, 100.0));
  return percent < kRoomyLoad ? 0 : percent;
}

// Of one host.
class Promptness {
 public:
  void note_load(StatedLoad load, Instant now);
  [[nodiscard]] StatedLoad load(Instant now) const;  // The last that it stated, unless that is long ago.

  void ask(Instant now);
  // Ends an ask(). `replied` is false if the caller stopped waiting, or the request failed.
  void end(Instant sent, Instant now, bool replied);
  // What a request that is sent now may have to wait. Old experience fades, so that a host is tried again.
  [[nodiscard]] Duration delay(Instant now) const;

 private:
  [[nodiscard]] Duration remembered(Instant now) const;

  Duration usual_{};
  Instant sampled_at_, owes_since_, stated_at_;
  StatedLoad load_ = 0;
  size_t unanswered_ = 0;
};

class ReaderChoice {
 public:
  // Of any reply that came over the network. The quickest tell how far away the cluster is.
  void note_reply(Duration took, Instant now);

  [[nodiscard]] bool is_prompt(Duration delay) const { return delay <= prompt(); }
  [[nodiscard]] static bool has_room(StatedLoad load);

  struct Replica {
    Duration delay;
    StatedLoad load = 0;
    bool answers = true;

    // It states no load, and may look quicker than an overloaded leader. As a copy it is never chosen.
    static constexpr Replica silent() { return {.delay = 1s, .answers = false}; }
  };
  // An index into the replicas, of which the leader is the first and standing readers are the last. Delays
  // move only a popular shard's searches: where all are slow they would move every shard's, and the grants
  // for those would make all slower.
  size_t choose(std::span<const Replica> replicas, bool popular, Random& random) const;
  // How long to wait before also asking a replica with this delay, whose answer depends on a host with
  // this load. When all are slow, nobody hedges soon.
  [[nodiscard]] Duration hedge_after(Duration delay, StatedLoad load = 0) const;

 private:
  [[nodiscard]] Duration prompt() const;
  size_t choose_by_load(std::span<const Replica> replicas, bool popular, Random& random) const;
  size_t choose_by_delay(std::span<const Replica> replicas, Random& random) const;

  Duration quickest_{};
  Instant noted_at_;
};

}  // namespace varde
