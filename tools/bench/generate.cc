#include "bench/generate.h"

#include <atomic>

#include "bench/registry.h"
#include "bulk/loader.h"
#include "bulk/prepare.h"
#include "bulk/progress.h"
#include "bulk/stream.h"
#include "map/feature/geojson.h"
#include "map/feature/json.h"

namespace varde::bench {
namespace {

Key key_of_block(const Block& block) { return first_key(to_grid(block.box())); }

LoadEstimate estimate_of(const Map& map) {
  const uint64_t samples = std::min<uint64_t>(map.blocks(), 4'000'000);
  LoadEstimate estimate{.features = map.spec().features,
                        .bytes = map.spec().features * (map.spec().padded  ? 7000
                                                        : map.spec().heavy ? 3500
                                                                           : 250)};
  for (uint64_t sample = 0; sample < samples; ++sample) {
    const Box box = map.block(sample * map.blocks() / samples).box();
    estimate.sample.push_back(
        key_of({to_grid((box.min_x + box.max_x) / 2), to_grid((box.min_y + box.max_y) / 2)}));
  }
  return estimate;
}

// Without an id, so that an import leaves ids to the server.
void append_line(Bytes& out, const Map& map, uint64_t number) {
  const Bytes text = to_geojson(Feature(map.feature(number, {})));
  out.append(R"({"type":"Feature","geometry":)").append(json::find(text, R"("geometry")"));
  out.append(R"(,"properties":)").append(json::find(text, R"("properties")")).append("}\n");
}

Status prepare_cluster(const Map& map, Part part, const ClientOptions& cluster, bool split_first,
                       Progress& progress) {
  boost::asio::io_context io(1);
  Client client(io, telling_of_waits(cluster));
  TRY(block_on(io, client.refresh()));
  TRY(block_on(io, register_map(client, map.spec())));
  TRY(block_on(io, ensure_collection(client, {std::string(kCollection)})));
  if (!split_first) return Done{};
  const Status spread = block_on(io, spread_shards(client, estimate_of(map), part.index == 0));
  if (!spread) progress.note("shards will split as the data arrives: " + spread.error().detail);
  return Done{};
}

}  // namespace

void Tile::for_each_number(const Map& map, FunctionRef<void(uint64_t)> visit) const {
  for (uint64_t y = row; y < row + side; ++y) {
    for (uint64_t x = column;
         x < std::min(column + side, town->columns) && y * town->columns + x < town->blocks; ++x) {
      for (uint64_t slot = 0; slot < kFeaturesPerBlock; ++slot) {
        const uint64_t number = map.number(town->first_block + y * town->columns + x, slot);
        if (number < map.spec().features) visit(number);
      }
    }
  }
}

std::vector<Tile> tiles_of(const Map& map, Part part) {
  const uint32_t side = map.spec().heavy ? 4 : 12;
  std::vector<Tile> tiles;
  for (const Town& town : map.towns()) {
    for (uint32_t row = 0; row < town.rows(); row += side) {
      for (uint32_t column = 0; column < town.columns; column += side) {
        tiles.push_back({key_of_block({&town, column, row}), &town, column, row, side});
      }
    }
  }
  std::ranges::sort(tiles, {}, &Tile::key);
  const auto start_of = [&](uint64_t index) {
    return tiles.begin() + static_cast<ptrdiff_t>(tiles.size() * index / part.count);
  };
  return {start_of(part.index), start_of(part.index + 1)};
}

Status write_map(const Map& map, Part part, unsigned threads, const std::string& path) {
  const Stream output = TRY(open_stream(path, "w"));
  const std::vector<Tile> tiles = tiles_of(map, part);
  Progress progress("generated");
  for (size_t first = 0; first < tiles.size(); first += threads) {
    std::vector<Bytes> texts(std::min<size_t>(threads, tiles.size() - first));
    TRY(run_in_threads(texts.size(), [&](unsigned index) {
      tiles[first + index].for_each_number(map,
                                           [&](uint64_t number) { append_line(texts[index], map, number); });
      return Done{};
    }));
    for (const Bytes& text : texts) {
      TRY(write_stream(output, text));
      progress.add(std::ranges::count(text, '\n'),
                   static_cast<double>(first) / static_cast<double>(tiles.size()));
    }
  }
  progress.finish();
  return Done{};
}

Status load_map(const Map& map, Part part, unsigned threads, const ClientOptions& cluster, bool split_first) {
  Progress progress("loaded");
  TRY(prepare_cluster(map, part, cluster, split_first, progress));
  const std::vector<Tile> tiles = tiles_of(map, part);
  // Tiles are taken in turn from as many stretches of the curve as there are threads, so that the
  // threads load different shards.
  const size_t stretch = (tiles.size() + threads - 1) / threads;
  std::atomic<size_t> taken = 0;
  TRY(run_in_threads(threads, [&](unsigned) -> Status {
    double share_done = 0;
    Loader loader(
        cluster, std::string(kCollection), [](uint64_t, const Error& reason) { return reason; },
        [&](uint64_t count) { progress.add(count, share_done); });
    for (size_t turn = taken++; turn < stretch * threads; turn = taken++) {
      const size_t index = turn % threads * stretch + turn / threads;
      if (index >= tiles.size()) continue;
      std::vector<LoadRecord> records;
      tiles[index].for_each_number(
          map, [&](uint64_t number) { records.push_back({number, map.feature(number, {})}); });
      share_done = static_cast<double>(turn) / static_cast<double>(stretch * threads);
      const Status stored = loader.store(fmt::format("map-{:x}", tiles[index].key), std::move(records));
      if (!stored) {
        taken = stretch * threads;
        return stored.error();
      }
    }
    return Done{};
  }));
  progress.finish();
  return Done{};
}

}  // namespace varde::bench
