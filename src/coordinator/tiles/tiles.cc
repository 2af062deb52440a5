#include "coordinator/tiles/tiles.h"

namespace varde {

Task<Result<Tile>> Tiles::get(Session& session, WorkspaceId workspace, const Look& look, tile::TileId id) {
  const Instant deadline = context_.deadline();
  for (TileRoom room(context_.reply_memory);;) {
    Result<Tile> tile = co_await make(session, workspace, look, id, room, deadline);
    session.reserved = tile ? room.keep(tile->bytes.size()) : nullptr;
    if (!room.was_lacking()) co_return std::move(tile);
    CO_TRY(co_await room.widen(deadline));
  }
}

Task<Result<Tile>> Tiles::make(Session& session, WorkspaceId workspace, const Look& look, tile::TileId id,
                               TileRoom& room, Instant deadline) {
  const bool is_wide = id.zoom < kFirstDetailedZoom;
  std::optional<Drawing> picture;
  if (is_wide) picture = CO_TRY(co_await overviews_.tile(look, id, /*makes=*/false, deadline));
  if (!picture) {
    Result<std::optional<Drawing>> drawn =
        co_await (is_wide ? draughtsman_.light_tile(session, workspace, look, id, room)
                          : draughtsman_.detailed_tile(session, workspace, look, id, room));
    if (drawn && *drawn) co_return Tile{std::move((*drawn)->bytes), (*drawn)->at};
    // A workspace may keep its base only in a box.
    if (!drawn && !(is_wide && workspace != kLiveMap && drawn.is(Errc::history_gone)))
      co_return drawn.error();
    session.reserved = nullptr;  // Its rows have gone, and the overview may take seconds.
    room.shrink_to(tile::kMostPictureBytes);
  }
  if (workspace != kLiveMap) CO_TRY(co_await database_.workspace(session, workspace));
  if (is_wide) overviews_.keep_up(look);
  if (!picture) picture = CO_TRY(co_await overviews_.tile(look, id, /*makes=*/true, deadline));
  CO_TRY(room.take(picture->bytes.size(), tile::kMostPictureBytes));
  const Timestamp now = std::max(context_.clock.now(), picture->at);
  co_return Tile{std::move(picture->bytes), picture->at, Duration(raw(now) - raw(picture->at))};
}

}  // namespace varde
