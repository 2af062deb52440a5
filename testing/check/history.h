// What clients sent and what they got back. Timestamps in it are the server's claims, and nothing more.
#pragma once

#include <set>
#include <variant>

#include "check/model.h"

namespace varde::check {

// Who asked, and when. Times compare only within one recorder, which is one process with one clock.
struct Call {
  uint64_t recorder = 0;
  uint32_t client = 0;
  bool token = false;  // It carried the client's session token.
  Duration sent{}, answered{};

  [[nodiscard]] bool precedes(const Call& other) const {
    return recorder == other.recorder && answered < other.sent;
  }
};

// A search over all the pages that were fetched, or a read by id.
struct Read {
  Call call;
  Query query;
  std::optional<Timestamp> snapshot;  // None in a workspace.
  bool of_the_past = false;           // The client named the snapshot.
  bool complete = true;
  Answer answer;
  std::optional<uint64_t> count;              // In place of the answer.
  std::map<std::string, Timestamp> versions;  // Of some of the features: an ETag, or a binary row's.
};

// A short transaction, from its first try to the answer that settled it.
struct Transaction {
  enum class Outcome : uint8_t { not_applied, committed, conflict, rejected };
  Call call;
  std::vector<Read> reads;  // Those whose receipt or ETag it sent.
  std::vector<Write> writes;
  Outcome outcome{};
  Timestamp at{};
  std::set<Ref> conflicts;
  bool incomplete = false;     // The refusal said that it could not name them all.
  bool reads_expired = false;  // They may have left the recent window, after which clashes cannot be listed.
};

// A new pin or workspace base, which must be as fresh as a search of its area.
struct Pin {
  Call call;
  std::optional<Area> area;
  Timestamp at{};
  std::string id;  // None for a base.
};

// What `since=now` gave.
struct FeedStart {
  Call call;
  Query query;
  Timestamp at{};
};

struct Clash {
  std::string change;
  Image base, mine, theirs, merged;
  bool contested = false;
};

// One workspace's life. Its steps certainly happened, in this order.
struct Edit {
  struct Search {
    Read read;
    bool tracked = true;
    bool declared = false;  // A write sent its receipt, so it is a dependency whatever is tracked.
  };
  struct Rebase {
    std::map<Ref, Clash> listed;
    std::set<Ref> theirs;  // The rest were answered with "mine" or "merge".
    Timestamp base{};
  };
  struct DropDependencies {};
  struct Review {
    enum class Approval : uint8_t { none, in_doubt, given };
    std::map<Ref, Clash> listed;  // Its own changes.
    Approval approval{};          // Of that listing. It may have been asked for after later steps.
  };
  struct Denial {};  // A commit was refused for want of approval.
  // A commit got 409 without a clash, which only a merge that needs approval may cause.
  struct Overtaken {
    Call commit;
  };
  // A write got 409 for the receipt of an earlier search.
  struct Outdated {
    uint64_t search = 0;  // Its place among the steps.
  };
  using Step = std::variant<Search, Write, Rebase, DropDependencies, Review, Denial, Overtaken, Outdated>;

  // Its searches are dependencies only within these.
  struct Tracking {
    std::optional<Layer> ignored;
    Parts fields = kAllFields;
    std::optional<Area> area;
  };

  std::string id;
  Timestamp base{};
  std::vector<Step> steps;
  Call commit_call;
  std::optional<Timestamp> commit;
  std::optional<Area> bbox;           // History is kept here only.
  std::vector<Timestamp> written_at;  // One for each Write among the steps.
  bool abandoned = false;             // One more step may have happened.
  bool needs_approval = false;
  Tracking tracking;
};

// What a cluster held when it had been restored from a backup.
struct Restored {
  struct Workspace {
    Timestamp base{};
    std::vector<Read> reads;
  };
  Timestamp at{};           // The backup's snapshot.
  std::vector<Read> reads;  // Of the map, as of `at`, and of the pins.
  std::map<std::string, Workspace> workspaces;
};

// A feature's history, over all the pages that were fetched.
struct Biography {
  Call call;
  Ref ref;
  std::vector<std::pair<Timestamp, Image>> versions;  // Newest first.
  Timestamp since{};                                  // As its last page said.
  bool complete = true;
  Timestamp restored = kLatest;  // The backup's time, if it was read from a restored cluster.
};

// What the workspace of a revert held when it was new.
struct Undo {
  Call call;
  Timestamp commit{}, base{};
  std::optional<Ref> example;  // Of the commit that was picked.
  std::map<Ref, Clash> changes, clashes;
  bool refused = false;  // As if no commit had that time, or as gone although it had to be kept.
  Timestamp restored = kLatest;
};

// A revert was told to pick among the commits of that timestamp.
struct Ambiguity {
  Call call;
  Timestamp commit{};
};

struct Violation {
  std::string promise;  // A short name, as in docs/reference/guarantees.md.
  std::string detail;
};

struct History {
  std::vector<Read> reads;
  std::vector<Transaction> transactions;
  std::vector<Pin> pins;
  std::vector<FeedStart> feed_starts;
  std::vector<Edit> edits;
  std::vector<Restored> restores;
  std::vector<Biography> biographies;
  std::vector<Undo> undos;
  std::vector<Ambiguity> ambiguities;
  Timestamp kept_from = kForever;     // From then on, every layer but buildings keeps its history for good.
  std::vector<Violation> complaints;  // What was wrong on its face, such as a status that the API rules out.
  uint64_t requests = 0, failed_requests = 0;
  bool settled = false;  // Every unknown outcome was found out in the end.

  void merge(History other);
  [[nodiscard]] std::string summary() const;
};

// The value of a history file.
Bytes to_bytes(const History& history);
std::optional<History> history_from(BytesView bytes);

}  // namespace varde::check
