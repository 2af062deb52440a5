// A huge transaction on the live map. No vote checks the version of each feature that it writes. Instead they
// are all read at one time, and its overlay is reviewed from then on, like a workspace's.
#pragma once

#include "coordinator/commit/staging.h"
#include "coordinator/commit/writes.h"

namespace varde {

// On the live map.
Change change_of(Rewrite feature);
Change change_of(const FeatureKey& key, const Ties& ties);

class StagedWrites {
 public:
  StagedWrites(const Context& context, Committer& committer, Rewriter& rewriter, Session& session,
               Headway& headway)
      : context_(context), committer_(committer), rewriter_(rewriter), session_(session), headway_(headway) {}

  // For each attempt. It stages the writes once, and later only those whose features have changed.
  Task<Status> add_to(Plan& plan);
  Task<Status> add_notes(std::vector<Change> notes, Plan& plan);  // After that. As in Inspection.
  [[nodiscard]] const TiesByFeature& ties() const { return ties_; }

 private:
  [[nodiscard]] Instant deadline() const { return Leeway(headway_).deadline(); }
  Task<Status> stage_all();
  Task<Status> stage(std::vector<Rewrite> rewrites);
  Task<Status> stage_ties();
  Task<Result<std::vector<FeatureKey>>> review(const Plan& plan);

  const Context& context_;
  Committer& committer_;
  Rewriter& rewriter_;
  Session& session_;
  Headway& headway_;
  std::optional<Staging> staging_;
  TiesByFeature ties_;  // That are staged.
  bool reads_ = false;  // Some of its writes name a feature.
  Timestamp read_at_{};
  int setbacks_ = 0;
  std::optional<Timestamp> held_since_;
};

}  // namespace varde
