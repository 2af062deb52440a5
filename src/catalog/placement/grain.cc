#include "catalog/placement/grain.h"

#include <cmath>
#include <numeric>
#include <unordered_map>

namespace varde::grain {
namespace {

// Every host knows every shard, so even a map of nothing but villages must not have too many.
constexpr size_t kMostShardsPerHost = 800, kMostShards = 100'000;
constexpr double kOverShare = 1.5;  // Halving a shard of this many shares leaves it about right.
constexpr double kFarOverShare = 2;
constexpr size_t kFewestSamples = 5;
constexpr size_t kSamplesToACell = 8;

// The width of a square cell, in bits of each coordinate, that holds about kSamplesToACell where the map is
// as dense as it usually is. A stretch of the curve is as long as its area is large.
int cell_bits(std::span<const Key> sample) {
  std::vector<Key> stretches;
  for (size_t i = kSamplesToACell; i < sample.size(); i += kSamplesToACell)
    stretches.push_back(sample[i] - sample[i - kSamplesToACell]);
  if (stretches.empty()) return 0;
  const auto median = stretches.begin() + std::ssize(stretches) / 2;
  std::ranges::nth_element(stretches, median);
  return std::min(static_cast<int>(std::bit_width(*median)) / 2, 30);
}

struct Place {
  uint32_t id = 0, keys = 0;
};

// The place of each key of the sample. It is a run of cells that touch, of which all but the outermost are
// well filled, so that a road does not join two towns.
std::vector<Place> places_of(std::span<const Key> sample) {
  const int bits = cell_bits(sample);
  std::vector<Key> cells;
  std::vector<uint32_t> sizes;
  for (const Key key : sample) {
    if (cells.empty() || cells.back() != key >> 2 * bits) {
      cells.push_back(key >> 2 * bits);
      sizes.push_back(0);
    }
    ++sizes.back();
  }
  const std::vector<uint32_t> held = sizes;
  std::vector<uint32_t> parent(cells.size());
  std::iota(parent.begin(), parent.end(), 0);
  const auto root = [&](size_t cell) {
    while (parent[cell] != cell) cell = parent[cell] = parent[parent[cell]];
    return static_cast<uint32_t>(cell);
  };
  const auto well_filled = [&](size_t cell) { return held[cell] * 4 > kSamplesToACell; };
  for (size_t cell = 0; cell < cells.size(); ++cell) {
    const auto [x, y] = point_of(cells[cell]);
    for (const GridPoint beside : {GridPoint{x + 1, y}, {x, y + 1}, {x - 1, y}, {x, y - 1}}) {
      const auto other = static_cast<size_t>(std::ranges::lower_bound(cells, key_of(beside)) - cells.begin());
      if (other == cells.size() || cells[other] != key_of(beside) || !well_filled(other)) continue;
      const uint32_t mine = root(cell), theirs = root(other);
      if (mine != theirs) sizes[parent[mine] = theirs] += sizes[mine];
      if (!well_filled(cell)) break;
    }
  }
  std::vector<Place> of_keys;
  of_keys.reserve(sample.size());
  for (size_t cell = 0; cell < cells.size(); ++cell)
    of_keys.insert(of_keys.end(), held[cell], {root(cell), sizes[root(cell)]});
  return of_keys;
}

class Chart {
 public:
  Chart(std::span<const Key> sample, double features, size_t hosts)
      : sample_(sample),
        each_(features / static_cast<double>(std::max<size_t>(sample.size(), 1))),
        finest_(static_cast<double>(finest(static_cast<uint64_t>(features), hosts)) / each_),
        breadth_(static_cast<double>(breadth(hosts))),
        places_(breadth_ > 1 ? places_of(sample) : std::vector<Place>()) {}

  [[nodiscard]] bool has_more_of_a_place(std::span<const Key> piece, double shares) const {
    if (places_.empty()) return false;
    std::unordered_map<uint32_t, double> held;
    return std::ranges::any_of(
        std::span(places_).subspan(piece.data() - sample_.data(), piece.size()),
        [&](Place place) { return ++held[place.id] > shares * std::max(finest_, place.keys / breadth_); });
  }

  // Appends the cuts in order.
  void cut(std::span<const Key> piece, double largest, std::vector<Key>& cuts) const {
    if (piece.size() < kFewestSamples) return;
    // A cut may stray from the middle to land on a rounder key, which leaves squarer cells.
    const Key low = piece[piece.size() * 3 / 10], high = piece[piece.size() * 7 / 10];
    const bool too_large = each_ * static_cast<double>(piece.size()) > kOverShare * largest;
    if (low == high || !(too_large || has_more_of_a_place(piece, kOverShare))) return;
    const Key at = roundest_key(low, high);
    const auto below = static_cast<size_t>(std::ranges::lower_bound(piece, at) - piece.begin());
    cut(piece.first(below), largest, cuts);
    cuts.push_back(at);
    cut(piece.subspan(below), largest, cuts);
  }

 private:
  std::span<const Key> sample_;
  double each_, finest_, breadth_;  // Features to a key, keys to the finest shard, and shards to a place.
  std::vector<Place> places_;
};

}  // namespace

size_t breadth(size_t hosts) {
  constexpr size_t kHostsToAShard = 8;
  return std::max(std::clamp<size_t>(hosts, 4, 35) - 3,
                  std::min(hosts, kHostsOfTheBroadest) / kHostsToAShard);
}

uint64_t finest(uint64_t features, size_t hosts) {
  return std::max<uint64_t>(kFinest,
                            features / std::clamp<size_t>(hosts * kMostShardsPerHost, 1, kMostShards));
}

std::vector<Key> cuts_for(std::span<const Key> sample, double features, double largest, size_t hosts) {
  std::vector<Key> cuts;
  Chart(sample, features, hosts).cut(sample, largest, cuts);
  return cuts;
}

std::vector<Key> further_cuts(std::span<const Key> sample, double features, std::span<const KeyRange> shards,
                              size_t hosts) {
  const Chart chart(sample, features, hosts);
  std::vector<Key> cuts;
  for (const KeyRange keys : shards) {
    const std::span piece(std::ranges::lower_bound(sample, keys.begin),
                          std::ranges::lower_bound(sample, keys.end));
    if (chart.has_more_of_a_place(piece, kFarOverShare)) chart.cut(piece, HUGE_VAL, cuts);
  }
  return cuts;
}

std::vector<double> shares_of_places(std::span<const Key> sample, double features,
                                     std::span<const KeyRange> shards) {
  const std::vector<Place> places = places_of(sample);
  const double fewest_keys = kFinest * static_cast<double>(sample.size()) / std::max(features, 1.0);
  std::vector<double> shares;
  for (const KeyRange keys : shards) {
    double& largest = shares.emplace_back();
    std::unordered_map<uint32_t, double> held;
    for (auto key = std::ranges::lower_bound(sample, keys.begin); key != sample.end() && *key < keys.end;
         ++key) {
      if (const Place place = places[key - sample.begin()]; place.keys >= fewest_keys)
        largest = std::max(largest, ++held[place.id] / place.keys);
    }
  }
  return shares;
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
