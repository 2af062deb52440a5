#pragma once

#include <coroutine>
#include <functional>
#include <list>
#include <optional>
#include <utility>

#include "base/types.h"

namespace varde {

struct AdmissionRules {
  Duration slice;  // Of each turn.
  // Clients that retry at once could spend the host on refusals. Past this many, requests wait instead.
  int64_t refusals_per_start;
};

// Lets requests take only a slice of each turn, so that however many are ready, replication and pings are
// never far behind. Requests start in order. Once the oldest has waited a tenth of a second, new ones are
// refused as they arrive. `Loop` is an Env, or the real loop beneath one.
template <class Loop>
class AdmissionQueue {
 public:
  // Yields whether the request may start.
  class [[nodiscard]] Wait {
   public:
    explicit Wait(AdmissionQueue& queue) : queue_(queue) {}
    Wait(const Wait&) = delete;
    Wait& operator=(const Wait&) = delete;
    ~Wait() {
      if (request_) queue_.waiting_.erase(place_);
    }
    [[nodiscard]] bool await_ready() { return queue_.decide(*this); }
    void await_suspend(std::coroutine_handle<> request) {
      request_ = request;
      place_ = queue_.waiting_.insert(queue_.waiting_.end(), this);
      queue_.schedule(0s);
    }
    [[nodiscard]] bool await_resume() const { return admitted_; }

   private:
    friend AdmissionQueue;
    AdmissionQueue& queue_;
    std::coroutine_handle<> request_;
    typename std::list<Wait*>::iterator place_;
    Instant since_;
    bool admitted_ = false;
  };

  // `full` says that no request may start, whatever time there is. The queue outlives those that wait.
  AdmissionQueue(Loop& loop, AdmissionRules rules, std::function<bool()> full = [] { return false; })
      : loop_(loop), rules_(rules), full_(std::move(full)) {}
  AdmissionQueue(const AdmissionQueue&) = delete;
  AdmissionQueue& operator=(const AdmissionQueue&) = delete;
  ~AdmissionQueue() {
    if (timer_) loop_.cancel_timer(*timer_);
  }

  Wait wait() { return Wait(*this); }
  [[nodiscard]] int64_t waiting() const { return std::ssize(waiting_); }

 private:
  static constexpr Duration kLongWait = 100ms, kLongestWait = 1s;
  static constexpr size_t kShortQueue = 64;  // A few clients with heavy requests are slow, but no overload.
  static constexpr int64_t kMostSavedRefusals = 4096;

  // False if the request must wait for its verdict.
  bool decide(Wait& wait) {
    const Instant now = wait.since_ = loop_.now();
    if (waiting_.empty() && now - loop_.turn_began() < rules_.slice && !full_()) return wait.admitted_ = admit();
    if (waiting_.size() <= kShortQueue || now - waiting_.front()->since_ <= kLongWait || refusals_ == 0)
      return false;
    --refusals_;
    return true;
  }

  bool admit() {
    refusals_ = std::min(refusals_ + rules_.refusals_per_start, kMostSavedRefusals);
    return true;
  }

  void schedule(Duration delay) {
    if (!timer_) timer_ = loop_.start_timer(delay, [this] { run_slice(); });
  }

  void run_slice() {
    timer_.reset();
    const Instant began = loop_.now();
    for (Instant now = began; !waiting_.empty() && now - began < rules_.slice; now = loop_.now()) {
      Wait& wait = *waiting_.front();
      const bool full = full_(), late = now - wait.since_ > kLongestWait;
      if (full && !late) return schedule(rules_.slice);
      wait.admitted_ = !full && (!late || waiting_.size() <= kShortQueue) && admit();
      waiting_.pop_front();
      std::exchange(wait.request_, {}).resume();
    }
    if (!waiting_.empty()) schedule(0s);
  }

  Loop& loop_;
  AdmissionRules rules_;
  std::function<bool()> full_;
  std::list<Wait*> waiting_;
  int64_t refusals_ = kMostSavedRefusals;  // That may be given at once.
  std::optional<typename Loop::TimerId> timer_;
};

}  // namespace varde
