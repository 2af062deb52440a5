#pragma once

#include <deque>
#include <functional>

namespace varde::storage {

// Lets merges run one at a time and in order, so that a flush waits behind one at most.
class MergeQueue {
 public:
  // `start` returns whether it began a merge, which must then call finished(). A store queues once at most.
  void push(std::function<bool()> start);
  void finished();

 private:
  void advance();

  std::deque<std::function<bool()>> waiting_;
  bool busy_ = false;
};

}  // namespace varde::storage
