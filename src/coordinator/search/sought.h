#pragma once

#include "catalog/state/indexes.h"
#include "coordinator/context.h"
#include "map/feature/index_keys.h"

namespace varde {

// What the collection's indexes can find for the read. It holds whichever indexes the shards have.
inline Sought sought_by(const Context& context, const Predicate& read) {
  if (read.filter() == nullptr) return {};
  const Collection* collection = context.catalog.view().collection_with(read.query().collection);
  return collection == nullptr ? Sought() : sought_by(*read.filter(), indexed_fields(*collection));
}

}  // namespace varde
