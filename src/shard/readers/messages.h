// What a standing reader and its shard's leader say to each other. All that two hosts have for each other
// travels in one message, and none is acknowledged.
#pragma once

#include "base/promptness.h"
#include "catalog/cache/view.h"
#include "replication/group.h"
#include "shard/protocol/messages.h"

namespace varde {

// After an override, a log may go on from an earlier entry. So a copy follows only leaders that know of the
// same overrides as its host did when it took the copy.
inline uint64_t lineage_of(const CatalogView& view) {
  uint64_t lineage = 0;
  for (const auto& [name, mended] : view.history.overrides) lineage = Random(lineage ^ name).next();
  return lineage;
}

// A reader that has fallen further behind copies the shard again.
inline constexpr uint64_t kLongestReaderBacklog = 2 << 20;
// A leader sends one reader no more of the log than this without hearing from it.
inline constexpr uint64_t kReaderCredit = 4 * kLongestReaderBacklog;

struct ReaderFeed {
  GroupId group = 0;
  uint64_t lineage = 0;
  std::optional<Excerpt> log;  // None if the leader no longer has what the reader lacks.
  std::optional<Grant> grant;  // It calls for no more of the log than that.
  uint64_t revision = 0;       // Of the leader's fence.
  bool popular = false;
  StatedLoad load = 0;  // The leader's.
};

struct ReaderFeeds {
  static constexpr Verb kVerb = 220;
  std::vector<ReaderFeed> feeds;
};

// All that the sender reads of the receiver's shards. It replaces the last such message.
struct ReaderSubscriptions {
  static constexpr Verb kVerb = 221;
  struct One {
    GroupId group = 0;
    raft::EntryId has;
    bool in_use = false;  // It wants a grant every kGrantGap, for the next seconds.
  };
  uint64_t lineage = 0;
  std::vector<One> shards;
};

// A GrantRequest whose reply brings the log too.
struct ReaderRequest {
  static constexpr Verb kVerb = 222;
  using Reply = std::optional<ReaderFeed>;
  Key key = 0;
  HostId reader = kNoHost;
  GroupId group = 0;
  uint64_t lineage = 0;
  raft::EntryId has;
  std::optional<Witness> witness;

  [[nodiscard]] static bool needs_witness() { return true; }
};

}  // namespace varde
