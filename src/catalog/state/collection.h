// What the catalogue records of a collection, and of one that is deleted or arriving.
#pragma once

#include <map>
#include <vector>

#include "base/env/env.h"
#include "base/shared_bytes.h"
#include "base/types.h"
#include "catalog/state/definitions.h"
#include "catalog/state/rules.h"
#include "map/geo/fixed_conversion.h"

namespace varde {

inline constexpr Format kDigestFormat = 5;  // From this one on, copies of the catalogue are compared.

// Of a collection that has the name of a deleted one.
struct Succession {
  CollectionId lineage = 0;  // The first with that name.
  Timestamp since{};         // Above every read and commit of its predecessors.
  bool operator==(const Succession&) const = default;
};

// When a rule or the need of approval last ended. No write that is free of it commits at or below `at`.
struct Ending {
  Timestamp at{};
  // Whether that is above every commit that had to obey. Until then it covers those before the request.
  bool fenced = true;
  bool operator==(const Ending&) const = default;
};

struct Collection {
  CollectionId id = 0;
  std::string name;
  bool client_ids = false;
  SharedBytes description;  // Owned by api/: title, storage CRS, schema.
  uint64_t request = 0;     // A digest of the request that made it, or random if that had no retry key.
  std::optional<Succession> succession;
  std::optional<Rules> rules;  // Every feature obeys them.
  std::optional<Proposal> proposal;
  Duration history{};           // How long a version stays after it has ended, if beyond the recent window.
  bool needs_approval = false;  // See coordinator/workspace/approvals.h.
  Ending ending;
  std::optional<FixedConversion> conversion;  // See catalog/state/conversions.h.
  bool confused = false;  // Some host has taken it for another. It is closed until an admin opens it.
  // Its versions after the first of these, up to the second, are from a cluster whose dates were others.
  Timestamp undated_after{}, undated_until{};
  // Every later commit to the collections that its rule of joints names has noted the ends that it took away.
  Timestamp joints_since{};
  static constexpr std::tuple kAdded{Added{2, &Collection::succession}, Added{4, &Collection::ending},
                                     Added{kDigestFormat, &Collection::confused},
                                     Added{kFieldRulesFormat, &Collection::joints_since}};
  bool operator==(const Collection&) const = default;

  [[nodiscard]] Terms terms() const { return {description, history, needs_approval}; }
  void set(const Terms& terms) {
    description = terms.description;
    history = terms.history;
    needs_approval = terms.needs_approval;
  }
  [[nodiscard]] bool proposes_joints() const {
    return proposal && proposal->pending() && !proposal->rules.joints.empty() &&
           (!rules || rules->joints != proposal->rules.joints);
  }
  // See catalog/old/mending.h.
  [[nodiscard]] bool has_lost_terms() const {
    return proposal && proposal->terms && proposal->terms->description.size() == 0 && description.size() > 0;
  }
  [[nodiscard]] std::vector<const Rules*> binding_rules() const {
    std::vector<const Rules*> binding;
    if (rules) binding.push_back(&*rules);
    if (proposal && proposal->pending()) binding.push_back(&proposal->rules);
    return binding;
  }
};

// What is remembered of a deleted collection.
struct Tombstone {
  std::string name;
  CollectionId lineage = 0;
  uint64_t made_by = 0, deleted_by = 0;  // Digests of those requests, if they had retry keys.
  uint64_t revision = 0;
  Timestamp fenced{};  // When every shard knew. Until then the name cannot be used again.
  Bytes dialect;       // Owned by api/: what decided the meaning of a write to it.
};

// A collection that has no name, but whose rows the shards keep: a deleted one, or a copy that is arriving.
struct Shelved {
  Collection collection;
  Duration left{};            // Until it goes for good.
  Timestamp at{};             // Above its every commit. Of a deleted one, kNever until all shards know.
  uint64_t revision = 0;      // Of the definitions that deleted it.
  uint64_t restore = 0;       // Of a copy: names the work that fills it,
  CollectionId original = 0;  // and the deleted collection that it comes from, if any.
  std::map<CollectionId, std::string> lines;  // The names of those that its rules name, once they have gone.
  static constexpr std::tuple kAdded{Added{5, &Shelved::lines}};

  [[nodiscard]] bool is_arriving() const { return restore != 0; }
};

}  // namespace varde
