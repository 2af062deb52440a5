// The file of a copy that is set aside: see aside.h. It never changes, and neither do the data files that it
// names, so it may be read beside a running node.
#pragma once

#include "base/env/env.h"
#include "replication/group/directory.h"
#include "replication/log/records.h"

namespace varde::replica {

enum class Worth : uint8_t {
  keys,      // A split has taken some to a group that may have been lost whole.
  outvoted,  // It has commits that its group went on without.
  unseen,    // An override gave up disks without knowing of this one.
};

struct AsideFile {
  struct Label {
    GroupId group = 0;
    Worth worth{};
    raft::EntryId last;
    Membership members;  // The latest in its log.
    std::optional<Claim> claim;
    uint64_t end_of_claim = 0;
  };
  struct Entry {
    raft::Term term{};
    raft::Kind kind{};
    Bytes data;
  };
  GroupId id = 0;  // Of the group that it would found.
  Label label;
  raft::EntryId at;
  Membership members;
  StoredCheckpoint checkpoint;
  std::vector<Entry> entries;

  static std::string name_of(GroupId id);
  static GroupId id_in(const std::string& name);          // Zero for any other file.
  static Result<AsideFile> load(Disk& disk, GroupId id);  // Errc::invalid if it is damaged.
};

}  // namespace varde::replica
