// Reading a tile's features at one snapshot, and drawing them. It is all done in slices.
#pragma once

#include "coordinator/context.h"
#include "coordinator/tiles/look.h"
#include "coordinator/tiles/tile_room.h"
#include "map/tile/canvas.h"

namespace varde {

inline constexpr uint32_t kFirstDetailedZoom = 14;

// What it takes to read and draw some features: their bytes, but at least 256 for each.
using Weight = uint64_t;
inline constexpr Weight kLightTile = 3 << 19;

struct Drawing {
  Bytes bytes;
  Timestamp at{};
  Weight weight = 0;
  uint64_t features = 0;
  std::shared_ptr<tile::Canvas> canvas;  // Of a sketch, if it can be amended.
};

class Draughtsman {
 public:
  Draughtsman(const Context& context, Database& database) : context_(context), database_(database) {}

  // These give nothing if the features weigh too much. `workspace` may be the live map.
  // A tile within the limit of a picture, and in full detail if that fits.
  Task<Result<std::optional<Drawing>>> light_tile(Session& session, WorkspaceId workspace, const Look& look,
                                                  tile::TileId id, TileRoom& room);
  Task<Result<std::optional<Drawing>>> detailed_tile(Session& session, WorkspaceId workspace,
                                                     const Look& look, tile::TileId id, TileRoom& room);
  // As in map/tile/canvas.h, at `at_least` or later. Only what is smaller than the tile counts as too much,
  // since dividing it would not help with the rest.
  Task<Result<std::optional<Drawing>>> sketch(const Look& look, tile::TileId id, Timestamp at_least);
  // Draws these features again as they are at `at`, and gives the new sketch. After a failure the canvas is
  // useless.
  Task<Result<Bytes>> amend(const Look& look, tile::TileId id, const Query& query,
                            std::shared_ptr<tile::Canvas> canvas, std::vector<FeatureId> changed,
                            Timestamp at);

 private:
  const Context& context_;
  Database& database_;
};

// It finds all that touches the tile with a margin of that share of its side, and perhaps a little more.
Result<Query> query_of(const Look& look, tile::TileId id, double margin = 0);
Query filter_of(const Look& look);

}  // namespace varde
