#include "store/merge/merge_queue.h"

#include <algorithm>
#include <utility>

#include "base/thread_stats.h"

namespace varde::storage {

void MergeQueue::push(std::function<bool()> start, std::function<bool()> is_urgent) {
  merges_.push_back({std::move(start), std::move(is_urgent)});
  if (merges_.size() == 1) advance();
  thread_stats.merge_backlog = merges_.size();
}

void MergeQueue::finished() {
  merges_.pop_front();
  ++thread_stats.merges;
  advance();
  thread_stats.merge_backlog = merges_.size();
}

bool MergeQueue::is_urgent() const {
  return std::ranges::any_of(merges_, [](const Merge& merge) { return merge.is_urgent(); });
}

void MergeQueue::advance() {
  while (!merges_.empty() && !std::exchange(merges_.front().start, nullptr)()) merges_.pop_front();
}

}  // namespace varde::storage
