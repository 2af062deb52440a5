#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "runtime/loop.h"

namespace varde {

// Threads for blocking work, started as needed. Jobs start in order. Callers bound the queue by waiting for
// their jobs.
class Workers {
 public:
  Workers(const char* name, unsigned most_threads, int niceness)
      : name_(name), most_threads_(most_threads), niceness_(niceness) {}
  // Waits for the jobs that have started, and drops the rest.
  ~Workers();

  // Runs `job` here, then `done` on `loop`, where both are destroyed.
  void submit(Loop& loop, Loop::Callback job, Loop::Callback done);

 private:
  struct Item {
    Loop* loop;
    Loop::Callback job, done;
  };
  void work();

  const char* name_;
  size_t most_threads_;
  int niceness_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Item> queue_;
  size_t idle_ = 0;
  bool stopping_ = false;
  std::vector<std::jthread> threads_;
};

// Lets this thread, and those that it starts, take the processor from niced Workers as soon as they wake.
void ask_to_wake_promptly();

}  // namespace varde
