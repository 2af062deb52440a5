// The catalogue has no versions, and an archive copies it only at the end of each link. So while a chain goes
// on, it also lists what users have changed, and when. See coordinator/archive/catalogue_at.h.
#pragma once

#include "catalog/state/state.h"

namespace varde::catalog {

struct ChangeMade {
  Command command;
  uint64_t made = 0;  // What it returned.
  std::optional<KeyedRequest> request;
};

// What is to follow a command that has just succeeded, and was sent at that time.
std::optional<Command> note_for(const CatalogView& view, const Command& command, uint64_t made,
                                const std::optional<KeyedRequest>& request, Timestamp sent);

}  // namespace varde::catalog
