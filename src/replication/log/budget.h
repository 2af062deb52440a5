#pragma once

#include <set>

#include "base/env/async.h"
#include "base/env/file_pool.h"
#include "replication/log/segment.h"
#include "replication/raft/types.h"

namespace varde::replica {

class Hub;
class Replica;

// Keeps a host's memory and log within their limits: by checkpoints and compaction while that is enough,
// and then by refusing writes. Half of the memory is for unflushed state and a quarter for log entries
// before anything is done; the rest absorbs what arrives meanwhile.
class Budget {
 public:
  explicit Budget(Hub& hub);

  // Adds to the totals. Differences may be negative, modulo 2^64.
  void count(uint64_t unflushed_bytes, uint64_t log_bytes);
  void note_oldest_batch(GroupId group, BatchNumber before, BatchNumber now);  // UINT64_MAX stands for none.
  void note_wish(GroupId group) { wishing_.insert(group); }                    // For a checkpoint.
  void log_written();
  void checkpoint_ended(const std::optional<Error>& failure);
  void review_soon();
  void tick();

  [[nodiscard]] bool has_room(bool bulky) const;
  [[nodiscard]] Status admit(bool bulky) const;  // A proposal that is not urgent.
  [[nodiscard]] bool pressed() const;            // Checkpoints have fallen behind.
  [[nodiscard]] bool congested() const;          // Followers take no entries.
  // Nor do they here: what is left of the disk is for the records that let the host delete something.
  [[nodiscard]] bool cramped(uint64_t entry_bytes) const;
  // Well before that, leaders take no new write that needs this host: the rest is for what reads must log.
  [[nodiscard]] bool short_of_room() const;
  [[nodiscard]] std::optional<Error> disk_trouble() const;
  // A leader goes on reading on full disks, but no successor could begin to.
  [[nodiscard]] bool must_keep_leading(const Membership& members) const;
  [[nodiscard]] bool disk_unfit() const;
  [[nodiscard]] uint64_t log_memory_bytes() const { return log_bytes_; }

 private:
  [[nodiscard]] bool checkpoints_fail() const;
  void review();
  void compact_logs();
  BatchNumber first_batch_to_keep();
  void forget_fulfilled_wishes();
  [[nodiscard]] std::vector<Replica*> candidates_for_checkpoints(BatchNumber keep_from) const;
  void start_checkpoints(BatchNumber keep_from);

  Hub& hub_;
  uint64_t unflushed_bytes_ = 0, log_bytes_ = 0;
  std::set<std::pair<BatchNumber, GroupId>> by_oldest_batch_;
  std::set<GroupId> wishing_;                  // Includes all that want a checkpoint or are writing one.
  std::optional<uint64_t> live_bytes_;         // If they have been counted in this tick.
  std::optional<Instant> writers_wait_since_;  // For short logs that are kept for followers.
  uint64_t free_bytes_ = UINT64_MAX;
  uint64_t reviewed_disk_bytes_ = 0;
  uint64_t durable_at_tick_ = 0;
  uint32_t stuck_ticks_ = 0;
  struct Failures {
    Instant first, last;
    std::string why;
  };
  std::optional<Failures> failed_checkpoints_;  // Since the last that was saved, while one is still wanted.
  FilePool::Hangs hangs_;
  bool scheduled_ = false, unfinished_ = false;
  Timer timer_;
};

}  // namespace varde::replica
