// The vocabulary of consensus. "§" cites Ongaro's dissertation, "Consensus: Bridging Theory and Practice".
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <map>
#include <vector>

#include "base/types.h"

namespace varde {

// One life of one disk. A host's first is zero, and it takes a new one whenever it knows that it lost data.
enum class DiskId : uint32_t {};

inline constexpr Format kJointFormat = 4;

// Where a group is to be.
struct Lineup {
  std::vector<HostId> voters;
  std::vector<HostId> standbys;  // Those that may stay as such, if they are members now.
};

// Count quorums only with reached_by_majority() and is_majority(), never from the number of voters.
struct Membership {
  uint64_t version = 0;  // Rises with every change.
  std::vector<HostId> voters, learners;
  std::map<HostId, DiskId>
      disks;  // On which each voter was last known to be sound, unless that is its first.
  // Both are among the voters. With any, the membership is joint (§4.3): it has two halves, the voters before
  // the change and those after it, and a majority is one of each.
  std::vector<HostId> joining, leaving;
  // Learners, or voters that are leaving, that were replaced while they were away. They keep their data, and
  // can come back for the price of the log.
  std::vector<HostId> standbys;
  static constexpr std::tuple kAdded{Added{2, &Membership::disks}, Added{kJointFormat, &Membership::joining}};

  [[nodiscard]] DiskId disk_of(HostId host) const {
    const auto found = disks.find(host);
    return found == disks.end() ? DiskId{} : found->second;
  }
  [[nodiscard]] bool votes(HostId host) const { return std::ranges::count(voters, host) > 0; }
  [[nodiscard]] bool has(HostId host) const { return votes(host) || std::ranges::count(learners, host) > 0; }
  [[nodiscard]] bool joint() const { return !joining.empty() || !leaving.empty(); }
  [[nodiscard]] bool changing() const { return joint() || learners.size() > standbys.size(); }
  [[nodiscard]] bool has_reached(const Lineup& target) const {
    return !changing() && std::ranges::is_permutation(voters, target.voters) &&
           std::ranges::all_of(standbys,
                               [&](HostId host) { return std::ranges::count(target.standbys, host) > 0; });
  }
  [[nodiscard]] size_t majority() const {  // How many voters to ask.
    return joint() ? voters.size() : voters.size() / 2 + 1;
  }
  // The most that a majority of nodes has reached, without some voters. A node has two voters while a replica
  // moves between its threads. They count once, as the lesser, so that losing that node is still losing a
  // minority.
  template <class Progress, class Value = std::invoke_result_t<Progress, HostId>>
  [[nodiscard]] Value reached_without(const std::vector<HostId>& left_out, Progress progress) const {
    boost::container::small_vector<std::pair<Value, NodeId>, 8> nodes;
    for (const HostId voter : voters) {
      if (std::ranges::count(left_out, voter) > 0) continue;
      const auto same = std::ranges::find(nodes, node_of(voter), &std::pair<Value, NodeId>::second);
      if (same == nodes.end()) {
        nodes.emplace_back(progress(voter), node_of(voter));
      } else {
        same->first = std::min(same->first, progress(voter));
      }
    }
    std::sort(nodes.begin(), nodes.end(), std::greater());
    return nodes[nodes.size() / 2].first;
  }
  template <class Progress, class Value = std::invoke_result_t<Progress, HostId>>
  [[nodiscard]] Value reached_by_majority(Progress progress) const {
    const Value before = reached_without(joining, progress);
    return joint() ? std::min(before, reached_without(leaving, progress)) : before;
  }
  [[nodiscard]] bool is_majority(std::predicate<HostId> auto agrees) const {
    return reached_by_majority(agrees);
  }
  // Whether these alone may hold a commit: under this membership, or just before or after a joint one.
  [[nodiscard]] bool is_majority_of_a_half(std::predicate<HostId> auto agrees) const {
    return reached_without(joining, agrees) || reached_without(leaving, agrees);
  }
  // The voters that a leader tells the catalogue of. Those who are joining cannot yet stand in for the
  // others.
  [[nodiscard]] std::vector<HostId> listed_by(HostId leader) const {
    std::vector<HostId> listed = voters;
    std::erase_if(listed,
                  [&](HostId host) { return host != leader && std::ranges::count(joining, host) > 0; });
    return listed;
  }
  [[nodiscard]] std::vector<HostId> others(HostId self) const {
    std::vector<HostId> all = voters;
    all.insert(all.end(), learners.begin(), learners.end());
    std::erase(all, self);
    return all;
  }
};

namespace raft {

enum class Term : uint64_t {};
enum class Index : uint64_t {};

constexpr Term next(Term term) { return Term{static_cast<uint64_t>(term) + 1}; }
constexpr Index operator+(Index index, uint64_t n) { return Index{static_cast<uint64_t>(index) + n}; }
constexpr Index operator-(Index index, uint64_t n) { return Index{static_cast<uint64_t>(index) - n}; }
constexpr uint64_t operator-(Index a, Index b) { return static_cast<uint64_t>(a) - static_cast<uint64_t>(b); }

// Ordered as logs are compared in an election (§3.6.1).
struct EntryId {
  Term term{};
  Index index{};
  auto operator<=>(const EntryId&) const = default;
};

// Stands for a group's initial state. A blank replica, which has never held any state, is before it.
inline constexpr EntryId kGenesis{Term{1}, Index{1}};

enum class Kind : uint8_t { command, noop, members };

struct EntryView {
  Term term{};
  Kind kind{};
  BytesView data;
};

// Names one spell during which a replica may have forgotten what it promised. Zero: it is sound.
enum class Doubt : uint64_t {};
inline constexpr Doubt kSound{0};

}  // namespace raft
}  // namespace varde
