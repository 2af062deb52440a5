// What describes tiles: OGC 20-057 and 17-083r4, and TileJSON 3.0.
#include <boost/range/irange.hpp>
#include <cmath>
#include <numbers>

#include "api/collection/field_types.h"
#include "api/collection/schema.h"
#include "api/tiles/tiles.h"
#include "api/tiles/zoom_rules.h"
#include "map/tile/mvt_writer.h"

namespace varde::api {
namespace {

using namespace tile;

constexpr std::string_view kSet = "WebMercatorQuad";
constexpr std::string_view kSetUri = "http://www.opengis.net/def/tilematrixset/OGC/1.0/WebMercatorQuad";
constexpr std::string_view kCrsUri = "http://www.opengis.net/def/crs/EPSG/0/3857";
constexpr double kHalfWorld = std::numbers::pi * 6'378'137, kPixel = 0.00028;  // In metres.
constexpr int kTilePixels = 256;

std::string relation(std::string_view name) {
  return fmt::format("http://www.opengis.net/def/rel/ogc/1.0/{}", name);
}
std::string set_url(const Call& call) {
  return fmt::format("{}/tileMatrixSets/{}", call.service_url(), kSet);
}
std::string tileset_url(const Call& call) {
  return fmt::format("{}/tiles/{}", call.collection_url(call.collection), kSet);
}
auto zooms() { return boost::irange(kMaxZoom + 1); }

std::vector<JsonText::Member> tileset(const Call& call) {
  const std::string url = tileset_url(call);
  const JsonText item = JsonText::object({{"rel", "item"},
                                          {"type", kVectorTile},
                                          {"href", url + "/{tileMatrix}/{tileRow}/{tileCol}"},
                                          {"templated", true}});
  return {{"title", call.collection},
          {"dataType", "vector"},
          {"crs", kCrsUri},
          {"tileMatrixSetURI", kSetUri},
          {"links", JsonText::array({link("self", kJson, url),
                                     link(relation("tiling-scheme"), kJson, set_url(call)), item})}};
}

JsonText fields_of(const Schema& schema, const Collection& collection) {
  using namespace field_types;
  std::optional<std::set<Bytes>> shown{std::in_place};
  for (const uint32_t zoom : zooms()) {
    const Look look = look_at(collection, zoom);
    if (!look.fields) shown.reset();
    if (!shown) break;
    for (const std::string& field : *look.fields) shown->insert(json::quote(field));
  }
  json::ObjectWriter fields;
  const Bytes id_key = json::quote(kIdKey);
  fields.add({id_key, R"("String")"});
  for (const auto& [key, found, declared] : schema.fields) {
    if (key == id_key || (shown && !shown->contains(key))) continue;
    const uint32_t kinds = within(found, 0) ? declared_kinds(declared) : found;
    const auto are = [&](uint32_t allowed) { return !within(kinds, 0) && within(kinds, allowed); };
    fields.add({key, are(bits_of(boolean))                    ? R"("Boolean")"
                     : are(kIntegers | bits_of(real, uint64)) ? R"("Number")"
                                                              : R"("String")"});
  }
  return JsonText::raw(fields.finish());
}

}  // namespace

Reply list_tilesets(Call& call) {
  CO_TRY(co_await confirm_descriptions(call));
  CO_TRY(co_await dataset_of(call));
  if (call.workspace != kLiveMap) CO_TRY(co_await call.database.workspace(call.session, call.workspace));
  const JsonText self = link("self", kJson, call.collection_url(call.collection) + "/tiles");
  co_return respond(200,
                    JsonText::object({{"links", JsonText::array({self})},
                                      {"tilesets", JsonText::array({JsonText::object(tileset(call))})}}));
}

// The two kinds of description have no member in common, so one document is both.
Reply get_tileset(Call& call) {
  CO_TRY(co_await confirm_descriptions(call));
  Collection collection;
  const Schema schema = CO_TRY(co_await schema_of(call, collection));
  const auto summaries = co_await within(call.env, kCatalogPatience, call.database.summarise({collection.id}),
                                         Error{Errc::unavailable});
  const Description description = Description::of(collection);
  // The summary is of the live map, and a workspace may have features elsewhere.
  const Box world = TileId{}.degrees();
  Box bounds =
      extent_in_degrees(description.storage,
                        summaries && call.workspace == kLiveMap ? summaries->front().extent : std::nullopt);
  bounds = bounds.min_x <= bounds.max_x && bounds.touches(world) ? bounds.clipped(world) : world;

  const JsonText layer = JsonText::object({{"id", collection.name},
                                           {"fields", fields_of(schema, collection)},
                                           {"minzoom", 0},
                                           {"maxzoom", kMaxZoom}});
  std::vector<JsonText::Member> members = tileset(call);
  members.insert(members.end(), {{"tilejson", "3.0.0"},
                                 {"name", description.title.empty() ? collection.name : description.title},
                                 {"description", unless_empty(description.about)},
                                 {"tiles", JsonText::array({tileset_url(call) + "/{z}/{y}/{x}"})},
                                 {"minzoom", 0},
                                 {"maxzoom", kMaxZoom},
                                 {"bounds", bounds},
                                 {"vector_layers", JsonText::array({layer})}});
  co_return respond(200, JsonText::object(members));
}

Reply list_tile_matrix_sets(Call& call) {
  const JsonText set = JsonText::object({{"id", kSet},
                                         {"uri", kSetUri},
                                         {"crs", kCrsUri},
                                         {"links", JsonText::array({link("self", kJson, set_url(call))})}});
  co_return respond(200, JsonText::object({{"tileMatrixSets", JsonText::array({set})}}));
}

Reply get_tile_matrix_set(Call& /*call*/) {
  const JsonText matrices = JsonText::array_of(zooms(), [](uint32_t zoom) {
    const uint32_t tiles = 1U << zoom;
    const double cell = 2 * kHalfWorld / kTilePixels / tiles;
    return JsonText::object({{"id", std::to_string(zoom)},
                             {"scaleDenominator", cell / kPixel},
                             {"cellSize", cell},
                             {"pointOfOrigin", JsonText::array({-kHalfWorld, kHalfWorld})},
                             {"tileWidth", kTilePixels},
                             {"tileHeight", kTilePixels},
                             {"matrixWidth", tiles},
                             {"matrixHeight", tiles}});
  });
  co_return respond(
      200,
      JsonText::object({{"id", kSet},
                        {"uri", kSetUri},
                        {"crs", kCrsUri},
                        {"orderedAxes", JsonText::array({"X", "Y"})},
                        {"wellKnownScaleSet", "http://www.opengis.net/def/wkss/OGC/1.0/GoogleMapsCompatible"},
                        {"tileMatrices", matrices}}));
}

}  // namespace varde::api
