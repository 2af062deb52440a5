// Which pages whoever takes a backup must ask for.
#pragma once

#include "coordinator/backup/manifest.h"
#include "shard/protocol/archive.h"

namespace varde {

// For all keys.
inline ArchiveRequest first_request(const Manifest& manifest) {
  ArchiveRequest request{.edition = manifest.edition, .at = manifest.at, .definitions = manifest.definitions};
  for (const Pin& pin : manifest.pins) {
    if (pin.kind == Pin::Kind::workspace) request.workspaces.push_back(pin.owner);
  }
  std::ranges::sort(request.workspaces);
  return request;
}

// Adds requests for whatever the reply left out.
inline void add_remainder(const ArchiveRequest& request, const ArchiveRequest::Reply& reply,
                          std::vector<ArchiveRequest>& left) {
  // If the shard has split, its other half goes on from the same mark.
  if (reply.end < request.end) left.emplace_back(request).key = reply.end;
  if (!reply.next) return;
  left.emplace_back(request).end = reply.end;
  left.back().from = *reply.next;
}

}  // namespace varde
