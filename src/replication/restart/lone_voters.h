#pragma once

#include <set>

#include "replication/protocol.h"

namespace varde::replica {

class Hub;
class Replica;

// Decides whether a host's lone voters may go on after a restart. They have no peer in their group to ask,
// but the disk may be an image from before the group grew. It also looks out for nodes that other groups may
// have gone to. replication/README.md has the argument.
class LoneVoters {
 public:
  explicit LoneVoters(Hub& hub);

  // Fails if an earlier life diverged. Call it before anything else is read.
  [[nodiscard]] Status check_mark() const;
  void start();  // After recovery.
  void ask();    // A lone voter is in doubt.
  void tick();
  void meet_newcomer();
  // A lone voter needs no vote, so an override could put its copy over sound ones. Fails if that may happen.
  [[nodiscard]] Status check_override(const Replica& replica) const;
  // The replica is its group's only voter, and yet a later membership has been committed.
  void refute(const Replica& replica);

  // A removed node gets no roll call. But one that knows of no other node, and serves, has gone on alone.
  void hear_of_expulsion();

  void diverge(std::string why);

  // The host has only just started, and a cluster that misses it may not yet have called.
  [[nodiscard]] bool listening() const { return listening_; }
  [[nodiscard]] bool cleared() const { return phase_ == Phase::cleared; }
  [[nodiscard]] bool awaits_calls() const { return listening_ && phase_ == Phase::asking; }
  [[nodiscard]] std::string waiting_for() const;
  // Empty unless the host has gone on alone from an old disk. It then takes no further part in anything.
  [[nodiscard]] const std::string& divergence() const { return divergence_; }
  // The same of a peer, for as long as that keeps saying so.
  [[nodiscard]] std::string report() const;

 private:
  enum class Phase : uint8_t { unasked, asking, cleared };

  // From now on the host takes no message from another node before that has had its say.
  void begin_screening();
  void note_caller(HostId from);
  void ask_the_callers();
  bool admits(HostId from, Verb verb);
  void receive(HostId from, const RollCall& call);
  void receive(HostId from, const RollAnswer& answer);
  void receive(HostId from, const Diverged& diverged);
  [[nodiscard]] RollCall roll_call() const;
  [[nodiscard]] std::set<HostId> unanswered() const;
  [[nodiscard]] bool is_outsider(HostId host) const;
  [[nodiscard]] std::set<NodeId> other_nodes() const;  // That this disk has met, or was told of at first.
  [[nodiscard]] bool needs_company() const;
  [[nodiscard]] bool has_heard_an_outsider() const;
  void consider();
  void finish();
  void know_disk_is_old();
  void diverge_alone();
  void write_mark();

  Hub& hub_;
  const uint64_t nonce_;  // Of the roll call for lone voters. That for revived groups has the next number.
  Phase phase_ = Phase::unasked;
  Instant started_at_, listen_until_;
  bool listening_ = true, has_shrunk_ = false;
  std::set<HostId> callers_, told_;  // Of the revived groups: to be asked in the next tick, and done.
  std::set<HostId> met_, answered_, reported_;
  std::map<GroupId, NodeId> holders_;  // Of later copies than the lone voters here.
  bool awaits_peers_ = false, old_disk_ = false, marked_ = false;
  std::string divergence_, report_;
  Instant reported_at_;
};

}  // namespace varde::replica
