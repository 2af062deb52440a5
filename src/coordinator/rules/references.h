// The references that one commit makes and the names that it takes away, held against each other and against
// the live map.
//
// A new reference rests on a read of its target, and a name that goes on a search for whatever refers to it.
// Both become premises. So of two commits that would leave an orphan together, one reads the other's feature.
#pragma once

#include "coordinator/rules/key_search.h"
#include "coordinator/rules/suspect.h"

namespace varde {

// What references know of a feature.
struct Referable {
  Bytes id;          // As JSON.
  Bytes properties;  // Only those that a referral of its collection names.
  bool operator==(const Referable&) const = default;

  static Referable of(Feature feature, CollectionId collection, const Ruling& ruling);
  // A name has one spelling, as JSON, and is empty if there is none. An id's is a string.
  [[nodiscard]] Bytes own_name(const Referral& referral) const;  // As its target.
  // Of its target. Absent if the value could be no feature's.
  [[nodiscard]] std::optional<Bytes> named(const Referral& referral) const;
};

// Visits at least the features that refer to these names, and gives the searches.
Task<Result<std::vector<Query>>> find_referrers(Reader& reader, View view, const Referral& referral,
                                                const std::set<Bytes>& names, KeySearch::Visit visit);

// Calls found(name, id) for those of the names that a feature has, and gives the reads.
Task<Result<std::vector<Query>>> find_targets(Reader& reader, View view, const Referral& referral,
                                              const std::set<Bytes>& names,
                                              FunctionRef<void(const Bytes&, FeatureId)> found);

class References {
 public:
  explicit References(const Context& context) : context_(context) {}

  // As UniqueKeys::replace(). `write` is the request's last to the feature.
  void replace(const FeatureKey& key, const Ruling& ruling, std::optional<Feature> before,
               const SharedSuspect& after, std::optional<uint32_t> write);
  [[nodiscard]] bool needs_check() const;

  Task<Result<Violations>> check(Timestamp at, Leeway leeway);
  void add_premises(Timestamp at, std::vector<Premise>& premises) const;  // Of the last check.

 private:
  struct Claim {
    std::optional<Bytes> name;  // As Referable::named().
    Violation::Culprit claimant;
  };
  struct Renaming {
    Bytes before, after;
    Violation::Culprit holder;
  };
  // Of one referral. The live versions of these features no longer count.
  struct Changes {
    Referral referral;
    std::map<FeatureId, Claim> claims;
    std::map<FeatureId, Renaming> renamings;
  };

  Task<Status> check(Reader& reader, const Changes& changes, Timestamp at, Violations& violations);

  const Context& context_;
  std::map<std::tuple<CollectionId, CollectionId, std::string, std::string>, Changes> changes_;
  std::vector<Query> reads_;
};

}  // namespace varde
