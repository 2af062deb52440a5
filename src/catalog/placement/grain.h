// How finely the map is cut before any traffic asks for it. Whatever makes a place busy, such as a storm or a
// survey, may bring as much traffic to a village as to a city, and there is no time to spread it afterwards.
// So a shard holds only a small share of any place: of any cluster of features with emptier land around it.
// That has no unit of distance, and cuts a city into large shards and a village into small ones.
// journal/scatter.md has the figures.
#pragma once

#include <span>
#include <vector>

#include "map/geo/grid.h"

namespace varde::grain {

// Features. Below this, most searches would cross shards.
inline constexpr uint64_t kFinest = 2000;

// How many hosts a cluster is cut for. A few large nodes need the cuts as many small ones do. But up to four
// threads a node, splitting a town once it is busy is quick enough, and costs less (journal/threads.md).
constexpr size_t hosts_to_cut_for(size_t nodes, size_t threads) {
  constexpr size_t kFewThreads = 4;
  return nodes + (threads > kFewThreads * nodes ? threads - kFewThreads * nodes : 0);
}

// The same for the catalogue's nodes.
size_t hosts_to_cut_for(const auto& nodes) {
  size_t count = 0, threads = 0;
  for (const auto& [id, node] : nodes) {
    ++count;
    threads += node.lanes;
  }
  return hosts_to_cut_for(count, threads);
}

// Over how many shards, on different hosts, each place is spread. One, where every host has nearly all of
// the map anyway. The busiest place has the same share of the traffic in any cluster, so this grows with the
// hosts (journal/spreading.md).
size_t breadth(size_t hosts);
inline constexpr size_t kHostsOfTheBroadest = 1024;

// Whether there are hosts enough to give the followers of a place's shards no other part in it. They then
// have room for its searches. In a smaller cluster a leader rather follows the shards that adjoin its own,
// which saves messages.
constexpr bool keeps_teams_apart(size_t hosts) { return hosts >= 64; }

// In features: kFinest, unless that could make too many shards.
uint64_t finest(uint64_t features, size_t hosts);

// Where to cut for a load, in order, given an even sample of its keys, in order. No shard gets much more than
// `largest` features.
std::vector<Key> cuts_for(std::span<const Key> sample, double features, double largest, size_t hosts);

// The same for these shards of a map that exists. One that a load might have made is left alone.
std::vector<Key> further_cuts(std::span<const Key> sample, double features, std::span<const KeyRange> shards,
                              size_t hosts);

// For each of these shards, the largest share that it has of any place. Scattered features are no place.
std::vector<double> shares_of_places(std::span<const Key> sample, double features,
                                     std::span<const KeyRange> shards);

// The cuts in rounds, each of which multiplies the shards. If these spread after each round, no host has to
// make, and send away, more than a few.
std::vector<std::vector<Key>> in_rounds(std::span<const Key> cuts);

}  // namespace varde::grain
