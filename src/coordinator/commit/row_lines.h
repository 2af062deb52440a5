// Of a host's commits that want one row, only a few queue at its home (shard/vote/turns.h). The others wait
// here, where that takes no message. They go on oldest first. But in a line that is too long for that, each
// would get its turn only when its client had given up, so then the newest go on.
#pragma once

#include <map>
#include <vector>

#include "base/env/async.h"
#include "shard/protocol/kept.h"

namespace varde {

class RowLines {
 public:
  class Ticket;
  explicit RowLines(Env& env) : env_(env) {}

  // Whether a commit that has no place in the queue is sure to be refused.
  [[nodiscard]] bool is_crowded(const RowKey& row) const;

 private:
  using Waiting = std::multimap<Timestamp, Ticket*>;  // By their first tries.
  struct Line {
    size_t passed = 0;
    Waiting waiting;
    std::optional<Instant> last_commit;
    std::vector<Key> needed;

    [[nodiscard]] bool is_too_long(Instant now) const;
  };

  Env& env_;
  std::map<RowKey, Line> lines_;
};

// A commit's place in a line, and then its leave to queue at the home.
class RowLines::Ticket {
 public:
  Ticket(RowLines& lines, const RowKey& row, Timestamp first_tried);
  Ticket(const Ticket&) = delete;
  Ticket& operator=(const Ticket&) = delete;
  ~Ticket();

  [[nodiscard]] const RowKey& row() const { return line_->first; }
  [[nodiscard]] bool has_passed() const { return !place_; }
  Task<> wait(Instant until);
  void note_commit() { line_->second.last_commit = lines_.env_.now(); }
  // Keys of the shards that the line's commits need. One that has made no plan yet takes the others' word.
  [[nodiscard]] std::vector<Key>& needed() { return line_->second.needed; }
  // Whether another in the line has committed lately, so that no fault is holding it up.
  [[nodiscard]] bool line_moves() const;
  // Whether newer ones keep going on before it.
  [[nodiscard]] bool is_passed_over() const;

 private:
  friend Line;
  RowLines& lines_;
  std::map<RowKey, Line>::iterator line_;
  std::optional<Waiting::iterator> place_;
  Instant since_;
  Signal passed_;
};

}  // namespace varde
