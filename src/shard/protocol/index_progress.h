#pragma once

#include "base/rpc/rpc.h"
#include "store/index/indexes.h"

namespace varde {

struct IndexReport {
  std::map<IndexFields, IndexProgress> indexes;

  void merge(const IndexReport& other) {
    for (const auto& [fields, progress] : other.indexes) indexes[fields].merge(progress);
  }
};

// Asks hosts how far the shards that they lead have come with a collection's indexes.
struct IndexProgressRequest {
  static constexpr Verb kVerbOfTree = 190;
  using Reply = IndexReport;
  CollectionId collection = 0;
  std::vector<IndexFields> indexes;
};

}  // namespace varde
