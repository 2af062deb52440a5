// Says what a search should have found, from the generator and the commits that clients were told of.
// It shares no index, predicate or geometric test with the server.
#pragma once

#include <span>

#include "bench/record.h"

namespace varde::bench {

// Within a tenth of a millimetre of the box's edge, rounding decides, and the oracle accepts either answer.
enum class Touch : uint8_t { no, maybe, yes };
Touch touches(const Geometry& geometry, const Box& box);  // For a line, or a polygon without holes.

// Each check returns what is wrong, if anything. Features with a change of unknown outcome are exempt.
class Oracle {
 public:
  // `changes` are all that were ever made to the map.
  Oracle(const Map& map, std::vector<Change> changes);

  // The answer is exactly its snapshot, and still stood when the fix that read it committed.
  [[nodiscard]] std::optional<std::string> check(const Sample& sample) const;
  // For a page without a box: each feature came once, and as it was at the snapshot.
  [[nodiscard]] std::optional<std::string> check_each_feature(const Sample& page) const;
  // Every write found the feature as its writer had read it: no update was lost.
  [[nodiscard]] std::vector<std::string> check_writes() const;
  // Whether what the edit read differs between the attempt's two timestamps.
  [[nodiscard]] Touch clashed(const EditOutcome& edit, const EditOutcome::Attempt& attempt) const;

 private:
  using History = std::span<const Change>;  // Of one feature, oldest first.

  [[nodiscard]] std::optional<std::string> check_at(const Sample& sample, Timestamp at) const;
  [[nodiscard]] std::optional<Revision> state_at(uint64_t number, History history, Timestamp at) const;
  void for_each_near(const Box& box, FunctionRef<void(uint64_t number, History)> visit) const;

  const Map& map_;
  std::vector<Change> changes_;  // By block, number and commit.
};

}  // namespace varde::bench
