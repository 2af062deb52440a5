// What the replication layers of two hosts say to each other.
#pragma once

#include "base/promptness.h"
#include "base/rpc/rpc.h"
#include "replication/group/directory.h"
#include "replication/log/records.h"
#include "replication/log/segment.h"

namespace varde::replica {

struct RaftMessage {
  static constexpr Verb kVerb = 1;
  GroupId group = 0;
  uint64_t members_version = 0;  // Tells a deleted replica whether it has been added again.
  raft::Message message;
  std::optional<Claim> claim;       // With a request for a vote.
  uint64_t incarnation = 0;         // The number of the sender's. Zero if it does not say.
  std::vector<uint64_t> overrides;  // As in Group.
  uint64_t pledge = 0;              // To a leader: promises under this name hold for this group and term.
  Timestamp floor{};                // As in replication/time/pledges.h.
  std::optional<BulletinRecord> bulletin;  // The sender's, with a vote or an admission.
  static constexpr std::tuple kAdded{Added{3, &RaftMessage::incarnation}, Added{4, &RaftMessage::pledge}};
};

// How far one life of a host had come.
struct LifeSeen {
  Life life;
  Incarnation incarnation;
  BatchNumber durable = 0;
  uint64_t precedence = 0;  // As in NodeRecords.
  static constexpr std::tuple kAdded{Added{3, &LifeSeen::precedence}};
};

enum class Fitness : uint8_t { fit, retiring, bad_disk };

// In each group where the sender has given this pledge, it will help to elect only leaders that start above
// the ceiling.
struct Promise {
  uint64_t pledge = 0;
  Timestamp ceiling{};
  bool operator==(const Promise&) const = default;
};

struct Ping {
  static constexpr Verb kVerb = 2;
  LifeSeen self;
  Fitness fitness{};
  bool overruled = false;  // Only nodes before format 5 set or heed it.
  bool watching = false;   // The sender shares a group with the receiver, and wants pings back.
  bool hears_you = false;  // So that a link that works one way only counts as down at both ends.
  uint64_t leads = 0;      // A digest of the groups that the sender leads and the receiver is in.
  Duration sent_at{};      // By the sender's clock.
  uint64_t your_nonce = 0;
  Incarnation your_incarnation;  // The newest that the sender has on its disk.
  std::optional<LifeSeen> your_last_life;
  bool brisk = false;  // The next ping follows within half a tick.
  // The `sent_at` of the receiver's last ping, plus the time since that arrived.
  std::optional<Duration> echo;
  // One before `your_last_life`, if no life since has heard from the sender.
  std::optional<LifeSeen> your_earlier_life;
  bool short_of_room = false;  // As in Budget.
  std::optional<ClockReading> clocks;
  Timestamp wanted{};  // The sender would like to be promised a ceiling, and none above this.
  bool wanted_at_once = false;
  Promise promise;
  static constexpr std::tuple kAdded{Added{2, &Ping::brisk}, Added{3, &Ping::your_earlier_life},
                                     Added{4, &Ping::clocks}};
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

// A host asks whether groups that it may have revived from an old disk have gone on without it.
struct RollCall {
  static constexpr Verb kVerb = 10;
  struct Lone {
    GroupId group = 0;
    uint64_t members_version = 0;
    std::optional<Claim> claim;
  };
  uint64_t nonce = 0;
  std::vector<Lone> groups;
};

struct RollAnswer {
  static constexpr Verb kVerb = 11;
  uint64_t nonce = 0;
  std::map<GroupId, uint64_t> newer;  // The versions of committed memberships.
  bool old_disk = false;              // Between the threads of one node.
  std::set<GroupId> lacking;          // Those of `newer` of which the sender has no later copy.
  static constexpr std::tuple kAdded{Added{3, &RollAnswer::lacking}};
};

// The sender's node has gone on alone from an old disk, and has stopped for good.
struct Diverged {
  static constexpr Verb kVerb = 12;
  std::string why;
};

// To a node's first thread: a node without data has asked to join.
struct Newcomer {
  static constexpr Verb kVerb = 13;
};

inline constexpr Format kStandInsFormat = 6;

// The sender keeps the files, and if it can the entries after them, for as long as they are being read.
// A leader that is asked may name followers to send the files instead. It then keeps the entries after `at`,
// for as long as a ReadSnapshot comes every few seconds.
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
    std::vector<raft::EntryId> term_ends;  // As in Replica::Base.
    bool can_wait = false;                 // The group would survive a failure without this copy.
    std::vector<HostId> stand_ins;         // If there are any, it holds no checkpoint.
    StatedLoad load = 0;                   // With those.
    static constexpr std::tuple kAdded{Added{5, &Reply::term_ends}, Added{kStandInsFormat, &Reply::can_wait}};
  };
  GroupId group = 0;
  uint64_t transfer = 0;
  raft::Term term{};
  raft::EntryId applied;  // By the asker. The sender may hold it without knowing that it is committed.
  raft::Index min_index{};
  uint64_t min_members_version = 0;
  bool takes_a_stand_in = false;
  std::optional<StatedLoad> leaders_load;  // To a stand-in, which declines if it is no better off.
  static constexpr std::tuple kAdded{Added{kStandInsFormat, &OpenSnapshot::takes_a_stand_in}};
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
