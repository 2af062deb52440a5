// Whether an override has given up disks without knowing of this one.
//
// Invariant: a mark is an empty file, and is made only once it is true. Either an override has taken stock of
// this disk, or every copy on it has been found to be later than the override that the mark names. An
// override of an earlier release took no stock, so a third mark says that this disk had not heard of it then.
#pragma once

#include "replication/restart/override_names.h"
#include "replication/restart/override_plan.h"

namespace varde::replica {

class Hub;

// To every host whose stock an override has taken, before that gives up any disk.
struct NoteOverride {
  static constexpr Verb kVerb = 26;
  using Reply = Done;
};

class Marks {
 public:
  explicit Marks(Hub& hub);

  Status read(Format last_run);
  [[nodiscard]] bool was_seen_by_an_override() const { return seen_; }
  Task<Status> refresh();
  // Whether that copy may be older than an override that did not weigh it. As of the last refresh, or later.
  [[nodiscard]] bool was_passed_over(GroupId group) const;
  // Likewise, of an earlier release's override, which left no other sign.
  [[nodiscard]] bool missed_an_earlier_override(GroupId group) const;
  // False for a moment, while a disk from the time of such overrides asks the catalogue for them. No entry
  // may be dropped meanwhile.
  bool is_informed();

 private:
  void hear(const OverridesKnown& known);
  [[nodiscard]] bool is_settled(uint64_t override_name) const;
  Task<> inform();
  Task<> catch_up();
  void secure_leaderless_copies();
  Task<> confirm(GroupId group);
  Task<Status> make(std::string file);
  Task<Result<Done>> answer(NoteOverride request);

  Hub& hub_;
  bool seen_ = false;
  std::set<std::string> files_;
  std::set<uint64_t> known_at_start_;
  std::set<uint64_t> unmarked_;  // The overrides that it has heard of, and has no mark for.
  std::set<GroupId> later_;      // The copies that are later than all of those.
  std::optional<Scope> catching_up_{std::in_place};
  Instant heard_at_;  // Of the latest of `unmarked_`.
  bool must_ask_ = false;
  std::optional<Instant> asked_at_;
  Scope asking_;
};

}  // namespace varde::replica
