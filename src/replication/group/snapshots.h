#pragma once

#include <deque>

#include "base/env/file_pool.h"
#include "replication/group.h"
#include "replication/group/copy_pace.h"
#include "replication/protocol.h"

namespace varde::replica {

class Hub;
class Replica;

// Moves checkpoints between hosts. The replica that needs one pulls it, a few groups at a time, at a pace
// that both ends can spare. A file that is already here from the same sender is not fetched again, which
// spares both a retry and the shards that share files after a split.
class Snapshots {
 public:
  explicit Snapshots(Hub& hub);

  // The group's replica wants a snapshot. One attempt is queued; ask again for as long as it still does.
  void fetch(GroupId group);
  Task<Result<Loan>> borrow(GroupId group, HostId leader);  // As in Replicas.
  void forget_copies() { copies_.clear(); }                 // One of them may be the damaged file.
  void checkpointed() { checkpointed_.notify(); }
  void tick();
  // A peer has asked for one, and has been offered no files.
  [[nodiscard]] bool awaited(GroupId group) const;
  // The receivers of its snapshots will need the entries after this.
  [[nodiscard]] raft::Index oldest_sent(GroupId group) const;

 private:
  static constexpr raft::Index kNothingSent{UINT64_MAX};
  static constexpr size_t kMostOutgoing = 1024;
  static constexpr Duration kLease = 10s;

  struct Outgoing {
    GroupId group;
    Instant expires_at;
    raft::Index at = kNothingSent;
    std::vector<FileHandle> files;
    bool can_wait = false;
    bool has_a_stand_in = false;  // Then it only keeps the entries.
  };
  // A snapshot that this host is reading.
  struct Source {
    HostId host;
    uint64_t transfer;
    OpenSnapshot::Reply offer;
  };

  Task<Result<OpenSnapshot::Reply>> open(HostId from, OpenSnapshot request);
  Task<Result<ReadSnapshot::Reply>> read(HostId from, ReadSnapshot request);
  Task<> close(CloseSnapshot request);

  [[nodiscard]] std::vector<HostId> stand_ins_for(const Replica& replica, HostId asker) const;

  Task<> work();
  Task<Result<Source>> find_offer(GroupId group, HostId asked, uint64_t transfer);
  Task<> have_entries_kept(HostId leader, uint64_t transfer);
  Task<Status> pull(GroupId group, HostId asked, uint64_t transfer);
  Task<Status> take(GroupId group, Source& source);
  Task<Result<FileHandle>> copy(GroupId group, const Source& source, uint64_t file, uint64_t reserve);
  [[nodiscard]] bool frees_room(GroupId group, const OpenSnapshot::Reply& offer) const;
  [[nodiscard]] HostId choose_source(GroupId group) const;

  // loans.cc
  void serve_loans();
  Task<Result<OpenSnapshot::Reply>> lend(GroupId group, uint64_t transfer);
  Task<Result<Loan>> take_loan(GroupId group, HostId leader, uint64_t transfer);

  Hub& hub_;
  std::map<uint64_t, Outgoing> outgoing_;
  CopyPace pace_;
  Signal checkpointed_;

  std::deque<GroupId> queue_;
  struct Incoming {
    bool busy = false;              // Queued or being pulled.
    bool has_failed = false;        // In the last attempt.
    std::vector<FileHandle> files;  // Of the attempts so far.
  };
  std::map<GroupId, Incoming> incoming_;
  std::map<std::pair<HostId, uint64_t>, std::weak_ptr<const DataFile>> copies_;
  Scope workers_, checks_;
};

}  // namespace varde::replica
