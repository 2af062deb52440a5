#include "api/tiles/tiles.h"

#include "api/collection/session_editions.h"
#include "api/http/compression.h"
#include "api/http/preconditions.h"
#include "api/tiles/zoom_rules.h"
#include "base/hash.h"
#include "coordinator/tiles/tiles.h"

namespace varde::api {
namespace {

constexpr size_t kWorthCompressing = 1024;
constexpr Duration kGrace = 1500ms;  // For the step at hand to say why it has failed.

Result<tile::TileId> parse_tile(std::string_view text) {
  std::string_view rest = text;
  const auto number = [&] { return parse_number<uint32_t>(take_until(rest, '/')).value_or(UINT32_MAX); };
  const tile::TileId id{number(), number(), number()};
  if (id.exists() && rest.empty()) return id;
  return fail(Errc::not_found,
              "there is no tile '{}': zooms go from 0 to {}, and a row or column is below 2 to that power",
              text, tile::kMaxZoom);
}

Task<Result<Look>> look_for(Call& call, uint32_t zoom) {
  const Dataset dataset = CO_TRY(co_await dataset_of(call));
  co_return look_at(CO_TRY(find_collection(call, dataset.id)), zoom);
}

// A shard refuses a search of a deleted collection. An overview asks none, so it has a shard confirm the
// collection.
Task<Result<Tile>> current_tile(Call& call, tile::TileId id) {
  if (client_knows_newer_collections(call))
    CO_TRY(co_await call.catalog.refresh(call.env.now() + kCatalogPatience));
  Tiles& tiles = call.database.tiles();
  const Look look = CO_TRY(co_await look_for(call, id.zoom));
  Tile tile = CO_TRY(co_await tiles.get(call.session, call.workspace, look, id));
  if (!tile.lag) co_return std::move(tile);
  const Look newer = look_at(CO_TRY(co_await confirmed_collection(call, look.collection)), id.zoom);
  if (newer == look) co_return std::move(tile);
  co_return co_await tiles.get(call.session, call.workspace, newer, id);
}

}  // namespace

Reply get_tile(Call& call) {
  // It may take several searches and calls, each with a deadline of its own.
  const tile::TileId id = CO_TRY(parse_tile(call.id));
  Tile tile =
      CO_TRY(co_await within(call.env, call.deadline() - call.env.now() + kGrace, current_tile(call, id),
                             Error{Errc::unavailable, "the tile has more to read than it has time for"}));

  // Each encoding has its own ETag. It has the form of a feature's, though it is no time.
  const bool gzip =
      tile.bytes.size() >= kWorthCompressing && accepts_gzip(call.header("accept-encoding").value_or(""));
  const Timestamp etag{hash64(tile.bytes, gzip ? 1 : 0)};
  HttpResponse response =
      tile.bytes.empty() ? no_content() : respond(200, kVectorTile, std::move(tile.bytes));
  response.headers.emplace_back("ETag", format_etag(etag));
  response.headers.emplace_back("Cache-Control", "private, no-cache");
  response.headers.emplace_back(tile.lag ? "Varde-Overview" : "Varde-Snapshot", format_timestamp(tile.at));
  if (tile.lag)
    response.headers.emplace_back("Varde-Lag",
                                  fmt::format("{:.1f}", std::chrono::duration<double>(*tile.lag).count()));
  response = CO_TRY(heed_preconditions(call, std::move(response), etag));
  if (gzip && response.status == 200) {
    compress(response);
  } else {
    response.headers.emplace_back("Vary", "Accept-Encoding");
  }
  co_return std::move(response);
}

}  // namespace varde::api
