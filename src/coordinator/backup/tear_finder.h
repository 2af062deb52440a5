// The second half of a mending: compares the lifetimes of ended versions between their homes and their
// copies. Every stray copy has ended by then, so this finds all that the first half changed, also if an
// earlier leader of the catalogue did that, and what came and went in the lost time. An override that lost
// nothing has none.
//
// A merge takes a version to last only until the next that either side has, so a stray one would end a live
// row. Such rows are written again.
#pragma once

#include "coordinator/context.h"
#include "shard/protocol/copies.h"

namespace varde {

// A row of some shard that another shard disagrees with.
struct Torn {
  // What the shards in which it belongs know of a version whose home is empty. Each outweighs those above.
  enum class Fate : uint8_t {
    missed,    // Those that lack it have never had it.
    unknown,   // One may have ended it, and cleaned that away.
    ended,     //
    replaced,  // By a version that is live there.
  };
  Row row;
  CopiesRequest::Copy home;
  Fate fate = Fate::unknown;
};

class TearFinder {
 public:
  struct Stretch {
    Layer layer;
    KeyRange keys;
  };

  using Rewrite = std::function<Task<Status>(Layer, const std::vector<Torn>&, Instant deadline)>;

  TearFinder(const Context& context, std::vector<Stretch> stretches, Rewrite rewrite)
      : context_(context), left_(std::move(stretches)), rewrite_(std::move(rewrite)) {}

  [[nodiscard]] bool is_done() const { return left_.empty(); }
  [[nodiscard]] const std::vector<Tear>& tears() const { return tears_; }

  Task<Status> step();  // After a failure it is where it was, and tries less at once.

 private:
  static constexpr uint32_t kLargestPage = 512;

  struct Differences {
    std::vector<Tear> tears;
    std::vector<Torn> of_live_rows;
  };

  Task<Status> compare_page(Instant deadline);
  Task<Result<Differences>> compare(const SharedRowsRequest::Reply& page, Timestamp at, Instant deadline);
  void next_stretch();

  const Context& context_;
  std::vector<Stretch> left_;  // The next is last.
  Rewrite rewrite_;
  KeyRange shard_;  // That `from_` is a place in.
  std::optional<std::pair<Position, Timestamp>> from_;
  uint32_t limit_ = kLargestPage;
  std::vector<Tear> tears_;
};

}  // namespace varde
