// What the routes can ask of the archive, and of restores from one.
#pragma once

#include "coordinator/archive/arrivals.h"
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

  Arrivals& arrivals() { return arrivals_; }

 private:
  const Context& context_;
  archive::Outside outside_;
  archive::Scribe scribe_;
  Arrivals arrivals_{context_, scribe_};
  Scope chores_;
};

}  // namespace varde
