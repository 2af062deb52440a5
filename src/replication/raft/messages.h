#pragma once

#include <optional>
#include <variant>

#include "replication/raft/types.h"

namespace varde::raft {

struct RequestVote {
  bool trial = false;  // A pre-vote (§9.6): would you vote for me in the next term?
  uint64_t round = 0;  // Random, so that no answer to another campaign is counted.
  EntryId last;
};

struct Vote {
  uint64_t round = 0;
  bool granted = false;
  Doubt doubt{};
  DiskId disk{};
};

// The doubt ends once the follower durably holds the leader's log up to `barrier`.
struct Admission {
  Doubt doubt{};
  Index barrier{};
};

struct Append {
  EntryId prev;
  std::vector<EntryView> entries;
  Index commit{};
  Index floor{};        // Every member holds this much, so nobody need keep it.
  bool oldest = false;  // The leader has nothing before `prev`: whoever lacks it needs a snapshot.
  bool prompt = false;  // Sync and answer now. Otherwise both can wait for a slow tick.
  std::optional<Admission> admission;
};

struct Appended {
  Index matched{}, durable{}, commit{};
  Doubt doubt{};
  uint64_t backlog_bytes = 0;  // Committed, and not yet applied.
  DiskId disk{};
};

struct Rejected {
  Index prev{};
  EntryId hint;  // The follower's last entry that could match.
  Doubt doubt{};
};

// Do you still follow me (§6.4)? Only sound followers answer.
struct Confirm {
  uint64_t round = 0;
};
struct Confirmed {
  uint64_t round = 0;
};

// The sender no longer leads this term. A successor campaigns at once, without a trial (§3.10).
struct Resigned {
  HostId successor = kNoHost;
};

struct Message {
  Term term{};  // The sender's own, also in a trial.
  std::variant<RequestVote, Vote, Append, Appended, Rejected, Confirm, Confirmed, Resigned> body;
};

}  // namespace varde::raft
