// Many reads, indexed by id, area and filter, so that a change is compared only with those that it may
// affect.
#pragma once

#include "map/feature/filter_index.h"

namespace varde {

// It never changes, and any thread may use it. Members go by their places in the list that it was made of.
class QuerySet {
 public:
  using Members = std::vector<uint32_t>;
  static constexpr bool kSlowToFree = true;  // See Deferred.

  explicit QuerySet(std::vector<Query> queries);

  // Why a member did not compile on this node, or null. It is then a candidate for all of its area, and
  // cannot be tested.
  [[nodiscard]] const Error* failure_of(uint32_t member) const;

  // In order. They include each one that matches either image.
  [[nodiscard]] Members candidates(CollectionId collection, std::optional<Feature> before,
                                   std::optional<Feature> after) const;
  // Whether a search that reads any of those fields of the collection reaches into the area.
  [[nodiscard]] bool reads_any_in(CollectionId collection, const GridBox& area,
                                  const FieldSet& changed) const;
  [[nodiscard]] const Query& query(uint32_t member) const { return reads_[member].query(); }
  // As the member's Predicate has them.
  [[nodiscard]] bool affected_by(uint32_t member, std::optional<Feature> before,
                                 std::optional<Feature> after) const;
  [[nodiscard]] uint64_t fingerprint(uint32_t member, Feature feature) const;
  [[nodiscard]] Duration cost(uint32_t member, Feature feature) const;

 private:
  struct Place {
    CollectionId collection;
    GridBox area;
    std::optional<Duration> cost_if_dropped;
  };
  void add_candidates(CollectionId collection, Feature feature, Members& members) const;

  // Compiled filters can be a hundred times the size of their text, so some are compiled anew for each test.
  std::vector<Predicate> reads_;
  std::vector<Place> places_;
  std::map<uint32_t, Error> failures_;
  std::multimap<FeatureId, uint32_t> by_id_;
  FilterIndex by_filter_;
  Intervals<Key> filed_areas_, other_areas_;  // Along the curve, of those in by_filter_ and of the rest.
};

}  // namespace varde
