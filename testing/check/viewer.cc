#include "check/viewer.h"

#include <cmath>
#include <numbers>
#include <protozero/pbf_reader.hpp>

#include "check/draw.h"

namespace varde::check {
namespace {

using protozero::pbf_reader;
using std::numbers::pi;

constexpr double kBeyondTheBuffer = 0.02;  // Of a tile's side.

struct Tile {
  int zoom = 0;
  double row = 0, column = 0;

  static Tile around(int32_t x, int32_t y, int zoom) {
    return {zoom, std::floor(std::ldexp(1 - std::asinh(std::tan(latitude(y) * pi / 180)) / pi, zoom - 1)),
            std::floor(std::ldexp((longitude(x) + 180) / 360, zoom))};
  }

  // On the lattice.
  [[nodiscard]] double x_at(double east) const {
    return (std::ldexp(column + east, -zoom) * 360 - 180 - longitude(0)) / kLatticeStep;
  }
  [[nodiscard]] double y_at(double south) const {
    return (std::atan(std::sinh(pi * (1 - std::ldexp(row + south, 1 - zoom)))) * 180 / pi - latitude(0)) /
           kLatticeStep;
  }
};

int32_t up(double steps) { return static_cast<int32_t>(std::ceil(steps)); }
int32_t down(double steps) { return static_cast<int32_t>(std::floor(steps)); }

std::vector<protozero::data_view> members(pbf_reader message, uint32_t field) {
  std::vector<protozero::data_view> found;
  while (message.next(field)) found.push_back(message.get_view());
  return found;
}

void add_layer(protozero::data_view layer, Document& document) {
  constexpr uint32_t kFeatures = 2, kKeys = 3, kValues = 4, kTags = 2;
  const std::vector keys = members(pbf_reader(layer), kKeys), values = members(pbf_reader(layer), kValues);
  for (const protozero::data_view encoded : members(pbf_reader(layer), kFeatures)) {
    auto& [id, item] = document.features.emplace_back();
    pbf_reader feature(encoded);
    if (!feature.next(kTags)) continue;
    const auto packed = feature.get_packed_uint32();
    const std::vector<uint32_t> tags(packed.begin(), packed.end());
    for (size_t i = 0; i < tags.size(); i += 2) {
      pbf_reader value(values.at(tags.at(i + 1)));
      if (!value.next()) continue;
      if (const std::string key(keys.at(tags[i])); key == "@id") {
        id = value.get_string();
      } else if (const size_t field = kFieldNames.find(key); field != std::string_view::npos) {
        item.fields.at(field) = value.get_sint64();
      }
    }
  }
}

}  // namespace

Result<Document> parse_tile(const HttpResponse& response) try {
  constexpr uint32_t kLayers = 3;
  Document document{.snapshot = parse_stamp(find_header(response.headers, "varde-snapshot"))};
  for (const protozero::data_view layer : members(pbf_reader(response.body), kLayers))
    add_layer(layer, document);
  return document;
} catch (const std::exception& error) {
  return Error{Errc::invalid, error.what()};
}

// A tile's edges are not on the lattice. So it is two reads: all of an area within it, and part of one around
// it.
Task<> view_a_tile(User& user) {
  Random& random = user.random();
  const Area spot = draw_area(random, whole_map(user.recorder().options), 1);
  const Tile tile = Tile::around(spot.west, spot.south, 9 + static_cast<int>(random.below(6)));
  const Layer layer = kLayers[random.below(kLayers.size())];
  const Reply reply =
      co_await user.ask(get(fmt::format("/collections/{}/tiles/WebMercatorQuad/{}/{}/{}",
                                        collection_name(layer), tile.zoom, tile.row, tile.column)),
                        {200, 204});
  if (!reply.document.snapshot) co_return;

  const Area around{down(tile.x_at(-kBeyondTheBuffer)), down(tile.y_at(1 + kBeyondTheBuffer)),
                    up(tile.x_at(1 + kBeyondTheBuffer)), up(tile.y_at(-kBeyondTheBuffer))};
  const Area within{up(tile.x_at(0)), up(tile.y_at(1)), down(tile.x_at(1)), down(tile.y_at(0))};
  Read read{.call = reply.call,
            .query = {.layer = layer, .area = around, .drawn = true},
            .snapshot = reply.document.snapshot,
            .of_the_past = true,  // It need not be fresh beyond its edges.
            .complete = false};
  read.call.sent = reply.last_sent;
  for (const auto& [id, item] : reply.document.features) {
    if (!read.answer.emplace(id, item).second)
      user.complain("snapshot", fmt::format("a tile has {} twice", id));
  }
  std::vector<Read>& reads = user.recorder().history.reads;
  reads.push_back(read);
  if (within.west > within.east || within.south > within.north) co_return;
  read.query.area = within;
  read.of_the_past = false;
  read.complete = true;
  reads.push_back(std::move(read));
}

}  // namespace varde::check
