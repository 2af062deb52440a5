// Keeps the last half minute of a replica's log in memory while its shard has standing readers. Any voter may
// lead next, and they then go on from there. The host's memory budget drops those entries when it must.
#pragma once

#include <vector>

#include "shard/readers/messages.h"

namespace varde {

class LogKeeper {
 public:
  // When the replica is made, and every few seconds from then on.
  void look_at(Group& group, bool has_readers, Instant now) {
    if (!has_readers && marks_.empty()) return;
    if (!has_readers) {
      marks_.clear();
      return group.keep_log_after(0, 0);
    }
    if (marks_.empty() || now >= marks_.back().first + kKeptFor / 8)
      marks_.emplace_back(now, group.applied_index());
    while (marks_.size() > 1 && now >= marks_[1].first + kKeptFor) marks_.erase(marks_.begin());
    group.keep_log_after(marks_.front().second, kLongestReaderBacklog);
  }

 private:
  static constexpr Duration kKeptFor = 30s;
  std::vector<std::pair<Instant, uint64_t>> marks_;  // How much had been applied when.
};

}  // namespace varde
