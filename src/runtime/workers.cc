#include "runtime/workers.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

namespace varde {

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
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, gettid()) + niceness_);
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
