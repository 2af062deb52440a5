// Which collections have been redefined or deleted, and when. The catalogue keeps this, and each shard has a
// copy as its fence: see shard/README.md.
#pragma once

#include <boost/container/flat_map.hpp>
#include <map>
#include <optional>

#include "base/format.h"
#include "base/result.h"
#include "base/types.h"

namespace varde {

inline constexpr Format kResiduesFormat = 3;

struct Definitions {
  uint64_t revision = 0;  // Rises with each such change.
  // The last revision that changed a collection, if any has. Flat, since each change copies it to every
  // shard.
  boost::container::flat_map<CollectionId, uint64_t> revised;
  std::map<CollectionId, CollectionId> deleted;  // Runs of ids, first to last. No id is ever used again.
  // The timestamp of a later commit names its first collection: see residue_of() in shard/protocol/kept.h.
  std::optional<Timestamp> residues_from;
  // Earlier keyed writes may have only the records of 0.3.0: see api/old/keys.h.
  std::optional<Timestamp> old_keys_until;
  static constexpr std::tuple kAdded{Added{3, &Definitions::residues_from},
                                     Added{4, &Definitions::old_keys_until}};
  bool operator==(const Definitions&) const = default;

  [[nodiscard]] bool is_deleted(CollectionId collection) const {
    const auto next = deleted.upper_bound(collection);
    return next != deleted.begin() && collection <= std::prev(next)->second;
  }

  [[nodiscard]] bool changed_since(CollectionId collection, uint64_t known) const {
    const auto found = revised.find(collection);
    return found == revised.end() ? is_deleted(collection) : found->second > known;
  }
};

inline Error collection_deleted() {
  return {Errc::deleted, "it rests on a collection that has been deleted"};
}

}  // namespace varde
