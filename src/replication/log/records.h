// What the write-ahead log holds. It is a host's only mutable structure on disk: data files are immutable,
// and mean something only when a BaseRecord names them. base/codec.h says how they gain fields.
#pragma once

#include "replication/bulletin.h"
#include "replication/raft/core.h"

namespace varde::replica {

// One life of a host, from start to stop.
struct Life {
  uint64_t ordinal = 0;  // Counted on disk, so a rollback repeats one.
  uint64_t nonce = 0;
  bool operator==(const Life&) const = default;
};

// A series of lives between which the disk is known to have lost nothing.
struct Incarnation {
  uint64_t number = 0;  // Raised until it is above that of every other incarnation that a peer knows.
  uint64_t nonce = 0;
  bool operator==(const Incarnation&) const = default;
};

// How far the disk had come in an incarnation.
struct IncarnationEnd {
  Incarnation incarnation;
  uint64_t batch = 0;
};

struct SealedGroup {
  std::vector<HostId> custodians;
  raft::Index applied{};  // A restart applies less than this by itself.
};

struct LifeRecord {
  HostId host = kNoHost;
  Life life;
  uint64_t unbroken_since = 0;  // The ordinal of the incarnation's first life.
  Incarnation incarnation;
  DiskId disk{};
  uint64_t cluster = 0;  // A digest of its name. Zero if unknown.
  // The incarnations before this one, back to the last in which every replica was sound. A peer may yet show
  // that the disk lacks a part of one.
  std::vector<IncarnationEnd> unproven;
  Format format = 0;  // The cluster's, before any entry or base that may use it. Zero before format 3.
  uint64_t sealed_in =
      0;  // The ordinal of the last life that ended with a seal: see replication/restart/custody.h.
  std::map<GroupId, SealedGroup> sealed;  // Of that seal.
  static constexpr std::tuple kAdded{Added{2, &LifeRecord::incarnation}, Added{3, &LifeRecord::cluster},
                                     Added{4, &LifeRecord::sealed_in}};
};

// The newest incarnation of a peer that this host has met.
struct PeerRecord {
  HostId host = kNoHost;
  Incarnation incarnation;
};

inline constexpr Format kLoggedCommitFormat = 5;

struct BallotRecord {
  GroupId group = 0;
  raft::Ballot ballot;
  uint64_t sound_in = 0;  // The ordinal of the latest life in which the replica was sound.
  // Recovery applies this far by itself: past its last fork, to remake the children, and past its own first
  // entry, so as not to hold up its parent.
  raft::Index replay_to{};
  std::vector<uint64_t> overrides;  // As in Group.
  // Of a blank replica that a fork has made sound: its parent's voters, who stand in for its own when the
  // note is weighed.
  std::vector<HostId> sponsors;
  raft::EntryId commit;  // As in EntriesRecord, for a group that has fallen idle.
  static constexpr std::tuple kAdded{Added{3, &BallotRecord::overrides},
                                     Added{kLoggedCommitFormat, &BallotRecord::commit}};
};

// Replaces everything after `prev`.
struct EntriesRecord {
  GroupId group = 0;
  raft::EntryId prev;
  std::vector<raft::EntryView> entries;
  raft::Index commit{};  // As far as it was known then. Only restart/gate.cc goes by it.
  static constexpr std::tuple kAdded{Added{kLoggedCommitFormat, &EntriesRecord::commit}};
};

struct StoredCheckpoint {
  Bytes state;
  std::vector<uint64_t> files;
};

// The state as of `at`. Later entries survive it if they continue from there.
struct BaseRecord {
  GroupId group = 0;
  raft::EntryId at;
  Membership members;
  std::optional<StoredCheckpoint> checkpoint;  // Absent for a child that has made none yet.
  std::map<raft::Index, GroupId> forks;        // For members that have missed them.
  std::vector<raft::EntryId> term_ends;        // As in Replica::Base.
  static constexpr std::tuple kAdded{Added{2, &BaseRecord::forks},
                                     Added{kLoggedCommitFormat, &BaseRecord::term_ends}};
};

// The replica is deleted. `members` is committed, and excludes this host.
struct TombstoneRecord {
  GroupId group = 0;
  Membership members;
  std::map<raft::Index, GroupId> forks;  // As in BaseRecord.
  static constexpr std::tuple kAdded{Added{3, &TombstoneRecord::forks}};
};

// The last one counts. See replication/time/ceilings.h.
struct CeilingRecord {
  Timestamp ceiling{};
  Timestamp clock{};  // When it was logged.
};

using Record = std::variant<LifeRecord, BallotRecord, EntriesRecord, BaseRecord, TombstoneRecord, PeerRecord,
                            CeilingRecord, BulletinRecord>;

}  // namespace varde::replica
