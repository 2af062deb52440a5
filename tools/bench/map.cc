// Where towns and blocks lie. map_features.cc draws what is in them. Both keep to arithmetic that IEEE 754
// defines exactly, so that every machine computes the same map.
#include "bench/map.h"

#include <bit>
#include <cmath>

#include "base/random.h"

namespace varde::bench {
namespace {

constexpr uint32_t kLongestRiver = 32;
constexpr double kBlockWidth = 0.002;  // About 110 m, as is half of it in latitude.
constexpr double kWest = 6, kSouth = 58;

bool overlap(const Box& a, const Box& b) {
  return a.min_x <= b.max_x && b.min_x <= a.max_x && a.min_y <= b.max_y && b.min_y <= a.max_y;
}

// The town of rank r has 1/r of the largest one's blocks.
std::vector<Town> size_towns(uint64_t blocks) {
  const auto count = std::max<size_t>(1, static_cast<size_t>(std::sqrt(blocks) * 0.5));
  double harmonic = 0;
  for (size_t rank = 1; rank <= count; ++rank) harmonic += 1.0 / static_cast<double>(rank);
  std::vector<Town> towns(count);
  uint64_t left = blocks;
  for (size_t rank = count; rank >= 1; --rank) {
    Town& town = towns[rank - 1];
    town.blocks =
        rank == 1
            ? left
            : static_cast<uint64_t>(static_cast<double>(blocks) / (harmonic * static_cast<double>(rank)));
    town.first_block = left -= town.blocks;
    town.columns = static_cast<uint32_t>(std::ceil(std::sqrt(town.blocks)));
  }
  return towns;
}

// Scatters the towns over a country that they cover about a twentieth of, until it would reach the pole.
void place_towns(std::vector<Town>& towns, uint64_t blocks, Random random) {
  const double width = std::min(160.0, 7 * kBlockWidth * (std::sqrt(blocks) + 8));
  const double south = kSouth - std::max(0.0, width / 2 - 14);
  std::vector<Box> taken;
  for (Town& town : towns) {
    town.block_width = kBlockWidth * (1 + random.unit() / 2);
    town.block_height = town.block_width / 2;
    do {
      town.west = kWest + random.unit() * width;
      town.south = south + random.unit() * width / 2;
    } while (
        std::ranges::any_of(taken, [mine = town.footprint()](const Box& box) { return overlap(box, mine); }));
    taken.push_back(town.footprint());
  }
}

}  // namespace

Box Town::degrees(const Box& box) const {
  return {west + box.min_x * block_width, south + box.min_y * block_height, west + box.max_x * block_width,
          south + box.max_y * block_height};
}

Box Town::footprint() const { return degrees({-1.0 - columns, -1, columns + 1.0, rows() + 1.0}); }

uint32_t river_length(const Block& block) {
  const uint32_t length = 1U << std::countr_zero(block.column | block.row | kLongestRiver);
  return std::min(length, block.town->columns - block.column);
}

Map::Map(MapSpec spec) : spec_(spec), blocks_((spec.features + kFeaturesPerBlock - 1) / kFeaturesPerBlock) {
  VARDE_CHECK(spec.features >= kFewestFeatures && spec.features <= kMostFeatures);
  towns_ = size_towns(blocks_);
  place_towns(towns_, blocks_, Random(spec.seed));
}

Block Map::block(uint64_t index) const {
  const Town& town = *std::prev(std::ranges::upper_bound(towns_, index, {}, &Town::first_block));
  const uint64_t within = index - town.first_block;
  return {&town, static_cast<uint32_t>(within % town.columns), static_cast<uint32_t>(within / town.columns)};
}

uint64_t Map::new_number(uint64_t block, uint64_t serial) const {
  return number(block, kFeaturesPerBlock + serial % ((1ULL << 53) / blocks_ - kFeaturesPerBlock));
}

Kind Map::kind(uint64_t number) const {
  const uint64_t slot = number / blocks_;
  if (slot == 0) return Kind::river;
  return slot <= kRoadsPerBlock ? Kind::road : Kind::building;
}

void Map::for_each_block_near(const Box& box, FunctionRef<void(uint64_t, bool)> visit) const {
  for (const Town& town : towns_) {
    if (!overlap(town.footprint(), box)) continue;
    const auto cell = [](double offset, double size) {
      return static_cast<int64_t>(std::floor(offset / size));
    };
    const int64_t west = cell(box.min_x - town.west, town.block_width) - 1;
    const int64_t east =
        std::clamp<int64_t>(cell(box.max_x - town.west, town.block_width) + 1, 0, town.columns - 1);
    const int64_t south = std::max<int64_t>(cell(box.min_y - town.south, town.block_height) - 1, 0);
    const int64_t north =
        std::min<int64_t>(cell(box.max_y - town.south, town.block_height) + 1, town.rows() - 1);
    for (int64_t row = south; row <= north; ++row) {
      for (int64_t column = std::max<int64_t>(west - kLongestRiver, 0); column <= east; ++column) {
        const uint64_t within = row * town.columns + column;
        const Block block{&town, static_cast<uint32_t>(column), static_cast<uint32_t>(row)};
        if (within < town.blocks && column + river_length(block) > west)
          visit(town.first_block + within, column < west);
      }
    }
  }
}

}  // namespace varde::bench
