// A shard's part in listing a workspace's changes: which features it has written. The coordinator fetches
// them itself.
#pragma once

#include <set>

#include "base/rpc/rpc.h"
#include "map/feature/predicate.h"

namespace varde {

// A place in the listing's order, which does not depend on the shard map. The position is that of the edit's
// note (overlay.h), so one shard alone reports it.
struct EditMark {
  Position position;
  CollectionId collection = 0;
  auto operator<=>(const EditMark&) const = default;
};

// The first of a workspace's edits from a mark on, as they were at `at`.
struct EditsRequest {
  static constexpr Verb kVerb = 110;
  static constexpr bool kCancellable = true;
  struct Reply {
    std::vector<EditMark>
        marks;  // In order. If they are fewer than the limit, there are no more up to `end`.
    Key end = 0;
  };
  Key key = 0;
  WorkspaceId space = kLiveMap;
  Timestamp at{};
  EditMark from;
  uint32_t limit = 0;
  std::optional<std::set<CollectionId>> only;
  bool with_void = false;  // Also the names that it has made and deleted again.
  // If there are any, it gives instead all the features of `only` whose base or image touches one of these.
  // Their marks have only ids.
  std::vector<GridBox> near;
  static constexpr std::tuple kAdded{Added{3, &EditsRequest::with_void}, Added{6, &EditsRequest::near}};
};

}  // namespace varde
