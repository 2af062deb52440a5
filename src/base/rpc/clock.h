// Cluster time. It runs at the rate of the monotonic clock, and jumps forward to any timestamp that it hears
// of. That alone makes commits and answers right.
//
// For the sake of dates, it also keeps a fixed lead over the wall clocks of a majority of the nodes. It jumps
// only to a time that a majority has reached, and runs a little slow while it is beyond that. So a minority
// of wrong clocks does not move it, this host's included.
//
// Invariant: now() is above everything that it has returned or observed since this host started.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/env/env.h"
#include "base/format.h"

namespace varde {

inline constexpr Format kToldGuessFormat = 5;

// What one host tells another of its clocks.
struct ClockReading {
  Timestamp clock{};
  Duration own_lead{};                   // Of `clock` over the sender's wall clock,
  std::optional<Duration> agreed_lead;   // and over a majority's, if it knows.
  std::optional<Timestamp> guess_since;  // As in ClusterClock.
  static constexpr std::tuple kAdded{Added{kToldGuessFormat, &ClockReading::guess_since}};
  bool operator==(const ClockReading&) const = default;
};

class ClusterClock {
 public:
  // No ceiling is set further ahead than this.
  static constexpr Duration kFurthestCeiling = 1s;
  // What a failover may put it ahead by. Dates are late by as much until it has run slow for 12 s.
  static constexpr Duration kLargestDebt = 750ms;

  // From the catalogue.
  struct Terms {
    size_t nodes = 1;
    Duration lead{};        // It runs slow while it is further ahead of the wall clocks,
    Duration least_lead{};  // and jumps when it is less far.
    bool operator==(const Terms&) const = default;
  };
  struct Leap {
    Timestamp from{}, to{};
    bool at_start = false;  // It is over the time for which this host was down.
  };

  // A leap that this host was awake for, with the leads by today's wall clocks.
  struct Rise {
    Timestamp from{}, to{};
    Duration lead_before{}, lead_after{};
  };
  // The date that it was set to without a majority.
  struct Guess {
    Timestamp earliest{};  // By the time on the disks.
    Timestamp date{};
    Instant at;
  };

  ClusterClock(Env& env, NodeId self);

  Timestamp now() {
    const Instant instant = env_.now();
    const Duration passed = instant - std::exchange(read_at_, instant);
    const Duration repaid = std::min(debt_, passed / 16);
    debt_ -= repaid;
    last_ = last_ + std::max(passed - repaid, 1ns);
    if (instant >= review_at_) review();
    return last_;
  }
  void observe(Timestamp seen) {
    if (seen > last_ && seen > now()) follow(seen);
  }

  void set_terms(Terms terms);
  ClockReading reading();
  void hear(NodeId node, const ClockReading& reading);
  void hear_majority(const ClockReading& reading);  // From the catalogue's leader, which hears all nodes.

  // How far it is ahead of a majority's wall clocks. Unknown for a moment after a start or a long leap.
  std::optional<Duration> lead();
  // Jumps in quick succession count as one, and tiny ones not at all.
  [[nodiscard]] Leap last_leap() const { return leap_; }
  // Those of the last minute, in order. Small steps in quick succession count as one. None if lead() is
  // unknown.
  [[nodiscard]] std::vector<Rise> rises() const;

  // Moves it to `floor`, unless dates would suffer and a short wait spares them: for the wall clocks of a
  // majority after a start, or for an earlier leap to be repaid. Ask again soon if it returns false.
  bool try_to_reach(Timestamp floor);

  // Whether lead() rests on the wall clocks of a majority, which this host has heard itself.
  [[nodiscard]] bool hears_a_majority() const { return hears_a_majority_ && agreed_; }
  // If lead() rests on a guess instead, this host's or one that was passed on to it: the guess's `earliest`.
  [[nodiscard]] std::optional<Timestamp> guess_since() const { return guess_since_; }
  // After a guess, try_to_reach() fails until `keep` has had guess_is_kept() called.
  void keep_guesses_by(std::function<void(Guess)> keep) { keep_guess_ = std::move(keep); }
  void guess_is_kept() { is_keeping_guess_ = false; }

 private:
  // Bounds on a wall clock, less this host's monotonic one.
  struct Offset {
    Duration least{}, most{};
    Instant heard;
  };

  struct Burst {
    Timestamp from{}, to{};
    Instant began, ended;
  };

  void mind_step(Offset from, Offset to);  // Between two readings of one wall clock.
  void follow(Timestamp seen);
  void note_step(Timestamp to);
  void count_debt();
  void jump_to(Timestamp to);
  void review();
  bool agree_among(size_t nodes);  // False if the clocks leave it open.
  void agree_on(Offset offset);
  [[nodiscard]] Duration offset_of(Timestamp time) const;
  [[nodiscard]] Offset offset_of(Timestamp clock, Duration lead) const;

  Env& env_;
  NodeId self_;
  Timestamp last_;
  Instant read_at_, review_at_, reviewed_at_;
  Instant woke_at_ = Instant::min();  // From a pause, in which it may have missed a leap.
  Duration debt_{};
  Terms terms_;
  std::map<NodeId, Offset> others_;
  Offset own_;                           // At the last review.
  std::optional<Duration> agreed_;       // The majority's offset.
  bool was_set_ = false;                 // It has had one in this life.
  std::optional<Instant> set_alone_at_;  // Then the nodes that it has heard will have to do.
  bool hears_a_majority_ = false;
  std::optional<Timestamp> guess_since_;
  std::function<void(Guess)> keep_guess_;
  bool is_keeping_guess_ = false;
  Leap leap_;
  std::vector<Burst> bursts_;
};

}  // namespace varde
