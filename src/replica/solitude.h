#pragma once

#include <set>

#include "replica/protocol.h"

namespace varde::replica {

class Hub;
class Replica;

// Decides whether a host's lone voters may go on after a restart. They have no peer in their group to ask,
// but the disk may be an image from before the group grew. README.md has the argument.
class Solitude {
 public:
  explicit Solitude(Hub& hub);

  // Fails if an earlier life diverged. Call it before anything else is read.
  [[nodiscard]] Status check_mark() const;
  // The host has recovered lone voters. It now takes no message from another node before that has had its
  // say.
  void begin_screening();
  void ask();  // A lone voter is in doubt.
  void tick();
  void meet_newcomer();
  void overrule() { finish(); }
  // The replica is its group's only voter, and yet a later membership has been committed.
  void refute(const Replica& replica);

  [[nodiscard]] bool cleared() const { return phase_ == Phase::cleared; }
  [[nodiscard]] std::string waiting_for() const;
  // Empty unless the host has gone on alone from an old disk. It then takes no further part in anything.
  [[nodiscard]] const std::string& divergence() const { return divergence_; }

 private:
  enum class Phase : uint8_t { unasked, asking, cleared };

  bool admits(HostId from, Verb verb);
  void receive(HostId from, const RollCall& call);
  void receive(HostId from, const RollAnswer& answer);
  void receive(HostId from, const Diverged& diverged);
  [[nodiscard]] RollCall roll_call() const;
  [[nodiscard]] std::set<HostId> unanswered() const;
  [[nodiscard]] bool is_outsider(HostId host) const;
  [[nodiscard]] bool needs_company() const;
  void consider();
  void finish();
  void know_disk_is_old();
  void diverge(std::string why);
  void write_mark();

  Hub& hub_;
  const uint64_t nonce_;
  Phase phase_ = Phase::unasked;
  Instant listen_until_;
  std::set<HostId> met_, answered_, reported_;
  bool met_newcomer_ = false, old_disk_ = false, marked_ = false;
  std::string divergence_;
};

}  // namespace varde::replica
