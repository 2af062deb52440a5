// Who made a commit, and who approved it. Each shard that it wrote to keeps a note whose box surrounds all
// that it changed, so the note follows those features through splits, and adds no shard to the commit.
#pragma once

#include "coordinator/commit/plan.h"
#include "coordinator/search/cells.h"

namespace varde {

class AuthorNote {
 public:
  // Says nothing unless the plan has an author or a message, and changes the live map.
  explicit AuthorNote(const Plan& plan);
  void add_to(Part& part, Random& random) const;

 private:
  std::string names_;
  std::optional<GridBox> box_;
};

// What shards are to stamp the plan's changes with, if anything: see shard/protocol/stamps.h.
std::shared_ptr<const Signature> signature_of(const Context& context, const Plan& plan);

// Of those of the commits that changed something near the areas. None of them may be in the future.
Task<Result<Authors>> find_authors(const Context& context, std::vector<GridBox> areas,
                                   std::set<Timestamp> commits, Instant deadline,
                                   std::optional<std::vector<KeyRange>> only = {});

// Without accounts, only a workspace's commit can have a note. That reaches the homes of all its features.
inline bool may_be_of_a_workspace(Timestamp commit) { return raw(commit) % 2 == residue_of(0, true) % 2; }

}  // namespace varde
