// Which pages whoever takes a backup must ask for.
#pragma once

#include "coordinator/backup/manifest.h"
#include "shard/protocol/archive.h"

namespace varde {

// For all keys.
inline ArchiveRequest first_request(const Manifest& manifest) {
  ArchiveRequest request{.edition = manifest.edition, .at = manifest.at};
  // Besides the deleted collections, shards may have rows of some that are arriving.
  std::set<CollectionId> listed{0};
  for (const Collection& collection : manifest.collections) listed.insert(collection.id);
  for (auto id = listed.begin(); id != listed.end(); ++id) {
    const CollectionId last = std::next(id) == listed.end() ? UINT32_MAX : *std::next(id) - 1;
    if (*id < last) request.definitions.deleted[*id + 1] = last;
  }
  for (const Pin& pin : manifest.pins) {
    if (pin.kind == Pin::Kind::workspace) request.workspaces.push_back(pin.owner);
  }
  std::ranges::sort(request.workspaces);
  return request;
}

}  // namespace varde
