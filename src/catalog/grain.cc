#include "catalog/grain.h"

#include <cmath>

#include "base/knob.h"

namespace varde::grain {
namespace {

// Every host knows every shard, so even a map of nothing but villages must not have too many.
constexpr size_t kMostShardsPerNode = 800, kMostShards = 100'000;
// Twice as far out, a place has less than this many times the features. Even land would have four times.
constexpr double kGrowthAtEdge = 1.4;
constexpr size_t kBroadest = 32;
constexpr int kMapBits = 62;
constexpr double kOverShare = 1.5;  // Halving a shard of this many shares leaves it about right.
constexpr size_t kFewestSamples = 5;

// A stretch of the curve is as long as its area is large, and a short one leaves out the empty land.
uint32_t side_of(std::span<const Key> sample) {
  const size_t last = sample.size() - 1;
  std::vector<Key> stretches(std::min<size_t>(16, last));
  for (size_t i = 0; i < stretches.size(); ++i)
    stretches[i] = sample[last * (i + 1) / stretches.size()] - sample[last * i / stretches.size()];
  std::ranges::sort(stretches);
  const double area =
      static_cast<double>(stretches[stretches.size() / 3]) * static_cast<double>(stretches.size());
  return static_cast<uint32_t>(std::clamp<double>(std::sqrt(area), 1, kGridMax));
}

GridBox square_around(Key key, double reach) {
  const auto bounded = [](double at) { return static_cast<uint32_t>(std::clamp<double>(at, 0, kGridMax)); };
  const auto [x, y] = point_of(key);
  return {bounded(x - reach), bounded(y - reach), bounded(x + reach), bounded(y + reach)};
}

}  // namespace

size_t breadth(size_t nodes) { return std::clamp<size_t>(nodes, 4, 3 + static_cast<size_t>(knob("broadest", kBroadest))) - 3; }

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
  constexpr double kUnlimited = std::numeric_limits<double>::infinity();
  if (breadth(nodes_) == 1) return kUnlimited;
  const auto wanted = static_cast<double>(breadth(nodes_));
  const double finest = std::max<double>(
      kFinest, before_.back() / static_cast<double>(std::min(nodes_ * kMostShardsPerNode, kMostShards)));
  if (features <= finest) return finest;
  double smallest_place = kUnlimited;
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

std::vector<Key> cuts_for(std::span<const Key> sample, double features, double largest, size_t nodes) {
  const double each = features / static_cast<double>(std::max<size_t>(sample.size(), 1));
  Density density(nodes);
  for (const Key key : sample) density.add(key, each);
  std::vector<Key> cuts;
  for (std::vector pieces{sample}; !pieces.empty();) {
    const std::span<const Key> piece = pieces.back();
    pieces.pop_back();
    if (piece.size() < kFewestSamples) continue;
    const double held = each * static_cast<double>(piece.size());
    // A cut may stray from the middle to land on a rounder key, which leaves squarer cells.
    const Key low = piece[piece.size() * 2 / 5], high = piece[piece.size() * 3 / 5];
    if (low == high ||
        (held <= kOverShare * largest && held <= kOverShare * density.fair_share(Patch::of(piece), held)))
      continue;
    const Key cut = cuts.emplace_back(roundest_key(low, high));
    const auto below = static_cast<size_t>(std::ranges::lower_bound(piece, cut) - piece.begin());
    pieces.push_back(piece.first(below));
    pieces.push_back(piece.subspan(below));
  }
  std::ranges::sort(cuts);
  return cuts;
}

std::vector<std::vector<Key>> in_rounds(std::span<const Key> cuts) {
  constexpr size_t kGrowth = 24;
  std::vector<std::vector<Key>> rounds;
  for (std::vector<Key> left(cuts.begin(), cuts.end()); !left.empty();) {
    std::vector<Key> earlier;
    std::vector<Key>& round = *rounds.emplace(rounds.begin());
    for (size_t i = 0; i < left.size(); ++i)
      (left.size() > 4 * kGrowth && i % kGrowth == kGrowth - 1 ? earlier : round).push_back(left[i]);
    left = std::move(earlier);
  }
  return rounds;
}

}  // namespace varde::grain
