#pragma once

#include "shard/workspace/effects.h"

namespace varde {

// Finds the net changes to the live map between two times that have an effect on a workspace. A feature that
// changes between two steps, at or before `up_to`, needs a recheck().
class Review {
 public:
  Review(Tools tools, KeyRange keys, const ReviewRequest& request);
  bool step();                                          // True once it is complete.
  bool recheck(CollectionId collection, FeatureId id);  // False if the evaluator has missed something.

  // Between steps, unless it is complete. The epoch is left to the caller.
  [[nodiscard]] ReviewPlace place() const;
  void go_on_from(const ReviewPlace& place);  // Before the first step.
  [[nodiscard]] uint64_t examined() const { return examined_; }

  [[nodiscard]] bool clean() const { return reply_.findings.empty() && reply_.doubts.empty(); }
  ReviewRequest::Reply reply() && { return std::move(reply_); }  // It may name a feature twice.

 private:
  void examine(CollectionId collection, const Version& version);
  bool find_older_edits();

  Tools tools_;
  KeyRange keys_;
  Timestamp since_, up_to_, overlay_at_;
  Effects effects_;
  WorkspaceId space_;
  uint64_t examined_ = 0;
  std::vector<std::pair<CollectionId, Walk>> walks_;  // By collection, and the last is next.
  std::vector<std::pair<Layer, Walk>> edits_;         // Where some may rest on older versions.
  ReviewRequest::Reply reply_;
};

}  // namespace varde
