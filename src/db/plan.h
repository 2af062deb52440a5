// What a commit is to do, and each shard's share of that.
#pragma once

#include "db/context.h"
#include "shard/messages.h"

namespace varde {

struct Change {
  RowKey row;
  std::optional<Row> before;  // The version that it was computed from. The row's home checks that.
  std::optional<Bytes> after;
  bool new_id = false;  // Nobody else can have used the id, so there is nothing to check.
};

struct Plan {
  Timestamp after{};
  std::vector<Premise> premises;
  std::vector<Change> changes;  // Each row once.
  std::optional<Landing> landing;
  std::vector<GridBox> extent;  // Of the workspace that lands.
  std::string author;           // Empty if there is none to record.
};

using Parts = std::vector<std::shared_ptr<const Part>>;  // In the order of their keys.

// By this host's map of shards. If that was out of date, a vote says so.
Task<Result<Parts>> divide(const Context& context, Plan plan, Timestamp first_tried);

}  // namespace varde
