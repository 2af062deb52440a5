// A shard's part in a feature's history and in reverts. Both are read at the features' homes, which have
// every version whole wherever it lay.
#pragma once

#include <set>

#include "shard/protocol/messages.h"

namespace varde {

// What one commit did to a feature.
struct PastVersion {
  Timestamp commit{};
  std::optional<Bytes> feature;  // Absent if it was deleted.
  std::string author, approver;
  std::optional<uint64_t> pick;  // With the timestamp, it names the commit.
  Credits credits;
  static constexpr std::tuple kAdded{Added{4, &PastVersion::pick}};
};

// One feature's versions before a time, newest first.
struct VersionsRequest {
  static constexpr Verb kVerb = 120;
  static constexpr bool kCancellable = true;
  struct Reply {
    std::vector<PastVersion> versions;
    bool more = false;
    Timestamp since{};  // It has left out the versions that had ended by then.
    Timestamp at{};
  };
  Key key = 0;
  CollectionId collection = 0;
  FeatureId id;
  ReadTime time;
  Timestamp before = kForever;
  uint32_t limit = 0;
};

// What a shard has of one commit.
struct CommitTrace {
  uint64_t changes = 0;
  std::set<CollectionId> collections;  // Also those that it is known to have changed elsewhere.
  std::string author, approver;
  bool stamped = false, workspace = false;
  // One of its features, if there are any changes.
  CollectionId collection = 0;
  FeatureId id;
  Bytes client_id;
  Credits credits;                 // Its co-authors may include `author`.
  std::optional<Timestamp> first;  // Of a batch's commits.
  static constexpr std::tuple kAdded{Added{4, &CommitTrace::credits}, Added{5, &CommitTrace::first}};
};

struct PastChange {
  CollectionId collection = 0;
  FeatureId id;
  std::optional<Bytes> before, after;
  // Others changed it between a batch's writes. `after` is then what the batch alone would have made of it.
  bool interrupted = false;
  Timestamp first{}, last{};     // Of a batch's writes, with CommitRequest::in_detail.
  bool has_overwritten = false;  // Likewise: it wrote over what others had changed meanwhile.
  std::optional<Bytes> spared;   // Then `before` with their changes, if it existed.
  static constexpr std::tuple kAdded{Added{5, &PastChange::interrupted}, Added{7, &PastChange::first}};
};

// The changes with one timestamp to features whose homes are in [key, end). The shard gives what it still
// has, and the coordinator judges afterwards whether that was all.
struct CommitRequest {
  static constexpr Verb kVerb = 121;
  static constexpr bool kCancellable = true;
  using Place = std::pair<CollectionId, Position>;  // It does not depend on the shard's extent.
  struct Reply {
    std::map<uint64_t, CommitTrace> commits;  // Without `only`.
    std::vector<PastChange> changes;          // With it, a page of them,
    std::optional<Place> next;                // and where the rest begin.
    Key end = 0;                  // Homes from here on are another shard's, and were not looked at.
    uint64_t replaced_bytes = 0;  // Of all the versions that it saw end.
    static constexpr std::tuple kAdded{Added{4, &Reply::replaced_bytes}};
  };
  Key key = 0, end = kEndKey;
  Timestamp at{};
  std::optional<uint64_t> only;
  Place from;
  uint64_t batch = 0;  // Unless zero, all its commits up to `at` count as one, and no others count.
  bool in_detail = false;
  static constexpr std::tuple kAdded{Added{4, &CommitRequest::batch}, Added{7, &CommitRequest::in_detail}};
};

}  // namespace varde
