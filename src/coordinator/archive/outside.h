// A host's way to a destination, whose calls block and may hang.
#pragma once

#include "base/env/async.h"
#include "base/env/objects.h"

namespace varde::archive {

class Outside {
 public:
  explicit Outside(Env& env) : env_(env) {}

  // Runs `job` on another thread. It must own all that it touches, and may go on after the timeout.
  template <class Job, class T = std::invoke_result_t<Job&, ObjectStore&>>
  Task<T> run(Destination destination, Duration timeout, Job job) {
    const Instant deadline = env_.now() + timeout, last_start = env_.now() + std::min(timeout, kLongestQueue);
    const Error silent = fail(Errc::unavailable, "{} does not answer", destination.location);
    while (jobs_.use_count() > kMostJobs) {
      if (env_.now() >= last_start) co_return silent;
      co_await sleep(env_, 10ms);
    }
    auto aside = [counted = jobs_, objects = env_.objects_at(destination), job = std::move(job)]() mutable {
      return job(*objects);
    };
    co_return co_await within(env_, deadline - env_.now(), offload(env_, Work::read, std::move(aside)),
                              silent);
  }

 private:
  static constexpr long kMostJobs = 4;  // Searches need the other threads.
  static constexpr Duration kLongestQueue = 30s;

  Env& env_;
  std::shared_ptr<Done> jobs_ = std::make_shared<Done>();
};

}  // namespace varde::archive
