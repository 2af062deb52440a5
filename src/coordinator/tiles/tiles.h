// Vector tiles: drawn from one snapshot where that is quick, and otherwise from overviews.
// See docs/guides/tiles.md.
#pragma once

#include "coordinator/tiles/overviews.h"

namespace varde {

struct Tile {
  Bytes bytes;  // Empty if it shows nothing.
  // Its snapshot, or the time up to which an overview has every commit to the live map.
  Timestamp at{};
  std::optional<Duration> lag;  // Of an overview.
};

class Tiles {
 public:
  Tiles(const Context& context, Database& database, size_t memory_bytes)
      : context_(context),
        database_(database),
        draughtsman_(context, database),
        overviews_(context, draughtsman_, memory_bytes) {}

  // It adds no dependency to a workspace. The caller limits its time.
  Task<Result<Tile>> get(Session& session, WorkspaceId workspace, const Look& look, tile::TileId id);

 private:
  Task<Result<Tile>> make(Session& session, WorkspaceId workspace, const Look& look, tile::TileId id,
                          TileRoom& room, Instant deadline);

  const Context& context_;
  Database& database_;
  Draughtsman draughtsman_;
  Overviews overviews_;
};

}  // namespace varde
