// What the features of a synthetic map look like. Shapes are drawn in units of their home block.
#include <fmt/compile.h>
#include <fmt/format.h>

#include <array>
#include <cmath>

#include "base/random.h"
#include "bench/map.h"
#include "map/feature/feature.h"

namespace varde::bench {
namespace {

constexpr uint64_t kLotsPerSide = 7;  // Roads run between lots.
constexpr double kLot = 1.0 / kLotsPerSide;
constexpr size_t kMostVertices = 100'000;
constexpr size_t kHeavyDetail = 29, kHeavyNoteBytes = 1750, kPaddedNoteBytes = 5250;

Random random_for(const MapSpec& spec, uint64_t number, uint64_t stamp) {
  return Random(Random(Random(spec.seed).next() ^ number).next() ^ stamp);
}

double between(Random& random, double low, double high) { return low + random.unit() * (high - low); }

// A ring around the centre, as a rounded rectangle with uneven walls.
Path draw_building(Random& random, Vertex centre, size_t corners) {
  const double half_width = between(random, 0.03, 0.06), half_depth = between(random, 0.025, 0.05);
  const double shear = between(random, -0.15, 0.15);
  Path ring;
  ring.reserve(corners + 1);
  for (size_t corner = 0; corner < corners; ++corner) {
    const double turn = 4.0 * static_cast<double>(corner) / static_cast<double>(corners);
    const double along = 2 * (turn - std::floor(turn)) - 1, out = between(random, 0.9, 1);
    const std::array<Vertex, 4> walls{{{along, -1}, {1, along}, {-along, 1}, {-1, -along}}};
    const Vertex& wall = walls[static_cast<size_t>(turn)];
    const double x = wall.x * half_width * out, y = wall.y * half_depth * out;
    ring.push_back({centre.x + x - shear * y, centre.y + y + shear * x});
  }
  ring.push_back(ring.front());
  return ring;
}

// From `start` along x, straying at most `sway` from its y.
Path draw_line(Random& random, Vertex start, double length, double sway, size_t vertices) {
  const double step = length / static_cast<double>(vertices - 1);
  Path line;
  line.reserve(vertices);
  double offset = 0;
  for (size_t index = 0; index < vertices; ++index) {
    line.push_back({start.x + step * static_cast<double>(index), start.y + offset});
    offset = std::clamp(offset + between(random, -2, 2) * sway * std::sqrt(std::abs(step)), -sway, sway);
  }
  return line;
}

Geometry draw_road(Random& random, uint64_t index, size_t detail) {
  const size_t vertices = 2 + random.below(12) + (random.chance(0.15) ? random.below(80) : 0);
  const Vertex start{between(random, 0, 0.5), static_cast<double>(index % kLotsPerSide) * kLot};
  const double length = between(random, 0.4, 1);
  Path line = draw_line(random, start, length, 0.012, vertices * detail);
  if (index >= kLotsPerSide) {
    for (Vertex& vertex : line) std::swap(vertex.x, vertex.y);
  }
  return Geometry::line(std::move(line));
}

// Streams are lines. Longer rivers are polygons, and a town's main river is the tail of the map's sizes.
Geometry draw_river(Random& random, const Block& block, size_t town_rank, size_t detail) {
  const bool main_river = block.column == 0 && block.row == 0;
  const uint32_t length = main_river ? block.town->columns : river_length(block);
  const Vertex start{main_river ? 0.1 : 0, between(random, 0.3, 0.7)};
  const size_t vertices = main_river ? std::max<size_t>(kMostVertices / town_rank, 16) : 16 * detail * length;
  if (length < 4 && !main_river) return Geometry::line(draw_line(random, start, length, 0.2, vertices));
  Path ring = draw_line(random, start, main_river ? -1.0 * length : length, 0.2, vertices / 2);
  for (size_t index = ring.size() - 1; index > 0; --index) {
    ring.push_back({ring[index].x, ring[index].y + between(random, 0.04, 0.06)});
  }
  ring.push_back(ring.front());
  return Geometry::polygon({std::move(ring)});
}

template <size_t Count>
std::string_view pick(Random& random, const std::array<std::string_view, Count>& words) {
  return words[random.below(Count)];
}

void append_name(Bytes& out, Random& random) {
  static constexpr std::array<std::string_view, 16> kSyllables{"ber",   "dal",  "eik", "fos", "gran", "hol",
                                                               "kvern", "lund", "mo",  "nes", "rud",  "sand",
                                                               "stor",  "tun",  "vik", "øy"};
  for (uint64_t left = 2 + random.below(2); left > 0; --left) out += pick(random, kSyllables);
}

}  // namespace

Geometry Map::geometry(uint64_t number, uint32_t shape) const {
  Random random = random_for(spec_, number, shape);
  const Block home = block(block_of(number));
  const uint64_t slot = number / blocks_;
  const size_t detail = spec_.heavy ? kHeavyDetail : 1;
  Geometry geometry;
  if (kind(number) == Kind::river) {
    geometry = draw_river(random, home, home.town - towns_.data() + 1, detail);
  } else if (kind(number) == Kind::road) {
    geometry = draw_road(random, slot - 1, detail);
  } else {
    const uint64_t lot = (slot * 11 + block_of(number)) % (kLotsPerSide * kLotsPerSide),
                   lot_row = lot / kLotsPerSide;
    Vertex centre{(static_cast<double>(lot % kLotsPerSide) + 0.5) * kLot,
                  (static_cast<double>(lot_row) + 0.5) * kLot};
    if (shape != 0) centre = {random.unit(), random.unit()};
    const size_t corners = random.chance(0.6) ? 4 : 5 + random.below(10);
    geometry = Geometry::polygon({draw_building(random, centre, corners * detail)});
  }
  // Seven decimals, as surveyed data has.
  const auto rounded = [](double degrees) {
    return static_cast<double>(static_cast<int64_t>(degrees * 1e7)) / 1e7;
  };
  for_each_vertex(geometry, [&](Vertex& vertex) {
    vertex.x = rounded(home.town->west + (home.column + vertex.x) * home.town->block_width);
    vertex.y = rounded(home.town->south + (home.row + vertex.y) * home.town->block_height);
  });
  return geometry;
}

Bytes Map::properties(uint64_t number, Revision revision) const {
  static constexpr std::array<std::string_view, 3> kKinds{"river", "road", "building"};
  static constexpr std::array<std::array<std::string_view, 4>, 3> kClasses{
      {{"stream", "canal", "ditch", "rapids"},
       {"residential", "service", "tertiary", "track"},
       {"house", "garage", "apartments", "retail"}}};
  static constexpr std::array<std::string_view, 4> kSources{"aerial photo", "field survey", "cadastre",
                                                            "laser scan"};
  Random random = random_for(spec_, number, UINT64_MAX);
  const auto kind_index = static_cast<size_t>(kind(number));
  Bytes json;
  const size_t note_bytes = spec_.padded ? kPaddedNoteBytes : kHeavyNoteBytes;
  json.reserve(spec_.heavy ? note_bytes + 256 : 192);
  auto out = std::back_inserter(json);
  fmt::format_to(out, FMT_COMPILE(R"({{"n":{},"shape":{},"survey":{},"kind":"{}","class":"{}","name":")"),
                 number, revision.shape, revision.survey, kKinds[kind_index],
                 pick(random, kClasses[kind_index]));
  append_name(json, random);
  const uint64_t day = random.below(25 * 12 * 28);
  fmt::format_to(out, FMT_COMPILE(R"(","source":"{}","updated":"{}-{:02}-{:02}","accuracy_cm":{})"),
                 pick(random, kSources), 2000 + day / 336, 1 + day / 28 % 12, 1 + day % 28,
                 10 + day % 19 * 5);
  if (spec_.heavy) {
    json += R"(,"notes":")";
    for (const size_t start = json.size(); json.size() - start < note_bytes;) {
      append_name(json, random);
      fmt::format_to(out, FMT_COMPILE(" {} "), random.below(100'000));
    }
    json += '"';
  }
  return json += '}';
}

Bytes Map::feature(uint64_t number, Revision revision) const {
  Result<Bytes> encoded = make_feature(geometry(number, revision.shape), properties(number, revision));
  VARDE_CHECK(encoded);
  return *std::move(encoded);
}

}  // namespace varde::bench
