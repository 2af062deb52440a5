// Merging an archive's small links, and removing what no restore needs. It blocks.
#pragma once

#include "coordinator/archive/format.h"

namespace varde::archive {

class Upkeep {
 public:
  struct Orders {
    Timestamp head{};    // Where the catalogue has said that a link ends.
    Timestamp base{};    // That was in progress then.
    Timestamp oldest{};  // Of the base that must stay. All before it goes.
    Duration step{};
  };
  // Does a few seconds of work, and says whether it found any.
  Result<bool> step(ObjectStore& objects, const Orders& orders);
  [[nodiscard]] const std::set<TimeSpan>& links() const { return links_; }  // As the last step found them.

 private:
  Result<bool> merge_some(ObjectStore& objects, std::span<const TimeSpan> path, uint64_t window);

  std::set<TimeSpan> links_;
  std::set<TimeSpan> settled_;  // Stretches that have nothing to merge.
  std::set<TimeSpan> emptied_;  // Some stores go on listing such folders.
};

}  // namespace varde::archive
