#pragma once

#include <deque>

#include "base/env/file_pool.h"
#include "replication/protocol.h"

namespace varde::replica {

class Hub;

// Moves checkpoints between hosts. The replica that needs one pulls it, a few groups at a time, and the
// sender throttles. A file that is already here from the same sender is not fetched again, which spares
// both a retry and the shards that share files after a split.
class Snapshots {
 public:
  explicit Snapshots(Hub& hub);

  // The group's replica wants a snapshot. One attempt is queued; ask again for as long as it still does.
  void fetch(GroupId group);
  void forget_copies() { copies_.clear(); }  // One of them may be the damaged file.
  void checkpointed() { checkpointed_.notify(); }
  void tick();
  // A peer has asked for one, and has been offered no files.
  [[nodiscard]] bool awaited(GroupId group) const;
  // The receivers of its snapshots will need the entries after this.
  [[nodiscard]] raft::Index oldest_sent(GroupId group) const;

 private:
  static constexpr raft::Index kNothingSent{UINT64_MAX};

  struct Outgoing {
    GroupId group;
    Instant expires_at;
    raft::Index at = kNothingSent;
    std::vector<FileHandle> files;
  };

  Task<Result<OpenSnapshot::Reply>> open(HostId from, OpenSnapshot request);
  Task<Result<ReadSnapshot::Reply>> read(ReadSnapshot request);
  Task<> close(CloseSnapshot request);

  [[nodiscard]] uint64_t bytes_per_second(GroupId group) const;
  Task<> work();
  Task<Status> pull(GroupId group, HostId source, uint64_t transfer);
  Task<Result<FileHandle>> copy(HostId source, ReadSnapshot request, OpenSnapshot::FileInfo info,
                                uint64_t reserve);
  [[nodiscard]] bool frees_room(GroupId group, const OpenSnapshot::Reply& offer) const;
  [[nodiscard]] HostId choose_source(GroupId group) const;

  Hub& hub_;
  std::map<uint64_t, Outgoing> outgoing_;
  Instant next_read_;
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
