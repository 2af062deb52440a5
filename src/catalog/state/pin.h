// A time whose versions the shards must keep.
#pragma once

#include <algorithm>
#include <set>

#include "base/types.h"
#include "map/geo/grid.h"

namespace varde {

struct Pin {
  enum class Kind : uint8_t {
    snapshot,   // Made by a user.
    workspace,  // A workspace's base.
    review,     // The newest `upTo` of a workspace's conflicts.
    cursor,     // A long read in progress.
    backup,     // One of the times that a backup in progress copies.
  };
  Kind kind{};
  uint64_t owner = 0;  // A snapshot's or workspace's id. An owner may have several pins.
  Timestamp at{};
  std::optional<GridBox> area;  // Where it keeps history; absent for everywhere.
  Duration lifetime{};          // Real time from when it was last added; zero for no expiry.
  Timestamp until{};            // If this is later than `at`, it keeps every moment up to it.
  // Unless this is empty, it vouches only for these, whose own history reached back to `at`.
  std::set<CollectionId> collections;
  std::string holder;     // The account that made a snapshot.
  bool rationed = false;  // It counts towards a reader's quota.
  static constexpr std::tuple kAdded{Added{3, &Pin::until}, Added{4, &Pin::holder}};

  [[nodiscard]] Timestamp last() const { return std::max(at, until); }
  [[nodiscard]] bool vouches_for(std::optional<CollectionId> collection) const {
    return collections.empty() || (collection && collections.contains(*collection));
  }
};

}  // namespace varde
