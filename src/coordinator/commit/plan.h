// What a commit is to do, and each shard's share of that.
#pragma once

#include <boost/container/small_vector.hpp>

#include "coordinator/context.h"
#include "shard/protocol/messages.h"

namespace varde {

struct Change {
  RowKey row;
  std::optional<Row> before;  // The version that it was computed from. The row's home checks that.
  std::optional<Bytes> after;
  bool new_id = false;  // Nobody else can have used the id, so there is nothing to check.
  std::optional<GridBox>
      stray;  // Of a copy that `before` does not account for: see coordinator/backup/mender.h.
};

inline size_t bytes_of(const Change& change) {
  return (change.before ? change.before->bytes.size() : 0) + (change.after ? change.after->size() : 0);
}

struct Plan {
  Timestamp after{};
  std::vector<Premise> premises;
  std::vector<Change> changes;  // Each row once.
  std::optional<Landing> landing;
  std::optional<Staged> staged;
  std::vector<GridBox> extent;        // Of the rows that land or are staged.
  std::string author;                 // Empty if there is none to record.
  uint64_t holder = 0;                // As in Part.
  bool insists = false;               // It waits out an overload, since much work would be lost with it.
  std::string approver;               // Empty if there is none. It needs an author.
  CollectionId first_collection = 0;  // Of those that its overlays write, if that is known.
  Credits credits;
  bool may_canvass = false;  // For its wide premises, instead of giving all their shards a part.
  std::optional<std::string> unnamed_writer;  // As in Signature. It needs format 5.
  Format staged_under = kFormat;
};

inline constexpr size_t kMostWrittenBytes = 256 << 20;
inline Error writes_too_much() {
  return fail(Errc::too_large, "one request may write {} MB at most, counting each shard's copy",
              kMostWrittenBytes >> 20);
}

// The whole copies of one feature take 8 MiB at most. Beyond it they are stubs, however small it is, or
// splits could spread it so far that it could never be written again.
inline size_t largest_whole_copy(size_t copy_bytes, size_t copies) {
  return std::min(copy_bytes, (size_t{8} << 20) / std::max<size_t>(copies, 1));
}

// Widens an extent to cover the box. It keeps a few boxes rather than one, so that rows in two far places do
// not involve all the shards between.
void extend(std::vector<GridBox>& extent, const GridBox& box);

using Parts = boost::container::small_vector<std::shared_ptr<const Part>, 1>;  // In the order of their keys.

// By this host's map of shards. If that was out of date, a vote says so. It uses the plan up.
Task<Result<Parts>> divide(const Context& context, Plan& plan, Timestamp first_tried, uint64_t revision);

}  // namespace varde
