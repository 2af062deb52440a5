#include "bulk/content_ids.h"

#include "base/hash.h"

namespace varde {

FeatureId ContentIds::next(Feature feature) {
  uint64_t tag = hash64(feature.bytes());
  if (!seen_.insert(tag).second) tag = hash64(feature.bytes(), ++repeats_[tag]);
  return {feature.has_geometry() ? feature.birthplace() : off_map_key(tag), tag};
}

}  // namespace varde
