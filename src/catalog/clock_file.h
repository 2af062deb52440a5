// Carries a host's cluster time, and the leaps that it has seen, over a restart.
//
// Cluster time is ahead of the wall clock by all its leaps. If a stop used that lead up, commits after it
// would get times among those of earlier ones, and no era could date both. And a leap that the catalogue was
// away for is known only to its witnesses. Only dates depend on the file, so it may be lost.
#pragma once

#include <optional>
#include <span>

#include "env/async.h"
#include "rpc/clock.h"

namespace varde::catalog {

class ClockFile {
 public:
  ClockFile(Env& env, ClusterClock& clock);  // Sets the clock, which nothing may have used yet.
  ~ClockFile() { clock_.on_leap(nullptr); }
  ClockFile(const ClockFile&) = delete;
  ClockFile& operator=(const ClockFile&) = delete;

  void start() { scope_.spawn(keep()); }
  // The catalogue has answered, so later leaps are not those of a new host that catches up.
  void note_in_step();
  // The leaps since it was first in step, in this life or an earlier one.
  [[nodiscard]] std::span<const ClusterClock::Leap> witnessed() const;

 private:
  struct Note {
    struct Leap {
      Timestamp from{}, to{};
      Duration age{};
    };
    Timestamp now{}, wall{};
    std::vector<Leap> leaps;
    Duration set_back{};  // So much of the lead is from steps of the wall clock, which may yet be undone.
  };

  [[nodiscard]] Result<Note> read() const;
  Note take_note();
  [[nodiscard]] bool is_news(const Note& note) const;
  Task<> keep();

  Env& env_;
  ClusterClock& clock_;
  std::optional<Instant> in_step_since_;
  std::optional<Note> saved_;
  Duration set_back_{};
  Timestamp wall_ = env_.wall_clock();  // At the last look.
  Instant looked_at_ = env_.now();
  Signal changed_;
  Scope scope_;
};

}  // namespace varde::catalog
