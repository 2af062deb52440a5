#include "store/merge/merge_queue.h"

#include "base/thread_stats.h"

namespace varde::storage {

void MergeQueue::push(std::function<bool()> start) {
  waiting_.push_back(std::move(start));
  advance();
}

void MergeQueue::finished() {
  busy_ = false;
  ++thread_stats.merges;
  advance();
}

void MergeQueue::advance() {
  while (!busy_ && !waiting_.empty()) {
    const std::function<bool()> start = std::move(waiting_.front());
    waiting_.pop_front();
    busy_ = start();
  }
  thread_stats.merge_backlog = waiting_.size() + (busy_ ? 1 : 0);
}

}  // namespace varde::storage
