// The clashes of a workspace in which features are tied by splits or joins. Each family is one clash, with
// one answer. So a landing never merges pieces: a rebase does, and an approver sees the result.
#pragma once

#include "coordinator/workspace/review.h"
#include "map/pieces/family.h"

namespace varde {

struct Kin {
  struct Rows {
    Lookup own, live;
    std::optional<Row> ties;
    Bytes client_id;
  };
  CollectionId collection = 0;
  std::shared_ptr<const Family> family;
  FamilyMerge merge;
  std::vector<Rows> rows;  // Of each member.
  std::shared_ptr<const rules::Filler> filler;
  Format format = 0;  // Of the cluster.
  size_t head = 0;    // The member that names the clash. Both sides have changed it.

  [[nodiscard]] FeatureKey key_of(size_t member) const { return {collection, (*family)[member].id}; }
  [[nodiscard]] bool was_written_after(Timestamp at) const;  // In the workspace.
  [[nodiscard]] Conflict conflict() const;
};

class Kindred {
 public:
  void add(Kin kin);
  [[nodiscard]] const std::map<FeatureKey, Kin>& by_head() const { return by_head_; }
  [[nodiscard]] const Kin* headed_by(const Finding& finding) const;
  [[nodiscard]] const std::set<FeatureKey>& members() const { return members_; }
  // Each family becomes one clash, in place of the findings of its members.
  void fold(Findings& findings) const;

 private:
  std::map<FeatureKey, Kin> by_head_;
  std::set<FeatureKey> members_;
};

// Lays the draft's edits over a family as the new base has it, or gives them up.
Status carry_over(Draft& draft, const Kin& kin, bool give_up);

}  // namespace varde
