#include "catalog/state/rules.h"

namespace varde {

std::set<CollectionId> Rules::others() const {
  std::set<CollectionId> named = not_crossed_by;
  for (const Reference& reference : references) named.insert(reference.target);
  named.insert(joints.begin(), joints.end());
  named.erase(Reference::kItself);
  return named;
}

void Rules::forget(CollectionId other) {
  not_crossed_by.erase(other);
  joints.erase(other);
  std::erase_if(references, [&](const Reference& reference) { return reference.target == other; });
}

void Rules::forget_others() {
  for (const CollectionId other : others()) forget(other);
}

}  // namespace varde
