#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "runtime/loop.h"

namespace varde {

// Where threads share a processor with a loop.
enum class Priority : uint8_t {
  first,       // Runs as soon as it wakes.
  usual,       // Like the loop.
  background,  // Takes a quarter of a processor that the loop could fill.
  spare,       // Takes a thirtieth.
};

// The allocator's stock of free blocks for one thread. It comes to megabytes, which no budget counts.
enum class ThreadCache : uint8_t { kept, none };

// Threads for blocking work, started as needed. Jobs start in order. Callers bound the queue by waiting for
// their jobs.
class Workers {
 public:
  Workers(const char* name, unsigned most_threads, Priority priority, ThreadCache cache = ThreadCache::kept)
      : name_(name), most_threads_(most_threads), priority_(priority), cache_(cache) {}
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
  Priority priority_;
  ThreadCache cache_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Item> queue_;
  size_t idle_ = 0;
  bool stopping_ = false;
  std::vector<std::jthread> threads_;
};

// Lets this thread, and those that it starts, take the processor from background Workers as soon as they
// wake.
void ask_to_wake_promptly();

}  // namespace varde
