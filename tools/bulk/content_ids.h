// Ids for an input's new features, where the server would otherwise make them. Every import gives a feature
// the same one, and an id is taken only once, so imports that overlap in time cannot both add it.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "map/feature/feature.h"

namespace varde {

// Where the server would put the home of a new feature with that tag.
inline FeatureId id_with_tag(Feature feature, uint64_t tag) {
  return {feature.has_geometry() ? feature.birthplace() : off_map_key(tag), tag};
}

class ContentIds {
 public:
  // In the input's order. Equal features of one input get different ids, by how many have come before.
  FeatureId next(Feature feature);

 private:
  boost::unordered_flat_set<uint64_t> seen_;               // Hashes.
  boost::unordered_flat_map<uint64_t, uint64_t> repeats_;  // Of the few that have any.
};

}  // namespace varde
