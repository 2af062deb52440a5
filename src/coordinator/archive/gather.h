// Reading versions from the shards, a part's worth at a time.
#pragma once

#include "coordinator/archive/format.h"
#include "shard/protocol/archive.h"

namespace varde::archive {

// What is left to read of some homes. Any host can go on from it, however the shards have changed.
struct Cursor {
  KeyRange homes;
  bool ends = false;  // As in ArchiveRequest. They come first.
  ArchiveMark from;
  uint32_t stage = 0;  // Above that of every part with ends for these homes.
};

// What a part's reader tells whoever sent it.
struct Haul {
  std::optional<Part> part;  // Unless it found nothing.
  std::vector<WorkspaceEvent> workspaces;
  std::vector<Cursor> left;
  uint64_t features = 0;  // Live ones.
};

struct Gathered {
  Haul haul;  // Its part lacks the digest.
  JoinedPages versions;

  Bytes pack();  // Completes the part, and returns what to store. It takes milliseconds.
};

using ReadPage = FunctionRef<Task<Result<ArchiveRequest::Reply>>(const ArchiveRequest&)>;

// Reads for as long as `goes_on` says. It fails only if it could read nothing at all.
Task<Result<Gathered>> gather(ArchiveRequest request, std::vector<Cursor> cursors, ReadPage read,
                              FunctionRef<bool(size_t bytes)> goes_on);

void add_to(Link& link, const Haul& haul);

}  // namespace varde::archive
