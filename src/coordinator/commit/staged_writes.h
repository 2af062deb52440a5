// A huge transaction on the live map. No vote checks the version of each feature that it writes. Instead they
// are all read at one time, and its overlay is reviewed from then on, like a workspace's.
#pragma once

#include "coordinator/commit/staging.h"
#include "coordinator/commit/writes.h"

namespace varde {

Change change_of(Rewrite feature);  // On the live map.

class StagedWrites {
 public:
  StagedWrites(const Context& context, Committer& committer, Rewriter& rewriter, Session& session,
               Instant deadline)
      : context_(context),
        committer_(committer),
        rewriter_(rewriter),
        session_(session),
        deadline_(deadline) {}

  // For each attempt. It stages the writes once, and later only those whose features have changed.
  Task<Status> add_to(Plan& plan);

 private:
  Task<Status> stage_all();
  Task<Status> stage(std::vector<Rewrite> rewrites);
  Task<Result<std::vector<FeatureKey>>> review(const Plan& plan);

  const Context& context_;
  Committer& committer_;
  Rewriter& rewriter_;
  Session& session_;
  Instant deadline_;
  std::optional<Staging> staging_;
  bool reads_ = false;  // Some of its writes name a feature.
  Timestamp read_at_{};
  int setbacks_ = 0;
  std::optional<Timestamp> held_since_;
};

}  // namespace varde
