// Which host keeps the archive: the catalogue's leader, or a deputy if the leader cannot reach it.
//
// For some seconds two may both do so, or none. That is safe: see README.md on a deposed archiver.
#pragma once

#include "coordinator/archive/outside.h"
#include "coordinator/context.h"

namespace varde::archive {

// Makes a host the deputy for some seconds, unless it cannot reach the archive either.
struct AppointDeputy {
  static constexpr Verb kVerb = 172;
  using Reply = bool;
  uint64_t archive = 0;          // Its id.
  static constexpr Key key = 0;  // It goes to a host, and not to a shard.
};

class Deputy {
 public:
  Deputy(const Context& context, Outside& outside);

  [[nodiscard]] bool keeps_the_archive() const;  // Whether this host does.

 private:
  Task<Status> look();
  Task<bool> is_cut_off();
  Task<Result<bool>> accept(uint64_t archive);
  Task<HostId> appoint(uint64_t archive);
  Task<> keep_appointing();

  const Context& context_;
  Outside& outside_;
  HostId deputy_ = kNoHost;  // Of this host, while it leads.
  Instant appointed_until_{};
  Instant next_look_{};
  int failed_looks_ = 0;  // In a row, while the archive has trouble.
  Scope tasks_;
};

}  // namespace varde::archive
