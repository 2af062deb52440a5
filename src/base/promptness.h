// Which replica of a shard to ask, judged only by how promptly each has answered. So one rule avoids a hot
// core, a slow machine, a long wire and a dead host. Both a client and a node that forwards use it.
//
// The leader gets every search while it is prompt: its answer is the newest, needs no grant, and keeps one
// cache warm instead of three.
#pragma once

#include <span>

#include "base/random.h"
#include "base/types.h"

namespace varde {

// Of one host.
class Promptness {
 public:
  void ask(Instant now);
  // Ends an ask(). `replied` is false if the caller stopped waiting, or the request failed.
  void end(Instant sent, Instant now, bool replied);
  // What a request that is sent now may have to wait. Old experience fades, so that a host is tried again.
  [[nodiscard]] Duration delay(Instant now) const;

 private:
  [[nodiscard]] Duration remembered(Instant now) const;

  Duration usual_{};
  Instant sampled_at_, owes_since_;
  size_t unanswered_ = 0;
};

class ReaderChoice {
 public:
  // Of any reply that came over the network. The quickest tell how far away the cluster is.
  void note_reply(Duration took, Instant now);

  [[nodiscard]] bool is_prompt(Duration delay) const { return delay <= prompt(); }
  // An index into the replicas' delays, of which the leader's is the first.
  size_t choose(std::span<const Duration> delays, Random& random) const;
  // How long to wait before also asking a replica with this delay. When all are slow, nobody hedges soon.
  [[nodiscard]] Duration hedge_after(Duration delay) const;

 private:
  [[nodiscard]] Duration prompt() const;

  Duration quickest_{};
  Instant noted_at_;
};

}  // namespace varde
