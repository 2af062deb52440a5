// What the routes can ask of the archive, and of restores from one.
#pragma once

#include "coordinator/archive/arrivals.h"
#include "coordinator/archive/restore_plan.h"
#include "coordinator/archive/scribe.h"

namespace varde {

class Archives {
 public:
  explicit Archives(const Context& context);

  // What is left out stays as it is, or as it was when the archive at that destination was stopped.
  struct Wishes {
    Destination destination;
    std::optional<Duration> step, retention, hold;
  };
  // The destination must be empty, or this cluster's archive. It also changes the terms of a running one.
  Task<Status> start(Wishes wishes, Errand errand);
  // Waits some seconds for the archive to reach that time, or else the present, and returns it as it is then.
  Task<Result<std::optional<ArchiveState>>> await_link(std::optional<Timestamp> until, Instant deadline);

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
