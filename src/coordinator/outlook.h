// What references add to a clash.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "map/feature/feature.h"
#include "shard/protocol/messages.h"

namespace varde {

// Features that a reference ties to a clash, and what its answer "mine" makes of them.
struct Related {
  struct One {
    CollectionId collection = 0;
    FeatureId id;
    std::optional<Row> theirs;
    std::optional<Bytes> merged;
  };
  std::vector<One> listed;  // The first few.
  size_t count = 0, bytes = 0;

  void add(One one) {
    constexpr size_t kMostListed = 100, kMostBytes = 1 << 20;
    if (++count > kMostListed || bytes > kMostBytes) return;
    bytes += (one.theirs ? one.theirs->bytes.size() : 0) + (one.merged ? one.merged->size() : 0);
    listed.push_back(std::move(one));
  }
};

struct Outlook {
  static constexpr bool kLeftOutOfEncoding = true;  // Only a listing has one, and none is stored.

  // Of a feature that refers to those of other clashes.
  struct Dependence {
    struct Cause {
      CollectionId collection = 0;
      FeatureId id;
      Bytes client_id;
    };
    std::vector<Cause> causes;
    std::optional<Bytes> merged, otherwise;  // By "mine", if none of those is answered "theirs", or all are.
    std::set<std::string> contested;         // In either case.
  };
  std::optional<Dependence> dependence;
  Related related;

  [[nodiscard]] size_t bytes() const {
    if (!dependence) return related.bytes;
    const auto& [causes, merged, otherwise, contested] = *dependence;
    return related.bytes + (merged ? merged->size() : 0) + (otherwise ? otherwise->size() : 0);
  }
};

}  // namespace varde
