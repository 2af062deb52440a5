// The unique keys that one commit takes, held against each other and against the live map.
//
// It searches the whole collection for them, through its index, and those searches become the commit's
// premises. So of two commits that race for a key, one reads the other's feature.
#pragma once

#include "base/bloom_filter.h"
#include "coordinator/rules/suspect.h"

namespace varde {

class UniqueKeys {
 public:
  explicit UniqueKeys(const Context& context) : context_(context) {}

  // `after` takes the place of `before`, and of what was given earlier for that feature. Either may be
  // absent. It adds a violation for a value that cannot be part of a key.
  void replace(const FeatureKey& key, const Ruling& ruling, std::optional<Feature> before,
               const SharedSuspect& after, Violations& violations,
               const std::set<std::string>& new_uuids = {});
  [[nodiscard]] bool takes_any() const { return taken_ > 0; }

  Task<Result<Violations>> check(Timestamp at, Leeway leeway);
  void add_premises(Timestamp at, std::vector<Premise>& premises) const;  // Of the last check.

 private:
  using Values = std::vector<Bytes>;  // As JSON, with one spelling for each number.
  struct Claim {
    Values values;    // Empty if the feature has no key, or is deleted.
    Values given_up;  // Its former key, if no other feature can have that.
    Violation::Culprit claimant;
  };
  using Name = std::pair<CollectionId, std::vector<std::string>>;  // Of an index.
  using Claims = std::map<FeatureId, Claim>;  // The live versions of these features no longer count.

  Task<Status> check_index(const Name& name, const Claims& claims, Timestamp at, Leeway leeway,
                           Violations& violations);

  const Context& context_;
  std::map<Name, Claims> indexes_;
  size_t taken_ = 0;
  std::vector<Query> searches_;
};

// The keys that the check of a new index has met. Only one that it may have met before needs a search: of two
// features with the same key, a commit has checked any that was written since the check began, and otherwise
// it meets both. It takes up to 45 MB, and beyond 20 million keys it errs ever more often.
class KeysMet {
 public:
  // Notes the feature's keys. Also true for a value that cannot be part of one.
  bool may_repeat(const Ruling& ruling, Feature feature);

 private:
  std::vector<BloomFilter> filters_;  // Each is larger than the last.
  size_t room_ = 0;
};

}  // namespace varde
