// What one request's deletions do to the features that refer to them. These become writes of the request,
// like those that it states. Nothing here keeps the rule: References checks the result.
#pragma once

#include "coordinator/pieces/cuts.h"
#include "coordinator/rules/references.h"
#include "shard/protocol/provenance.h"

namespace varde {

struct Consequence {
  uint32_t write = 0;  // The deletion that leads to it.
  bool erases = false;
  std::map<std::string, Bytes> values;      // By field: null, or the name of an heir.
  std::vector<Provenance::Effect> effects;  // Those two, with their causes.

  [[nodiscard]] Result<Bytes> with_values(Feature feature) const;
};

class Consequences {
 public:
  using Heirs = Legacies;

  Consequences(const Context& context, const Session& session) : context_(context), session_(session) {}

  // First, for each feature that the request itself writes.
  void note(const FeatureKey& key, const Lookup& was, const std::optional<Bytes>& image, uint32_t write);
  // The view is that of the notes, and has an exact time.
  Task<Status> work_out(View view, const Cuts& cuts, const Heirs& heirs, Instant deadline);
  [[nodiscard]] const std::map<FeatureKey, Consequence>& all() const { return all_; }
  // Whether they would be the same if the feature had been so.
  [[nodiscard]] bool hold_for(const FeatureKey& key, const Lookup& was) const;

 private:
  struct Known {
    std::optional<Referable> before, after;
    uint32_t write = 0;
  };
  using Field = std::pair<CollectionId, std::string>;
  // For the features that refer by one field.
  struct Search {
    size_t count = 0;
    bool has_all = false;  // They are all known, whatever they refer to.
  };
  // Of those that refer to one name.
  struct Fate {
    uint32_t write = 0;
    FeatureId cause;
    const Referable* heir = nullptr;
  };

  [[nodiscard]] std::shared_ptr<const Ruling> ruling_of(CollectionId collection) const;
  [[nodiscard]] std::optional<Referable> names_in(const FeatureKey& key,
                                                  std::optional<Feature> feature) const;
  Task<Result<std::optional<Referable>>> largest_of(Reader& reader, View view, const Cuts& cuts,
                                                    const FeatureKey& deleted,
                                                    const std::set<FeatureId>& heirs);
  Task<Status> fetch_referrers(Reader& reader, View view, const Referral& referral,
                               const std::map<Bytes, Fate>& fates);
  Task<Status> fetch_all_referrers(Reader& reader, View view, const Referral& referral, size_t most);
  Task<Status> look_up(Reader& reader, View view, std::span<const FeatureKey> candidates);
  Task<Status> follow(Reader& reader, View view, const Referral& referral,
                      std::span<const FeatureKey> deleted, std::vector<FeatureKey>& next);

  const Context& context_;
  const Session& session_;
  std::map<FeatureKey, Known> known_;
  std::map<Field, Search> searches_;
  // The known features, by the name that they refer to, and by the key that they have.
  std::map<Field, std::multimap<Bytes, FeatureKey>> referrers_, holders_;
  std::map<FeatureKey, Referable> heirs_;  // Of deleted features.
  std::set<FeatureKey> in_doubt_;          // Likewise. Nothing follows from their deletion, so it is refused.
  std::map<FeatureKey, Consequence> all_;
  size_t bytes_ = 0;
};

}  // namespace varde
