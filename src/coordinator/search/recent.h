#pragma once

#include <deque>

#include "base/types.h"

namespace varde {

// What was worked out for the last few answers that took more than a page, so that each page does not repeat
// it. An answer is named by its subject and its time, and never changes, so nothing here goes stale.
template <class Value>
class Recent {
 public:
  using Kept = std::shared_ptr<const Value>;

  [[nodiscard]] Kept find(uint64_t subject, Timestamp at) const {
    const auto found = std::ranges::find(oldest_first_, Name{subject, at}, &std::pair<Name, Kept>::first);
    return found == oldest_first_.end() ? nullptr : found->second;
  }

  void keep(uint64_t subject, Timestamp at, Kept value) {
    std::erase_if(oldest_first_, [&](const auto& each) { return each.first == Name{subject, at}; });
    if (oldest_first_.size() == kAnswers) oldest_first_.pop_front();
    oldest_first_.emplace_back(Name{subject, at}, std::move(value));
  }

 private:
  static constexpr size_t kAnswers = 8;
  using Name = std::pair<uint64_t, Timestamp>;

  std::deque<std::pair<Name, Kept>> oldest_first_;
};

}  // namespace varde
