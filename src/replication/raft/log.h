#pragma once

#include <deque>
#include <optional>

#include "replication/raft/types.h"

namespace varde::raft {

// The entries that a replica keeps in memory: those in (start, last]. Views of an entry stay valid until
// that entry is removed.
class Log {
 public:
  Log() : Log({}, {}) {}
  Log(EntryId start, Membership members);

  [[nodiscard]] EntryId start() const { return start_; }
  [[nodiscard]] EntryId last() const { return id(start_.index + entries_.size()); }
  [[nodiscard]] EntryId id(Index index) const;  // In [start, last].
  [[nodiscard]] bool holds(EntryId entry) const;
  [[nodiscard]] EntryView at(Index index) const;
  // From `first` on: at least one entry if there is one, and then as many as fit.
  [[nodiscard]] std::vector<EntryView> read(Index first, uint64_t max_bytes = UINT64_MAX) const;
  // The last entry that is above `bound` in neither term nor index, if it is still here.
  [[nodiscard]] std::optional<EntryId> last_within(EntryId bound) const;
  // The memory that the entries in (after, upto] take. Both are clamped to the log.
  [[nodiscard]] uint64_t bytes(Index after, Index upto) const;
  [[nodiscard]] uint64_t bytes() const { return bytes(start_.index, last().index); }

  // A membership is in force as soon as it is in the log (§4.1).
  [[nodiscard]] const Membership& members() const { return memberships_.back().second; }
  [[nodiscard]] Index members_index() const { return memberships_.back().first; }
  // The entry of the membership before that, if the log has both. It is committed, since a leader waits for
  // one change to commit before it makes the next.
  [[nodiscard]] Index earlier_members_index() const {
    return memberships_.size() > 1 ? memberships_.end()[-2].first : Index{};
  }
  [[nodiscard]] const Membership& members_at(Index index) const;

  Index append(Term term, Kind kind, Bytes data);
  void drop_after(Index index);
  void drop_through(Index index);

 private:
  struct Entry {
    Term term;
    Kind kind;
    Bytes data;
    uint64_t end;  // The running total of bytes.
  };

  [[nodiscard]] const Entry& entry(Index index) const;
  [[nodiscard]] uint64_t end_of(Index index) const;

  EntryId start_;
  uint64_t start_end_ = 0;
  std::deque<Entry> entries_;
  std::vector<std::pair<Index, Membership>> memberships_;  // The first is in force at the start.
};

}  // namespace varde::raft
