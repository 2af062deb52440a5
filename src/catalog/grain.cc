#include "catalog/grain.h"

#include <cmath>

namespace varde::grain {
namespace {

// Every host knows every shard, so even a map of nothing but villages must not have too many.
constexpr size_t kMostShardsPerNode = 800, kMostShards = 100'000;
// Twice as far out, a place has less than this many times the features. Even land would have four times.
constexpr double kGrowthAtEdge = 1.4;
constexpr int kMapBits = 62;

// A stretch of the curve is as long as its area is large, and a short one leaves out the empty land.
uint32_t side_of(std::span<const Key> sample) {
  const size_t last = sample.size() - 1;
  std::vector<Key> stretches(std::min<size_t>(16, last));
  for (size_t i = 0; i < stretches.size(); ++i)
    stretches[i] = sample[last * (i + 1) / stretches.size()] - sample[last * i / stretches.size()];
  std::ranges::sort(stretches);
  const double area = static_cast<double>(stretches[stretches.size() / 3]) * static_cast<double>(stretches.size());
  return static_cast<uint32_t>(std::clamp<double>(std::sqrt(area), 1, kGridMax));
}

GridBox square_around(Key key, double reach) {
  const auto bounded = [](double at) { return static_cast<uint32_t>(std::clamp<double>(at, 0, kGridMax)); };
  const auto [x, y] = point_of(key);
  return {bounded(x - reach), bounded(y - reach), bounded(x + reach), bounded(y + reach)};
}

}  // namespace

Patch Patch::of(std::span<const Key> sample) {
  if (sample.size() < 2) return {};
  Patch patch{side_of(sample)};
  const size_t looks = std::min<size_t>(sample.size(), 128);
  for (size_t look = 0; look < looks; ++look) {
    const Key key = sample[sample.size() * look / looks];
    const GridBox near = square_around(key, patch.side / 2.0);
    auto spot = std::ranges::find_if(patch.spots, [&](Spot each) { return near.contains(box_of(each.key)); });
    if (spot == patch.spots.end()) spot = patch.spots.insert(spot, {key});
    spot->share += 1 / static_cast<float>(looks);
  }
  return patch;
}

void Density::add(Key at, double features) {
  keys_.push_back(at);
  before_.push_back(before_.back() + features);
}

// Looks out from each spot until the features thin out, or there is room for more shards than are wanted.
double Density::fair_share(const Patch& patch, double features) const {
  const auto wanted = static_cast<double>(breadth(nodes_));
  const double finest = std::max<double>(
      kFinest, before_.back() / static_cast<double>(std::min(nodes_ * kMostShardsPerNode, kMostShards)));
  double smallest_place = std::numeric_limits<double>::infinity();
  for (const Patch::Spot& spot : patch.spots) {
    if (features * spot.share < finest / 4) continue;
    const auto around = [&](double sides) {
      return within(square_around(spot.key, patch.side * sides), keys_, 0, kMapBits);
    };
    double inner = around(0.5);
    for (int sides = 1; sides * sides <= 8 * wanted && inner < smallest_place; sides *= 2) {
      const double outer = around(sides);
      if (outer < inner * kGrowthAtEdge) smallest_place = std::min(smallest_place, outer);
      inner = outer;
    }
  }
  return std::max(finest, smallest_place / wanted);
}

// `keys` are those of the cell of 2^bits keys from `first`. A cell far smaller than the window counts whole.
double Density::within(const GridBox& window, std::span<const Key> keys, Key first, int bits) const {
  constexpr uint32_t kCellsAcross = 16;
  const GridBox cell = box_of(first).merged(box_of(first + (Key{1} << bits) - 1));
  if (keys.empty() || !window.touches(cell)) return 0;
  if (window.contains(cell) || cell.max_x - cell.min_x < (window.max_x - window.min_x) / kCellsAcross) {
    const auto begin = static_cast<size_t>(keys.data() - keys_.data());
    return before_[begin + keys.size()] - before_[begin];
  }
  const Key half = first + (Key{1} << (bits - 1));
  const auto below = static_cast<size_t>(std::ranges::lower_bound(keys, half) - keys.begin());
  return within(window, keys.first(below), first, bits - 1) +
         within(window, keys.subspan(below), half, bits - 1);
}

}  // namespace varde::grain
