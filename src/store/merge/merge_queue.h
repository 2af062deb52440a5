#pragma once

#include <deque>
#include <functional>

namespace varde::storage {

// Lets merges run one at a time and in order, so that a flush waits behind one at most.
class MergeQueue {
 public:
  // `start` returns whether it began a merge, which must then call finished(). A store queues once at most.
  void push(std::function<bool()> start, std::function<bool()> is_urgent);
  void finished();
  // Whether the one that runs is urgent, or any that waits for it.
  [[nodiscard]] bool is_urgent() const;

 private:
  void advance();

  struct Merge {
    std::function<bool()> start, is_urgent;
  };
  std::deque<Merge> merges_;  // The first is running.
};

}  // namespace varde::storage
