// Finds the links of this host that lose all packets or only large ones, and sends round them.
//
// A sound link costs no packet. One is tried only when a peer falls silent or leaves a call unanswered. It is
// broken if the peer keeps showing life, directly or through a third host, while no full-sized probe comes
// back directly. So a peer that is dead, paused or merely slow breaks no link. Where either end is
// swamped, an echo may wait behind seconds of other messages, so a peer that is heard directly is
// blamed only if it echoes small probes.
#pragma once

#include <array>
#include <map>

#include "base/rpc/rpc.h"
#include "replication/reach.h"

namespace varde::replica {

class Links : Rpc::Paths {
 public:
  static constexpr Duration kRound = 500ms;

  Links(Rpc& rpc, std::function<void()> changed, std::function<bool(HostId)> may_lag);
  ~Links() override { rpc_.set_paths(nullptr); }

  void doubt(HostId peer) override;
  void play_round();

  [[nodiscard]] bool is_broken(NodeId node) const;
  [[nodiscard]] const std::vector<BrokenLink>& broken() const { return broken_; }  // By node.

 private:
  struct Probe;
  struct Echo;
  struct Relayed;

  // Of the link to one node. Times are in rounds.
  struct Trial {
    HostId host = kNoHost;  // It stands for its node.
    uint64_t alive_at = 0;  // Or when the trial began.
    bool has_lived = false;
    uint32_t strikes = 0, passes = 0;  // Rounds in a row with life and no echo, and with an echo.
    bool broken = false;
    bool lives = false, echoed = false;  // In this round.
    bool echoed_small = false;           // Likewise.
    bool is_heard = false;               // Its last sign of life came directly.
    uint64_t direct_until = 0;           // Some sign of life has lately done so.
    HostId helper = kNoHost;             // It passed on a full-sized probe at `helped_at`.
    uint64_t helped_at = 0;
  };
  struct Heard {
    HostId host = kNoHost;
    uint64_t at = 0;
  };

  void heard(HostId from) override;
  [[nodiscard]] bool goes_round(HostId peer) const override { return helper_for(node_of(peer)) != kNoHost; }
  void send_round(HostId to, Bytes frame) override;

  void receive(HostId from, const Probe& probe);
  void receive(HostId from, const Echo& echo);
  void receive(HostId from, const Relayed& relayed);
  void begin_trials();
  void take_stock();
  bool judge(Trial& trial);  // False once it is over.
  void probe(const Trial& trial, bool lives);
  [[nodiscard]] HostId helper_for(NodeId node) const;
  HostId next_helper(NodeId to);

  Rpc& rpc_;
  std::function<void()> changed_;
  std::function<bool(HostId)> may_lag_;
  uint64_t round_ = 0, helpers_tried_ = 0;
  NodeId last_tried_ = 0;
  std::map<NodeId, HostId> doubted_;  // In this round.
  std::map<NodeId, Trial> trials_;
  std::map<NodeId, uint64_t> resting_until_;
  std::array<Heard, 16> lately_heard_{};  // Directly.
  HostId passed_on_by_ = kNoHost;         // Of the message that is being delivered.
  std::vector<BrokenLink> broken_;        // As of the last round.
};

}  // namespace varde::replica
