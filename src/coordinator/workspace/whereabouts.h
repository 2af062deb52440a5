// Where workspaces are at work, so that editors can keep out of each other's way. Nothing depends on it.
#pragma once

#include "coordinator/database.h"

namespace varde {

struct Context;

struct Whereabouts {
  Workspace about;
  std::map<CollectionId, std::vector<GridBox>> places;  // These two are as in WorkspaceRecord.
  Timestamp last_write{};
};

// The open workspaces that may have work in a box of longitude and latitude, whoever owns them. Their pins
// tell which: those whose bbox is elsewhere are not read.
Task<Result<std::vector<Whereabouts>>> find_workspaces_near(const Context& context, Box degrees,
                                                            Instant deadline);

}  // namespace varde
