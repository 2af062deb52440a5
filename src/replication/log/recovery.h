#pragma once

#include "replication/log/records.h"

namespace varde::replica {

// Folds the log's records into the state that they describe. The oldest records of a group may be gone, and
// after damage any may be: what comes out is then a state that the replica could have had earlier.
struct Recovery {
  struct Stored {
    BallotRecord ballot;
    std::optional<BaseRecord> base;  // Without one the replica is lost.
    raft::Log tail;                  // The newest unbroken series of entries.
    raft::EntryId commit;            // The last of them that was logged as committed.

    // The entries that continue from the base. They leave the tail one by one, so that none is held twice.
    raft::Log take_log();
  };

  void add(Record record);

  std::optional<LifeRecord> life;
  CeilingRecord ceiling;
  BulletinRecord bulletin;
  std::map<HostId, Incarnation> peers;
  std::map<GroupId, Stored> groups;
  std::map<GroupId, TombstoneRecord> tombstones;
};

}  // namespace varde::replica
