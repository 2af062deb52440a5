// What the routes can ask of the archive, and of restores from one.
#pragma once

#include "coordinator/archive/restore_plan.h"
#include "coordinator/archive/scribe.h"

namespace varde {

class Archives {
 public:
  explicit Archives(const Context& context);

  // The destination must be empty, or this cluster's archive. It also changes the terms of a running one.
  Task<Status> start(ArchiveTerms terms, Instant deadline);
  // Waits a few seconds for a last link, and returns the archive as it was left.
  Task<Result<std::optional<ArchiveState>>> stop(Instant deadline);

  Task<Result<archive::PartReport>> take_part(uint64_t restore, archive::PartOrder order);

  // For one collection, in a cluster that is in use. Its versions come between the two, as for any restore.
  Task<Status> begin_arrival(Shelved copy, Timestamp whole_from, Instant deadline);
  Task<Status> finish_arrival(uint64_t restore, Instant deadline);
  // Has the hosts copy a deleted collection. False if they are still at it: ask again.
  Task<Result<bool>> undelete(CollectionId id, std::string name, Instant deadline);

 private:
  Task<> keep_undeleting();

  const Context& context_;
  archive::Outside outside_;
  archive::Scribe scribe_;
  Scope chores_;
};

}  // namespace varde
