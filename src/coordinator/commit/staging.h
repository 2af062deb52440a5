// A commit that is too large for one entry of a log. Its rows are first stored by many small commits, in a
// space of their own that nobody reads. One more small commit then gives effect to them all at once, and each
// replica folds them into place when it has time, as it does a workspace's. Rows that never take effect are
// dropped like those of a discarded workspace.
#pragma once

#include <deque>

#include "coordinator/commit/commit_size.h"
#include "coordinator/commit/committer.h"
#include "coordinator/search/headway.h"

namespace varde {

class Staging {
 public:
  // `into` is the live map, or a workspace.
  Staging(const Context& context, Committer& committer, WorkspaceId into, Instant deadline);

  // Changes to the live map's features, or to the workspace's images and edits. Nothing checks their
  // `before`. Among the former may be removals of the images of a workspace that lands with them.
  Task<Status> add(std::vector<Change> changes) { return add(std::move(changes), deadline_); }
  // Copies multiply the work by more than a client can know, so many of them earn time.
  Task<Status> add(std::vector<Change> changes, Leeway leeway);
  // From now on, the changes that are added replace staged ones. Only for the live map.
  void revise() { revising_ = true; }
  // For a caller that adds a little at a time. It may then write any amount, at the pace of the disks.
  void lift_limit() { unlimited_ = true; }
  // Waits until all are stored, and makes the plan give effect to them.
  Task<Status> complete(Plan& plan);

  [[nodiscard]] WorkspaceId space() const { return staged_.space; }
  [[nodiscard]] bool lapsed() const;  // Shards may have dropped its rows, or would refuse them.

 private:
  void translate(Change change);
  void put(Layer layer, FeatureId id, std::optional<Bytes> row);
  Task<Status> send();
  Task<Result<Timestamp>> insist_on(Plan plan);
  Task<Status> await_all_but(size_t batches);

  const Context& context_;
  Committer& committer_;
  Instant deadline_;
  Staged staged_;
  Format format_;
  Timestamp newest_;  // Of its commits.
  std::vector<GridBox> extent_;
  CollectionId first_collection_ = 0;  // Of its changes to the live map.
  bool revising_ = false, unlimited_ = false;
  std::vector<Change> batch_;
  CommitSize batch_size_;
  size_t written_bytes_ = 0, copied_bytes_ = 0;
  std::deque<Future<Result<Timestamp>>> sent_;
  Scope insisting_;
};

}  // namespace varde
