// What the replication layers of two hosts say to each other.
#pragma once

#include "replica/records.h"
#include "replica/segment.h"
#include "rpc/rpc.h"

namespace varde::replica {

struct RaftMessage {
  static constexpr Verb kVerb = 1;
  GroupId group = 0;
  uint64_t members_version = 0;  // Tells a deleted replica whether it has been added again.
  raft::Message message;
};

// What one host saw of another's earlier life.
struct Testimony {
  Life life;
  BatchNumber durable = 0;
  bool to_the_end = false;  // In touch until the connection closed, and saw the host stay down afterwards.
};

enum class Fitness : uint8_t { fit, retiring, bad_disk };

struct Ping {
  static constexpr Verb kVerb = 2;
  Life life;
  BatchNumber durable = 0;
  Fitness fitness{};
  bool watching = false;          // The sender shares a group with the receiver, and wants pings back.
  bool hears_you = false;         // So that a link that works one way only counts as down at both ends.
  uint64_t leads = 0;             // A digest of the groups that the sender leads and the receiver is in.
  Duration born_at{}, sent_at{};  // By the sender's clock.
  Duration echo{};                // The sent_at of the last ping that it got.
  uint64_t your_nonce = 0;
  std::optional<Testimony> your_last_life;
};

// The groups in which the sender follows the receiver. Sent when Ping::leads disagrees.
struct Following {
  static constexpr Verb kVerb = 3;
  std::map<GroupId, raft::Term> groups;
};

// A replica without a leader asks whether it still belongs. Answered by a Roster if there is a newer one.
struct Inquiry {
  static constexpr Verb kVerb = 4;
  GroupId group = 0;
  uint64_t members_version = 0;
};

struct Roster {
  static constexpr Verb kVerb = 5;
  GroupId group = 0;
  Membership members;  // Committed.
};

struct Forks {
  static constexpr Verb kVerb = 9;
  GroupId group = 0;
  std::map<raft::Index, GroupId> children;  // By the committed entry that forked each.
};

// The sender keeps the files, and if it can the entries after them, for as long as they are being read.
struct OpenSnapshot {
  static constexpr Verb kVerb = 6;
  struct FileInfo {
    uint64_t id = 0, size = 0;
  };
  struct Reply {
    raft::EntryId at;
    Membership members;
    Bytes state;
    std::vector<FileInfo> files;
    raft::Term term{};
  };
  GroupId group = 0;
  uint64_t transfer = 0;
  raft::Term term{};
  raft::EntryId applied;  // By the asker. The sender may hold it without knowing that it is committed.
  raft::Index min_index{};
  uint64_t min_members_version = 0;
};

struct ReadSnapshot {
  static constexpr Verb kVerb = 7;
  struct Reply {
    Bytes bytes;
    uint32_t crc = 0;
  };
  uint64_t transfer = 0;
  uint64_t file = 0;  // A position in OpenSnapshot::Reply::files.
  uint64_t offset = 0;
};

struct CloseSnapshot {
  static constexpr Verb kVerb = 8;
  uint64_t transfer = 0;
  std::optional<uint64_t> suspect_file;  // Its copy failed verification.
};

}  // namespace varde::replica
