#include "runtime/workers.h"

#include <pthread.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "runtime/allocator.h"

namespace varde {
namespace {

// A zero slice is the system's usual one. Failure, or a kernel before 6.12, only costs latency.
void schedule_thread(uint32_t policy, int added_niceness, Duration slice) {
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t niceness;
    uint32_t priority;
    uint64_t slice_nanoseconds, deadline, period;
  } attributes{.size = sizeof attributes,
               .policy = policy,
               .niceness = std::min(getpriority(PRIO_PROCESS, gettid()) + added_niceness, PRIO_MAX - 1),
               .slice_nanoseconds = static_cast<uint64_t>(slice / 1ns)};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

// Of two threads that are both due, the one with the shorter slice goes first.
void set_priority(Priority priority) {
  switch (priority) {
    case Priority::first:
      return schedule_thread(SCHED_OTHER, 0, 100us);
    case Priority::usual:
      return schedule_thread(SCHED_OTHER, 0, 300us);
    case Priority::background:
      return schedule_thread(SCHED_BATCH, 5, 400us);
    case Priority::spare:
      return schedule_thread(SCHED_BATCH, 15, 400us);
  }
}

}  // namespace

void ask_to_wake_promptly() { set_priority(Priority::usual); }

Workers::~Workers() {
  const std::lock_guard lock(mutex_);
  stopping_ = true;
  changed_.notify_all();
}

void Workers::submit(Loop& loop, Loop::Callback job, Loop::Callback done) {
  {
    const std::lock_guard lock(mutex_);
    queue_.push_back({&loop, std::move(job), std::move(done)});
    if (queue_.size() > idle_ && threads_.size() < most_threads_) threads_.emplace_back([this] { work(); });
  }
  changed_.notify_one();
}

void Workers::work() {
  pthread_setname_np(pthread_self(), name_);
  set_priority(priority_);
  if (cache_ == ThreadCache::none) give_up_thread_cache();
  while (true) {
    std::unique_lock lock(mutex_);
    ++idle_;
    changed_.wait(lock, [this] { return stopping_ || !queue_.empty(); });
    --idle_;
    if (stopping_) return;
    Item item = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    item.job();
    Loop& loop = *item.loop;
    loop.post_from_any_thread([item = std::move(item)] { item.done(); });
  }
}

}  // namespace varde
