#include "bulk/content_ids.h"

#include "base/hash.h"

namespace varde {

FeatureId ContentIds::next(Feature feature) {
  uint64_t tag = hash64(feature.bytes());
  if (!seen_.insert(tag).second) tag = hash64(feature.bytes(), ++repeats_[tag]);
  return id_with_tag(feature, tag);
}

}  // namespace varde
